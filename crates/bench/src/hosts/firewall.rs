//! Cuts a zone off with nftables, in a network namespace that only this run uses.
//!
//! A server's socket has its host's address. A client's socket has 127.0.0.1 on every host, so its
//! zone's control group identifies it. The rules exist only while a zone is cut off.

use std::io::Write;
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::cgroup::Cgroup;

/// Shows that this process has a network namespace of its own.
#[derive(Clone, Copy)]
pub struct Firewall(());

fn run_tool(program: &str, arguments: &[&str], input: &str) -> anyhow::Result<()> {
    let mut command = Command::new(program);
    let child = command.args(arguments).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run {program}"))?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl Firewall {
    /// Moves the calling thread, and the threads and processes that it starts from now on, to a new
    /// network namespace.
    pub fn enter_private_network() -> anyhow::Result<Self> {
        #[allow(unsafe_code, reason = "only `UnshareFlags::FILES` has a safety condition")]
        let result = unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
        result.context("partition_zone needs root, to create a network namespace")?;
        run_tool("ip", &["link", "set", "lo", "up"], "")?;
        Ok(Self(()))
    }

    /// Drops each packet with one end in the zone, until [`Self::reconnect_zone`]. It drops them on
    /// arrival, so that their senders get no error.
    pub(super) fn cut_zone(
        self,
        zone: u8,
        cgroup: &Cgroup,
        addresses: impl Iterator<Item = Ipv4Addr>,
    ) -> anyhow::Result<()> {
        let addresses = Vec::from_iter(addresses.map(|address| address.to_string())).join(", ");
        let (is_member, mark) = (cgroup.format_socket_match(), 1u32 << zone);
        let rules = format!(
            "table ip zone{zone} {{
                chain mark_sender {{
                    type filter hook output priority 0
                    ip saddr {{ {addresses} }} meta mark set meta mark | {mark} accept
                    {is_member} meta mark set meta mark | {mark}
                }}
                chain enter_zone {{
                    meta mark & {mark} == 0 drop
                }}
                chain check_receiver {{
                    type filter hook input priority 0
                    ip daddr {{ {addresses} }} goto enter_zone
                    {is_member} goto enter_zone
                    meta mark & {mark} != 0 drop
                }}
            }}\n"
        );
        run_tool("nft", &["--file", "-"], &rules)
    }

    pub(super) fn reconnect_zone(self, zone: u8) -> anyhow::Result<()> {
        run_tool("nft", &["delete", "table", "ip", &format!("zone{zone}")], "")
    }
}
