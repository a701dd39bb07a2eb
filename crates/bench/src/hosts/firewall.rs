//! Cuts a zone off with nftables, in a network namespace that only this run uses.
//!
//! A server's socket has its host's address. A client's socket has 127.0.0.1 on every host, so its
//! zone's control group identifies it. The rules exist only while a zone is cut off.

use std::net::Ipv4Addr;

use anyhow::Context;
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::cgroup::Cgroup;
use super::netlink::{Hook, Step, create_table, delete_table, enable_loopback_interface};

/// Shows that this process has a network namespace of its own.
#[derive(Clone, Copy)]
pub struct Firewall(());

impl Firewall {
    /// Moves the calling thread, and the threads and processes that it starts from now on, to a new
    /// network namespace.
    pub fn enter_private_network() -> anyhow::Result<Self> {
        #[allow(unsafe_code, reason = "only `UnshareFlags::FILES` has a safety condition")]
        let result = unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
        result.context("partition_zone needs root, to create a network namespace")?;
        enable_loopback_interface().context("cannot enable the loopback interface")?;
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
        let (addresses, mark) = (Vec::from_iter(addresses), u32::from(zone) + 1);
        let is_member = cgroup.build_socket_match()?;
        let senders = addresses.iter().copied().map(Step::IsFrom).chain([is_member]);
        let output = senders.map(|sender| vec![sender, Step::SetMark(mark)]).collect();
        let receivers = addresses.iter().copied().map(Step::IsTo).chain([is_member]);
        let input = receivers.flat_map(|receiver| {
            [vec![receiver, Step::HasMark(mark), Step::Accept], vec![receiver, Step::Drop]]
        });
        let input = input.chain([vec![Step::HasMark(mark), Step::Drop]]).collect();
        create_table(&format!("zone{zone}"), &[(Hook::Output, output), (Hook::Input, input)])
            .context("partition_zone needs a kernel with nftables and its socket expression")
    }

    pub(super) fn reconnect_zone(self, zone: u8) -> anyhow::Result<()> {
        delete_table(&format!("zone{zone}")).context("cannot delete the rules of partition_zone")
    }
}
