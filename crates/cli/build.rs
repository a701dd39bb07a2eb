//! Links the executable at a fixed address. The processor's branch predictor is indexed by virtual address,
//! so hundreds of nodes on a host then train it for each other. See `journal/replica-cost.md`.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let is_tested_target = env::var("TARGET").as_deref() == Ok("x86_64-unknown-linux-gnu");
    // With `crt-static`, rustc passes `-static-pie`, which `-no-pie` cannot override.
    let is_static =
        env::var("CARGO_CFG_TARGET_FEATURE").is_ok_and(|features| features.contains("crt-static"));
    if is_tested_target && !is_static && env::var_os("CARGO_FEATURE_PIE").is_none() {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
