//! Failures of one machine that must cost no chain its deadline, with no operator action.

use std::time::Duration;

use buttonwood_chain::EpochCadence;
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainService, ClientId, ClientRequest, SubmitOperations,
};
use buttonwood_protocol::{
    Action, ChainId, ClaimMode, GroupId, NodeId, Output, RegistryChange, RegistryVersion, TokenId,
    TokenListing,
};
use buttonwood_runtime::HostLoad;
use buttonwood_runtime::simulation::{Failure, MachineId, SimulationSettings};
use buttonwood_simulation::{Cluster, Configuration, Task, Workload};
use buttonwood_transport::GroupClient;
use buttonwood_transport::testing::list_replicas;

use crate::support::*;

const GROUPS: [GroupId; 2] = [GroupId::Chain(SOURCE), GroupId::Aggregator];
const RELAYERS: [NodeId; 2] = [NodeId::Relayer(0), NodeId::Relayer(1)];
const DEADLINE_SECONDS: u32 = 10;
/// Long enough for leadership to return to a preferred replica.
const FAULT_SECONDS: u32 = 35;

/// Replica 0 is the preferred leader of every group, and replicas flush often.
fn start_cluster() -> Cluster {
    let mut configuration = Configuration::new(1);
    let chains = configuration.chains.iter_mut().map(|chain| &mut chain.replication);
    for settings in chains.chain([&mut configuration.aggregator.replication]) {
        (settings.flush_interval_bytes, settings.preferred_leader) = (1 << 10, Some(0));
    }
    let mut cluster = Cluster::start(configuration);
    for group in cluster.list_groups() {
        let preferred = Some(NodeId::Replica { group, index: 0 });
        cluster.wait_until("the preferred replica leads", |cluster| {
            cluster.find_leader(group) == preferred
        });
    }
    cluster.simulation.run_for(2 * SECOND);
    cluster
}

/// Runs for `FAULT_SECONDS`, and requires that every chain is certified within each deadline.
#[track_caller]
fn assert_deadlines_met(cluster: &mut Cluster, description: &str) {
    let chains: [ChainId; 2] = [SOURCE, DESTINATION];
    let started_at = cluster.simulation.get_elapsed();
    let mut advances = chains.map(|_| (None, started_at));
    while cluster.simulation.get_elapsed() < started_at + FAULT_SECONDS * SECOND {
        for (chain, (last_height, advanced_at)) in chains.into_iter().zip(&mut advances) {
            let height = read_certified_height(cluster, chain);
            let now = cluster.simulation.get_elapsed();
            assert!(
                now - *advanced_at < DEADLINE_SECONDS * SECOND,
                "{description}: chain {chain} is late"
            );
            if last_height.replace(height).is_some_and(|previous| previous < height) {
                *advanced_at = now;
            }
        }
        cluster.simulation.run_for(SECOND / 4);
    }
}

#[test]
fn a_replica_that_crashes_rejoins_without_its_dead_peer() {
    for group in GROUPS {
        for crashed_offset in [0, 1] {
            let mut cluster = start_cluster();
            let leader = cluster.wait_for_leader(group);
            let mut replicas = list_replicas(group);
            replicas.sort_by_key(|node| *node != leader);
            let [crashed, dead] =
                [crashed_offset, 2].map(|offset| cluster.get_machine(replicas[offset]));
            cluster.simulation.fail_machine(dead, Failure::PowerLoss);
            cluster.restart_machine(crashed);
            assert_deadlines_met(&mut cluster, &format!("{}", replicas[crashed_offset]));
            cluster.restart_machine(dead);
            settle_and_check(&mut cluster);
        }
    }
}

