//! `spin_processes`: other programs compete for the machine's CPUs.

use anyhow::ensure;
use tokio::process::Command;

use super::Injection;

/// Ends by itself if the benchmark is killed.
const SPIN_SCRIPT: &str = "while kill -0 $PPID; do :; done";

impl Injection<'_> {
    pub(super) async fn spin_processes(&self, process_count: u32) -> anyhow::Result<()> {
        let start_process =
            |_| Command::new("sh").args(["-c", SPIN_SCRIPT]).kill_on_drop(true).spawn();
        let processes: Vec<_> = (0..process_count).map(start_process).collect::<Result<_, _>>()?;
        self.wait_for_duration().await;
        for mut process in processes {
            ensure!(process.try_wait()?.is_none(), "a spinning process exited early");
        }
        Ok(())
    }
}
