//! The aggregator refuses a chain's submissions, because the registry has paused it.

use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_messages::chain::{GetOperation, OperationStatus};
use buttonwood_protocol::{ClaimMode, GroupId, OperationReceipt, RegistryChange, RegistryVersion};
use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_simulation::{Cluster, Configuration, Target, Task};

use crate::support::*;

const GROUP: GroupId = GroupId::Chain(SOURCE);
const REFUSAL: &str = "chain 0 is paused in the registry";

fn set_active(cluster: &mut Cluster, version: u32, is_active: bool) {
    cluster.run_as_operator("updating the registry", move |client| async move {
        let change = RegistryChange::SetChainActive { chain: SOURCE, is_active };
        client.update_registry(RegistryVersion(version), change).await;
    });
}

/// Returns a paused chain that has committed a withdrawal, and the task that waits for its receipt.
fn start_refused_chain(seed: u64) -> (Cluster, Task<Vec<OperationReceipt>>) {
    let mut cluster = Cluster::start(Configuration::new(seed));
    cluster.simulation.run_for(SECOND);
    set_active(&mut cluster, 1, false);
    let withdrawal = cluster.spawn_task(GATEWAY, |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 3, ClaimMode::Automatic)]).await
    });
    cluster.simulation.run_for(3 * SECOND);
    (cluster, withdrawal)
}

fn read_refusal(cluster: &mut Cluster) -> Option<String> {
    cluster.run_as_operator("reading the network status", |client| async move {
        client.call_aggregator(GetNetworkStatus).await.chains.swap_remove(0).refusal
    })
}

#[test]
fn a_paused_chain_reports_why_does_not_resend_and_resumes() {
    let (mut cluster, withdrawal) = start_refused_chain(1);
    let sequencer = cluster.wait_for_leader(GROUP);
    assert!(read_status(&mut cluster, sequencer).problem.unwrap().contains(REFUSAL));
    assert_eq!(read_refusal(&mut cluster).as_deref(), Some(REFUSAL));

    // Only the aggregator's leader remembers a refusal, so its successor reports one only if the
    // chain submits again.
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    cluster.restart_machine(cluster.get_machine(leader));
    let other_height = read_certified_height(&mut cluster, DESTINATION);
    cluster.simulation.run_for(120 * SECOND);
    assert_eq!(read_refusal(&mut cluster), None);
    assert!(read_status(&mut cluster, sequencer).problem.unwrap().contains(REFUSAL));
    assert!(!withdrawal.is_finished());
    assert!(read_certified_height(&mut cluster, DESTINATION).0 >= other_height.0 + 12);

    set_active(&mut cluster, 2, true);
    assert_eq!(cluster.wait_for_task("withdrawing", withdrawal).len(), 1);
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 3);
    assert_eq!(read_status(&mut cluster, sequencer).problem, None);
}

#[test]
fn a_sequencer_that_loses_its_data_after_a_refusal_resumes_at_the_right_height() {
    let (mut cluster, withdrawal) = start_refused_chain(2);
    let sequencer = cluster.wait_for_leader(GROUP);
    let refused = read_status(&mut cluster, sequencer);
    assert!(refused.committed_height > read_certified_height(&mut cluster, SOURCE));
    let machine = cluster.get_machine(sequencer);
    cluster.simulation.replace_disk(machine, &SimulatedDisk::default());
    cluster.restart_machine(machine);
    // Leadership returns to the emptied replica, so that it is the one that resubmits.
    loop {
        cluster.simulation.run_for(3 * SECOND);
        match cluster.wait_for_leader(GROUP) {
            leader if leader == sequencer => break,
            leader => cluster.restart_machine(cluster.get_machine(leader)),
        }
    }

    set_active(&mut cluster, 2, true);
    let receipts = cluster.wait_for_task("withdrawing", withdrawal);
    assert!(receipts[0].certificate.header.height <= refused.committed_height);
    let outcome = settle_and_check(&mut cluster);
    let resumed = &outcome.epochs[0][refused.committed_height.0 as usize - 1].certificate.header;
    assert_eq!(resumed.compute_hash(), refused.header_hash);
    assert_eq!(count_credits(&outcome, DESTINATION), 3);
}

#[test]
fn a_paused_chain_answers_about_certified_history_after_a_failover() {
    let mut cluster = Cluster::start(Configuration::new(3));
    let call = cluster.run_as_operator("withdrawing", |client| async move {
        let signed = sign_withdrawal(&client, 1, ClaimMode::Manual);
        let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
        client.submit_operations(vec![signed]).await;
        GetOperation { sender, transfer_id }
    });
    set_active(&mut cluster, 1, false);
    cluster.simulation.run_for(5 * SECOND);
    let sequencer = cluster.wait_for_leader(GROUP);
    cluster.restart_machine(cluster.get_machine(sequencer));
    cluster.simulation.run_for(20 * SECOND);
    let status = cluster.run_as_operator("reading", |client| async move {
        client.call_chain(SOURCE, Target::Leader, call).await
    });
    assert!(matches!(status, Ok(OperationStatus::Certified(_))), "{status:?}");
}