#[test]
fn a_leader_whose_disk_stalls_hands_over_for_as_long_as_it_lasts() {
    for group in GROUPS {
        let mut cluster = start_cluster();
        let (workload, leader) = (Workload::start(&cluster), cluster.wait_for_leader(group));
        let (machine, stall_ms) =
            (cluster.get_machine(leader), u64::from(FAULT_SECONDS + 2) * 1000);
        cluster.simulation.set_sync_ms(machine, stall_ms..=stall_ms);
        assert_deadlines_met(&mut cluster, &format!("{leader}"));
        assert_ne!(cluster.wait_for_leader(group), leader);
        cluster.simulation.set_sync_ms(machine, SimulationSettings::default().sync_ms);
        // A flush that has begun would wait for each of its syncs.
        cluster.restart_machine(machine);
        workload.finish(&mut cluster);
        settle_and_check(&mut cluster);
    }
}

/// Cuts the leader of `group` off from the nodes that `is_cut` selects, in an idle network.
fn cut_leader_off(group: GroupId, is_cut: fn(&NodeId) -> bool) {
    cut_leader_off_before(group, is_cut, |_| {});
}

fn cut_leader_off_before(
    group: GroupId,
    is_cut: fn(&NodeId) -> bool,
    next_action: fn(&mut Cluster),
) {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader(group);
    let mut nodes = cluster.list_servers();
    // The simulated clients have gateway credentials too.
    nodes.extend([0, 1].map(NodeId::Gateway));
    nodes.retain(is_cut);
    assert!(!nodes.is_empty());
    cut_links(&mut cluster, &[leader], &nodes);
    next_action(&mut cluster);
    assert_deadlines_met(&mut cluster, &format!("{leader} without {nodes:?}"));
    assert_ne!(cluster.wait_for_leader(group), leader);
    cluster.run_as_operator("withdrawing", |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Automatic)]).await;
    });
    cluster.simulation.heal_network();
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 1);
}

#[test]
fn a_chain_adopts_a_registry_change_while_its_sequencer_cannot_reach_the_aggregator() {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    cut_links(&mut cluster, &[leader], &list_replicas(GroupId::Aggregator));
    cluster.run_as_operator("listing a token", |client| async move {
        let listing = TokenListing::new_indivisible(TokenId { issuer: SOURCE, index: 1 });
        client.update_registry(RegistryVersion(1), RegistryChange::ListToken(listing)).await;
    });
    assert_deadlines_met(&mut cluster, &format!("{leader} without the aggregator"));
    let receipts = cluster.run_as_operator("withdrawing", |client| async move {
        client.submit_operations(vec![sign_withdrawal(&client, 1, ClaimMode::Automatic)]).await
    });
    assert_eq!(receipts[0].certificate.header.registry_version, RegistryVersion(1));
    cluster.simulation.heal_network();
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 1);
}

/// Certificates and new registry entries come through a checker. Only the aggregator can confirm that a
/// registry is the latest, which the refusal of an unknown destination needs.
#[test]
fn a_sequencer_that_alone_cannot_reach_the_aggregator_hands_over() {
    let is_aggregator = |node: &NodeId| node.get_group() == Some(GroupId::Aggregator);
    cut_leader_off_before(GroupId::Chain(SOURCE), is_aggregator, |cluster| {
        cluster.spawn_task(GATEWAY, |client| async move {
            let output = sign_withdrawal(&client, 1, ClaimMode::Manual).operation.get_outputs()[0];
            let outputs = vec![Output { destination: ChainId(99), ..output }];
            let signed = client.sign_action(SOURCE, 0, u64::MAX, Action::Withdraw { outputs });
            let call = SubmitOperations { operations: vec![signed] };
            // The checks have no rule for this refusal, so the call is not recorded.
            let request = ClientRequest { client: ClientId(0), request: call.into() };
            let chain = GroupClient::<ChainService>::new(&client.endpoint, GroupId::Chain(SOURCE));
            _ = chain.call(&request, CALL_TIMEOUT).await;
        });
    });
}

