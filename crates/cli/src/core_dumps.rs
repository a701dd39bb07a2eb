//! Keeps the keys in this process's memory out of core dumps.

use rustix::process::{DumpableBehavior, set_dumpable_behavior};

use crate::failure::{Failure, IoContext};

/// With the value `1`, the process can be dumped, and its user can debug and profile it.
const ALLOW_DUMPS_VARIABLE: &str = "BUTTONWOOD_ALLOW_CORE_DUMPS";

/// `RLIMIT_CORE` does not suffice, because the kernel ignores it when it pipes dumps to a collector.
pub fn forbid_core_dumps() -> Result<(), Failure> {
    if std::env::var_os(ALLOW_DUMPS_VARIABLE).is_some_and(|value| value == "1") {
        return Ok(());
    }
    let result = set_dumpable_behavior(DumpableBehavior::NotDumpable);
    result.map_err(std::io::Error::from).with_action("forbid core dumps")
}
