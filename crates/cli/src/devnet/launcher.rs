//! Spawns the detached supervisor, and waits for it to report that the devnet is ready.
//!
//! The supervisor prints one line of JSON. The launcher answers with one byte; if its pipe closes
//! before that, the supervisor stops, so an interrupted or killed `devnet up` leaves nothing running.

use std::fs::File;
use std::process::Stdio;

use buttonwood_deployment::read_log_tail;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use super::{Devnet, GenesisOptions};
use crate::failure::{Failure, FailureClass, IoContext};
use crate::signals::StopSignals;

pub async fn launch_supervisor(devnet: &Devnet, genesis: GenesisOptions) -> Result<(), Failure> {
    let mut signals = StopSignals::install()?;
    devnet.create_root()?;
    let log_path = devnet.get_root().join("supervisor.log");
    let log = File::options().create(true).append(true).open(&log_path);
    let mut child = Command::new(std::env::current_exe().with_action("find this executable")?)
        .args(["devnet", "up", "--foreground", "--detach-when-ready", "--json", "--devnet"])
        .arg(devnet.get_root())
        .args(genesis.chains.map(|count| format!("--chains={count}")))
        .args(genesis.protocol_version.map(|version| format!("--protocol-version={version}")))
        .args(
            devnet
                .object_store_file
                .iter()
                .flat_map(|path| ["--object-store".as_ref(), path.as_os_str()]),
        )
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(log.with_action(format_args!("open {}", log_path.display()))?)
        .spawn()
        .with_action("spawn the supervisor")?;
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");

    let wait_for_report = async {
        let mut line = String::new();
        BufReader::new(output)
            .read_line(&mut line)
            .await
            .with_action("read from the supervisor")?;
        let Ok(report) = serde_json::from_str::<Value>(&line) else {
            let message =
                format!("the supervisor exited; its log ends with:\n{}", read_log_tail(&log_path));
            return Err(Failure::new(FailureClass::Local, "START_FAILED", message));
        };
        match report.get("error") {
            Some(error) => {
                let status = child.wait().await.with_action("wait for the supervisor to stop")?;
                Err(Failure::from_json(error, status.code()))
            }
            None => input.write_all(b"\n").await.with_action("detach the supervisor"),
        }
    };
    let result = signals.run_until_signal(wait_for_report).await;
    if result.is_err() {
        drop(input);
        child.wait().await.with_action("wait for the supervisor to stop")?;
    }
    result
}
