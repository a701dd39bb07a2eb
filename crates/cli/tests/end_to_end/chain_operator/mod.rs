//! What a chain's operator does while transfers flow: policy, backups and other software.

mod backup;
mod log_archive;
mod object_store;
mod other_software;
mod policy;
mod recovery;
mod released_store;
mod retirement_guards;
mod store_contract;

use buttonwood_client::generate_transfer_id;
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::harness::{Network, withdraw_unchecked};

fn get_replica(chain: u32, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index }
}

/// Alice pays Bob 10 base units, again and again, without waiting for the credits.
struct Payments {
    is_running: watch::Sender<bool>,
    task: JoinHandle<u128>,
}

impl Payments {
    fn start(network: &Network) -> Self {
        Self::spawn_task(network, true)
    }

    /// Also pays while the destination's policy holds the exits, which the SDK would refuse.
    fn start_unchecked(network: &Network) -> Self {
        Self::spawn_task(network, false)
    }

    fn spawn_task(network: &Network, checks_destination: bool) -> Self {
        let (client, alice) = (network.client.clone(), network.alice.clone());
        let output = network.build_output(10, ClaimMode::Automatic);
        let (is_running, receiver) = watch::channel(true);
        let task = tokio::spawn(async move {
            let mut receipts = Vec::new();
            while *receiver.borrow() || receipts.is_empty() {
                let (chain, outputs) = (ChainId(0), vec![output; 20]);
                receipts.push(if checks_destination {
                    client.withdraw(&alice, chain, generate_transfer_id(), outputs).await.unwrap()
                } else {
                    withdraw_unchecked(&client, &alice, chain, outputs).await
                });
            }
            for receipt in &receipts {
                client.wait_for_settlement(receipt).await.unwrap();
            }
            200 * receipts.len() as u128
        });
        Self { is_running, task }
    }

    /// Returns the amount paid, once all of it is credited.
    async fn stop(self) -> u128 {
        self.is_running.send_replace(false);
        self.task.await.unwrap()
    }
}