/// No certificate is late, but between two slots the sequencer needs the aggregator for the time.
#[test]
fn a_fixed_cadence_sequencer_that_alone_cannot_reach_the_aggregator_hands_over() {
    let mut configuration = Configuration::new(1);
    configuration.chains[SOURCE.0 as usize].epoch_cadence = EpochCadence::Fixed;
    let mut cluster = Cluster::start(configuration);
    // The second receipt marks the start of a slot.
    (0..2).for_each(|_| _ = measure_withdrawal_ms(&mut cluster, 1));
    let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
    cut_links(&mut cluster, &[leader], &list_replicas(GroupId::Aggregator));
    cluster.simulation.run_for(5 * SECOND);
    let delay_ms = measure_withdrawal_ms(&mut cluster, 1);
    assert!(delay_ms < 10_000, "{delay_ms} ms");
    assert_ne!(cluster.wait_for_leader(GroupId::Chain(SOURCE)), leader);
}

#[test]
fn a_sequencer_that_alone_cannot_reach_the_checkers_hands_over() {
    cut_leader_off(GroupId::Chain(SOURCE), |node| matches!(node, NodeId::Checker(_)));
}

#[test]
fn a_sequencer_that_alone_cannot_reach_the_relayers_hands_over() {
    cut_leader_off(GroupId::Chain(DESTINATION), |node| matches!(node, NodeId::Relayer(_)));
}

#[test]
fn an_aggregator_leader_that_alone_cannot_reach_the_gateways_hands_over() {
    cut_leader_off(GroupId::Aggregator, |node| matches!(node, NodeId::Gateway(_)));
}

#[test]
fn a_sequencer_that_alone_cannot_reach_the_gateways_hands_over() {
    let mut cluster = assert_leader_hands_over(GroupId::Chain(SOURCE), |cluster, machine| {
        let gateways = cluster.list_machines(&[0, 1, 2, 3].map(NodeId::Gateway));
        cluster.simulation.block_links(&[machine], &gateways);
        cluster.simulation.block_links(&gateways, &[machine]);
        assert_deadlines_met(cluster, "an idle sequencer without the gateways");
    });
    cluster.simulation.heal_network();
    // The call's 100 exits, and the transfer after the handover.
    assert_eq!(count_credits(&settle_and_check(&mut cluster), DESTINATION), 101);
}

/// Requires that the leader of `group` hands over after `inject_fault` on its machine, and does not lead
/// again. An idle sequencer probes nothing, so a client makes one call, whose receipt must meet the deadline.
fn assert_leader_hands_over(
    group: GroupId,
    inject_fault: impl Fn(&mut Cluster, MachineId),
) -> Cluster {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader(group);
    // The probes' connections exist by then.
    cluster.simulation.run_for(10 * SECOND);
    let machine = cluster.get_machine(leader);
    inject_fault(&mut cluster, machine);
    let withdrawal = (group != GroupId::Aggregator).then(|| {
        cluster.spawn_task(GATEWAY, |client| async move {
            // Its receipt has about 12 kB, and its entry much less.
            let withdrawal = sign_withdrawal(&client, 100, ClaimMode::Manual);
            client.submit_operations(vec![withdrawal]).await;
        })
    });
    for _ in 0..3 {
        cluster.simulation.run_for(DEADLINE_SECONDS * SECOND);
        assert_ne!(cluster.wait_for_leader(group), leader);
        assert!(withdrawal.as_ref().is_none_or(Task::is_finished));
    }
    assert_transfer_settles(&mut cluster);
    cluster
}

#[test]
fn a_leader_that_refuses_new_connections_hands_over() {
    for group in GROUPS {
        assert_leader_hands_over(group, |cluster, machine| {
            cluster.simulation.refuse_new_connections(machine);
        });
    }
}

#[test]
fn a_leader_whose_links_lose_only_messages_above_its_appends_hands_over() {
    for group in GROUPS {
        assert_leader_hands_over(group, |cluster, machine| {
            cluster.simulation.drop_large_writes(machine, 8_000);
        });
    }
}

#[test]
fn an_aggregator_leader_that_alone_cannot_reach_the_chains_hands_over() {
    cut_leader_off(GroupId::Aggregator, |node| node.get_chain().is_some());
}

#[test]
fn an_aggregator_leader_that_alone_cannot_reach_the_checkers_hands_over() {
    cut_leader_off(GroupId::Aggregator, |node| matches!(node, NodeId::Checker(_)));
}

