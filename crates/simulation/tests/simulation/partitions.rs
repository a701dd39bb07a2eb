//! Partitions that are too long, or need too exact an order of events, for the random runs.

use buttonwood_chain::ChainSettings;
use buttonwood_messages::chain::{GetOperation, OperationStatus, SubmitOperations};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};
use buttonwood_simulation::{Cluster, Configuration, Target, Workload};
use buttonwood_transport::testing::list_replicas;

use crate::support::*;

const DEADLINE_MS: u64 = 10_000;

fn get_target(node: NodeId) -> Target {
    let NodeId::Replica { index, .. } = node else { panic!("{node} is not a replica") };
    Target::Replica(index)
}

#[test]
fn a_chain_that_stalls_for_minutes_catches_up_and_delays_no_other() {
    let chains = vec![ChainSettings::default(); 3];
    let mut cluster = Cluster::start(Configuration { chains, ..Configuration::new(1) });
    let workload = Workload::start(&cluster);
    cluster.simulation.run_for(2 * SECOND);
    let stalled = cluster.list_machines(&list_replicas(GroupId::Chain(DESTINATION)));
    cluster.simulation.partition_machines(&stalled);
    cluster.simulation.run_for(30 * SECOND);
    workload.stop();
    cluster.simulation.run_for(150 * SECOND);
    cluster.simulation.heal_network();
    workload.finish(&mut cluster);

    let outcome = settle_and_check(&mut cluster);
    for (chain, epochs) in (0..).map(ChainId).zip(&outcome.epochs) {
        let times_ms = Vec::from_iter(
            epochs.iter().map(|epoch| epoch.certificate.inclusion.get_checkpoint().time_ms),
        );
        let max_interval_ms = times_ms.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert_eq!(
            max_interval_ms > DEADLINE_MS,
            chain == DESTINATION,
            "chain {chain}: {max_interval_ms} ms"
        );
    }
}

#[test]
fn a_successor_does_not_contradict_what_its_predecessor_acknowledges_late() {
    let (mut cluster, group) = (Cluster::start(Configuration::new(2)), GroupId::Chain(SOURCE));
    cluster.simulation.run_for(SECOND);
    let old = cluster.wait_for_leader(group);
    let old_machine = cluster.get_machine(old);
    let replicas = cluster.list_machines(&list_replicas(group));
    let checkers = cluster.list_machines(&cluster.list_checkers());

    // The old sequencer commits the withdrawal, and is suspended before it can certify it.
    cluster.simulation.block_links(&replicas, &checkers);
    let signed = cluster.run_as_operator("signing", |client| async move {
        sign_withdrawal(&client, 1, ClaimMode::Automatic)
    });
    let submit_to_old = |cluster: &Cluster| {
        let call = SubmitOperations { operations: vec![signed.clone()] };
        cluster.spawn_task(GATEWAY, move |client| async move {
            client.call_chain(SOURCE, get_target(old), call).await
        })
    };
    submit_to_old(&cluster);
    cluster.simulation.run_for(SECOND / 2);
    cluster.simulation.set_paused(old_machine, true);
    cluster.simulation.heal_network();
    cluster.simulation.block_links(&replicas, &[old_machine]);
    cluster.simulation.block_links(&[old_machine], &replicas);
    let peers = Vec::from_iter(replicas.into_iter().filter(|machine| *machine != old_machine));
    cluster.simulation.block_links(&peers, &checkers);

    // The successor learns that the epoch is uncertified, and cannot certify it either.
    let new = cluster.wait_for_leader(group);
    cluster.simulation.run_for(SECOND);
    assert!(read_status(&mut cluster, new).is_sequencer);
    cluster.simulation.resume_from_suspension(old_machine);
    let retry = submit_to_old(&cluster);
    assert!(cluster.wait_for_task("retrying", retry).unwrap()[0].is_ok());

    let call =
        GetOperation { sender: signed.compute_sender(), transfer_id: signed.operation.transfer_id };
    let read = cluster.spawn_task(GATEWAY, move |client| async move {
        client.call_chain(SOURCE, get_target(new), call).await
    });
    cluster.simulation.run_for(SECOND);
    cluster.simulation.heal_network();
    let status = cluster.wait_for_task("reading the status", read);
    assert!(matches!(status, Ok(OperationStatus::Certified(_))), "{status:?}");
    settle_and_check(&mut cluster);
}
