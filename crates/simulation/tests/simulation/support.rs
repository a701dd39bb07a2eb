//! What the directed tests share.

use std::time::Duration;

use buttonwood_messages::chain::{GetReplicaStatus, ReplicaStatus};
use buttonwood_messages::recovery::GetRecoveryStatus;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, GroupId, Height, NodeId, Output, OutputTerms,
    SignedOperation,
};
use buttonwood_runtime::simulation::{Failure, SimulatedDisk};
use buttonwood_simulation::checks::check_outcome;
use buttonwood_simulation::{Client, Cluster, Outcome, Target, get_token, settle_transfers};
use buttonwood_transport::testing::list_replicas;

pub const SOURCE: ChainId = ChainId(0);
pub const DESTINATION: ChainId = ChainId(1);
pub const GATEWAY: NodeId = NodeId::Gateway(0);
pub const SECOND: Duration = Duration::from_secs(1);

/// Signs a withdrawal of `output_count` exits from `SOURCE` to `DESTINATION`.
pub fn sign_withdrawal(
    client: &Client,
    output_count: usize,
    claim_mode: ClaimMode,
) -> SignedOperation {
    let (recipient, token) = (client.get_wallet(1), get_token(SOURCE));
    let output = Output {
        destination: DESTINATION,
        recipient,
        token,
        amount: Amount(1),
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    };
    client.sign_action(
        SOURCE,
        0,
        u64::MAX,
        Action::Withdraw { outputs: vec![output; output_count] },
    )
}

/// Returns the time from the submission of a withdrawal to its receipt.
pub fn measure_withdrawal_ms(cluster: &mut Cluster, output_count: usize) -> u64 {
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("withdrawing", move |client| async move {
        let withdrawal = sign_withdrawal(&client, output_count, ClaimMode::Automatic);
        client.submit_operations(vec![withdrawal]).await;
    });
    (cluster.simulation.get_elapsed() - started_at).as_millis() as u64
}

pub fn read_status(cluster: &mut Cluster, node: NodeId) -> ReplicaStatus {
    let NodeId::Replica { group: GroupId::Chain(chain), index } = node else {
        panic!("{node} is not a chain replica");
    };
    cluster.run_as_operator("reading a status", move |client| async move {
        loop {
            if let Ok(status) =
                client.call_chain(chain, Target::Replica(index), GetReplicaStatus).await
            {
                return status;
            }
            tokio::time::sleep(SECOND / 10).await;
        }
    })
}

/// Returns the height up to which the aggregator has certified `chain`.
pub fn read_certified_height(cluster: &mut Cluster, chain: ChainId) -> Height {
    cluster.run_as_operator("reading the aggregator", move |client| async move {
        client.call_aggregator(GetRecoveryStatus).await.certified_heights[chain.0 as usize]
    })
}

/// Lists the nodes through which a chain can hear from the aggregator.
pub fn list_hub_nodes(cluster: &Cluster) -> Vec<NodeId> {
    [list_replicas(GroupId::Aggregator), cluster.list_checkers()].concat()
}

/// Accepts a restored aggregator's loss, as the registry's first change.
pub async fn accept_loss(client: &Client) {
    client.accept_loss(derive_key("aggregator", 1).get_public_key()).await;
}

/// Cuts the power of all replicas of `SOURCE` and `DESTINATION`, and empties the disk of each replica 0.
pub fn restart_chains_with_one_empty_disk(cluster: &mut Cluster) {
    for chain in [SOURCE, DESTINATION] {
        let machines = cluster.list_machines(&list_replicas(GroupId::Chain(chain)));
        cluster.simulation.replace_disk(machines[0], &SimulatedDisk::default());
        for machine in machines {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
            cluster.restart_machine(machine);
        }
    }
}

/// Requires that every transfer settles and every invariant holds.
pub fn settle_and_check(cluster: &mut Cluster) -> Outcome {
    let outcome = settle_transfers(cluster);
    check_outcome(&outcome).unwrap_or_else(|violation| panic!("{violation}"));
    outcome
}

pub fn count_credits(outcome: &Outcome, chain: ChainId) -> usize {
    let epochs = outcome.epochs[chain.0 as usize].iter();
    epochs.map(|epoch| epoch.certificate.header.claim_count as usize).sum()
}