fn cut_links(cluster: &mut Cluster, left: &[NodeId], right: &[NodeId]) {
    let (left, right) = (cluster.list_machines(left), cluster.list_machines(right));
    cluster.simulation.block_links(&left, &right);
    cluster.simulation.block_links(&right, &left);
}

/// Requires that a new exit is credited within the deadline, while the fault lasts.
fn assert_transfer_settles(cluster: &mut Cluster) {
    let position = cluster.run_as_operator("withdrawing", |client| async move {
        let withdrawal = sign_withdrawal(&client, 1, ClaimMode::Automatic);
        client.submit_operations(vec![withdrawal]).await[0].get_exits()[0].position
    });
    cluster.simulation.run_for(DEADLINE_SECONDS * SECOND);
    cluster.run_as_operator("reading the claim", move |client| async move {
        let request = buttonwood_messages::chain::GetClaim { source: SOURCE, position };
        assert!(client.retry_call(DESTINATION, request).await.unwrap().is_some());
    });
}

#[test]
fn a_chain_that_reaches_only_the_aggregators_followers_settles_and_moves_no_leader() {
    let mut cluster = start_cluster();
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    cut_links(&mut cluster, &[leader], &list_replicas(GroupId::Chain(SOURCE)));
    assert_deadlines_met(&mut cluster, "without the aggregator's leader");
    assert_transfer_settles(&mut cluster);
    assert_eq!(cluster.wait_for_leader(GroupId::Aggregator), leader);
}

#[test]
fn sequencers_without_a_common_relayer_hand_over() {
    let mut cluster = start_cluster();
    let mut relayers = cluster.list_servers();
    relayers.retain(|node| matches!(node, NodeId::Relayer(_)));
    for (chain, relayers) in [(SOURCE, &relayers[..1]), (DESTINATION, &relayers[1..])] {
        let leader = cluster.wait_for_leader(GroupId::Chain(chain));
        cut_links(&mut cluster, &[leader], relayers);
    }
    assert_deadlines_met(&mut cluster, "without a common relayer");
    assert_transfer_settles(&mut cluster);
}

/// The links to the relayers stay open for up to 17 s, which must not delay the handover.
#[test]
fn a_transfer_meets_its_deadline_from_the_moment_that_a_sequencer_loses_the_relayers() {
    for chain in [SOURCE, DESTINATION] {
        let mut cluster = start_cluster();
        measure_withdrawal_ms(&mut cluster, 1);
        cluster.simulation.run_for(SECOND);
        let leader = cluster.wait_for_leader(GroupId::Chain(chain));
        let mut relayers = cluster.list_servers();
        relayers.retain(|node| matches!(node, NodeId::Relayer(_)));
        cut_links(&mut cluster, &[leader], &relayers);
        assert_transfer_settles(&mut cluster);
        assert_ne!(cluster.wait_for_leader(GroupId::Chain(chain)), leader);
    }
}

/// Makes every node wait `cpu_delay` for a CPU. From 4 ms on, its host counts as overloaded.
fn overload_hosts(cluster: &mut Cluster, cpu_delay: Duration) {
    for machine in cluster.list_machines(&cluster.list_servers()) {
        cluster.simulation.set_cpu_delay(machine, cpu_delay);
        let load = HostLoad { cpu_delay, cores: 4.0, ..HostLoad::default() };
        cluster.simulation.set_host_load(machine, load);
    }
}

#[test]
fn a_sequencer_on_an_overloaded_host_hands_over_well_within_the_deadline_without_the_relayers() {
    let mut cluster = start_cluster();
    measure_withdrawal_ms(&mut cluster, 1);
    overload_hosts(&mut cluster, SECOND / 250);
    cluster.simulation.run_for(SECOND);
    let group = GroupId::Chain(SOURCE);
    let leader = cluster.wait_for_leader(group);
    cut_links(&mut cluster, &[leader], &RELAYERS);
    measure_withdrawal_ms(&mut cluster, 1);
    cluster.simulation.run_for(7 * SECOND);
    assert_ne!(cluster.find_leader(group), Some(leader));
}

