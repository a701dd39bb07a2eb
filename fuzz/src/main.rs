//! Runs the target named by `FUZZ_TARGET` under libFuzzer, or without it lists the targets.
//!
//! The target's seeds are first written to `FUZZ_SEED_DIRECTORY`, if that is set.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs, panic, process};

use buttonwood_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("FUZZ_TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        eprintln!("FUZZ_TARGET {name:?} is not a target; run without it to list them");
        process::exit(2);
    })
});

fn initialize_target() {
    // This removes the hook that aborts, so that a target can catch a panic that it allows. Any
    // other panic still aborts when it reaches libFuzzer.
    drop(panic::take_hook());
    let seeds = (TARGET.list_seeds)();
    if let Some(directory) = env::var_os("FUZZ_SEED_DIRECTORY") {
        for (index, seed) in seeds.iter().enumerate() {
            let path = Path::new(&directory).join(format!("seed-{index}"));
            fs::write(path, seed).expect("FUZZ_SEED_DIRECTORY is a writable directory");
        }
    }
}

libfuzzer_sys::fuzz_target!(init: initialize_target(), |input: &[u8]| {
    TARGET.check_input(input);
});