/// Expected failure. Delete `should_panic` with the fix.
#[test]
#[should_panic(expected = "the credit missed its deadline")]
fn known_issue_h134_an_overloaded_destination_without_the_relayers_credits_within_the_deadline() {
    let mut cluster = start_cluster();
    measure_withdrawal_ms(&mut cluster, 1);
    overload_hosts(&mut cluster, 15 * SECOND / 1_000);
    cluster.simulation.run_for(SECOND);
    let leader = cluster.wait_for_leader(GroupId::Chain(DESTINATION));
    cut_links(&mut cluster, &[leader], &RELAYERS);
    let started_at = cluster.simulation.get_elapsed();
    cluster.run_as_operator("transferring", |client| async move {
        let withdrawal = sign_withdrawal(&client, 1, ClaimMode::Automatic);
        let position = client.submit_operations(vec![withdrawal]).await[0].get_exits()[0].position;
        let build_request = || buttonwood_messages::chain::GetClaim { source: SOURCE, position };
        while client.retry_call(DESTINATION, build_request()).await.unwrap().is_none() {
            tokio::time::sleep(SECOND / 10).await;
        }
    });
    let delay = cluster.simulation.get_elapsed() - started_at;
    assert!(delay < DEADLINE_SECONDS * SECOND, "the credit missed its deadline: it took {delay:?}");
}

/// The relayers answer in short bursts, to every replica alike.
#[test]
fn starved_relayers_move_no_sequencer() {
    let mut cluster = start_cluster();
    overload_hosts(&mut cluster, SECOND / 250);
    let (groups, relayers) = (cluster.list_groups(), cluster.list_machines(&RELAYERS));
    let list_leaders =
        |cluster: &Cluster| Vec::from_iter(groups.iter().map(|it| cluster.find_leader(*it)));
    let leaders = list_leaders(&cluster);
    for _ in 0..40 {
        for (is_paused, range_ms) in [(true, 1_000..=8_000), (false, 20..=200)] {
            relayers.iter().for_each(|relayer| cluster.simulation.set_paused(*relayer, is_paused));
            if is_paused {
                measure_withdrawal_ms(&mut cluster, 1);
            }
            let duration_ms = cluster.simulation.draw_random(range_ms);
            cluster.simulation.run_for(Duration::from_millis(duration_ms));
            assert_eq!(list_leaders(&cluster), leaders);
        }
    }
}

#[test]
fn a_failure_that_all_replicas_share_moves_no_leader_even_when_it_ends() {
    for outage_ms in [5_000, 5_300, 5_600, 20_000] {
        let mut cluster = start_cluster();
        let leader = cluster.wait_for_leader(GroupId::Chain(SOURCE));
        let role = read_status(&mut cluster, leader).role;
        let aggregator = cluster.list_machines(&list_replicas(GroupId::Aggregator));
        cluster.simulation.partition_machines(&aggregator);
        cluster.simulation.run_for(outage_ms * SECOND / 1000);
        cluster.simulation.heal_network();
        cluster.simulation.run_for(10 * SECOND);
        // It names the term.
        assert_eq!(read_status(&mut cluster, leader).role, role, "after {outage_ms} ms");
    }
}

/// The gateways get under 1% of the time, as on an overloaded core. That affects all replicas equally.
#[test]
fn starved_gateways_move_no_leader() {
    let mut cluster = start_cluster();
    let gateways = cluster.list_machines(&[0, 1, 2, 3].map(NodeId::Gateway));
    let leader = cluster.wait_for_leader(GroupId::Aggregator);
    for _ in 0..60 {
        for (is_paused, range_ms) in [(true, 3_000..=12_000), (false, 2..=60)] {
            gateways.iter().for_each(|gateway| cluster.simulation.set_paused(*gateway, is_paused));
            let duration_ms = cluster.simulation.draw_random(range_ms);
            cluster.simulation.run_for(Duration::from_millis(duration_ms));
        }
        assert_eq!(
            cluster.find_leader(GroupId::Aggregator),
            Some(leader),
            "starved gateways have moved the aggregator's leader"
        );
    }
}
