//! A loss of the aggregator's disks under load, and the recovery from a backup. The seed decides which
//! complications it has. Afterwards, clients send their refused operations and lost proofs again.

use std::time::Duration;

use buttonwood_messages::ErrorCode;
use buttonwood_messages::chain::{CALL_TIMEOUT, SubmitClaim};
use buttonwood_messages::recovery::GetRecoveryStatus;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{Action, Amount, ClaimBundle, GroupId, KeyHolder, NodeId, SecretKey};
use buttonwood_runtime::simulation::{Failure, MachineId, SimulatedDisk};
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use send_wrapper::SendWrapper;
use tokio::time::{sleep, timeout};

use crate::backup::{fetch_backup, import_onto_disk};
use crate::{CallStart, Client, Cluster, OperatorCommand, Random, Target, Workload, get_token};

/// A replaced process answers until a replacement has reached it, which takes less than this.
const FENCING_DURATION: Duration = Duration::from_secs(2);
/// Restarted groups have leaders after this.
const STARTUP_DURATION: Duration = Duration::from_secs(3);

const RECOVERY_FAULTS: [&str; 5] = [
    "a backlog",
    "clocks that ran ahead",
    "hosts that return",
    "two empty disks",
    "a disk that returns",
];
/// Checkpoint time is within this of the true time before the loss.
const MAX_CUT_ERROR_MS: u64 = 500;

/// Returns the aggregator's new key. The history keeps only the answers that must survive.
pub(crate) fn lose_and_recover_history(cluster: &mut Cluster) -> SecretKey {
    // No change to the nodes alters which of them a seed has.
    let random = &mut Random::seed_from_u64(cluster.network.configuration.seed);
    let [has_backlog, has_fast_clocks, replaces_hosts, has_empty_disks, returns_disk] =
        RECOVERY_FAULTS.map(|name| draw_fault(cluster, random, name));
    // The chains' backups for replaced hosts are later than the raw copies.
    let restores_raw_copies =
        !replaces_hosts && draw_fault(cluster, random, "raw copies of every disk");
    let (servers, aggregator) = (cluster.list_servers(), list_replicas(GroupId::Aggregator));
    let replaced_nodes = Vec::from_iter(servers.iter().copied().filter(|node| {
        replaces_hosts && matches!(node, NodeId::Replica { index: 0 | 1, .. } | NodeId::Checker(_))
    }));

    let workload = Workload::start(cluster);
    run_for_random_duration(cluster);
    if has_backlog {
        let relayers = servers.iter().copied().filter(|node| matches!(node, NodeId::Relayer(_)));
        cluster.simulation.partition_machines(&cluster.list_machines(&Vec::from_iter(relayers)));
    }
    run_for_random_duration(cluster);
    cluster.log_action(format_args!("backup"));
    let elapsed_ms = cluster.simulation.get_elapsed().as_millis() as u64;
    let cut = CallStart { elapsed_ms, ..cluster.history.lock().start_call() };
    let mut backups =
        Vec::from_iter(aggregator.iter().map(|node| (*node, SimulatedDisk::default())));
    for (node, disk) in backups.iter_mut().take(if has_empty_disks { 1 } else { aggregator.len() })
    {
        *disk = back_up_disk(cluster, *node).1;
    }
    let copied_at_ms = cluster.simulation.get_elapsed().as_millis() as u64;
    let raw_copies = Vec::from_iter(servers.iter().map(|node| (*node, copy_disk(cluster, *node))));
    cluster.simulation.heal_network();
    run_for_random_duration(cluster);
    let chain_replicas = replaced_nodes.iter().filter(|node| node.get_chain().is_some());
    backups.extend(chain_replicas.map(|node| back_up_disk(cluster, *node)));
    for machine in cluster.list_machines(&aggregator).into_iter().filter(|_| has_fast_clocks) {
        cluster.simulation.set_clock_offset_ms(machine, 3_600_000);
        cluster.restart_machine(machine);
    }
    run_for_random_duration(cluster);

    cluster.log_action(format_args!("loss of the aggregator's disks"));
    workload.cancel_writes();
    let old_machines = cluster.list_machines(&replaced_nodes);
    for machine in [&cluster.list_machines(&aggregator)[..], &old_machines].concat() {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        cluster.simulation.set_clock_offset_ms(machine, 0);
    }
    // Every read of the lost history ends meanwhile.
    cluster.simulation.run_for(2 * CALL_TIMEOUT);
    let lost_bundles = list_lost_bundles(cluster, copied_at_ms);
    let lost_disk = copy_disk(cluster, aggregator[2]);
    if restores_raw_copies {
        restart_servers(cluster, raw_copies);
        submit_lost_bundles(cluster, &lost_bundles);
    }
    let old_client = cluster.run_as_operator("keeping the old addresses", async |client| client);
    for &node in &replaced_nodes {
        cluster.run_command(OperatorCommand::ReplaceHost { node, publishes_records: false });
        cluster.simulation.fail_machine(cluster.get_machine(node), Failure::PowerLoss);
    }
    let key = restore_network(cluster, backups);
    cluster.history.lock().discard_answers_after(cut);
    if replaces_hosts {
        call_replaced_hosts(cluster, &old_machines, old_client);
    }
    if returns_disk {
        return_lost_disk(cluster, aggregator[2], &lost_disk);
    }
    submit_lost_bundles(cluster, &lost_bundles);
    resend_refused_operations(cluster);
    key
}

/// Lists a claim for each withdrawal whose receipt has a checkpoint from after `copied_at_ms`.
fn list_lost_bundles(cluster: &Cluster, copied_at_ms: u64) -> Vec<ClaimBundle> {
    let lost_time_ms = cluster.network.genesis.time_ms + copied_at_ms + MAX_CUT_ERROR_MS;
    let history = cluster.history.lock();
    let receipts = history.calls.iter().flat_map(|call| call.list_operation_receipts());
    let bundles = receipts.filter_map(|receipt| receipt.build_claim_bundle(0));
    bundles.filter(|bundle| bundle.inclusion.get_checkpoint().time_ms > lost_time_ms).collect()
}

/// Requires that none of `bundles` is credited. The checks know only valid claims, so they get none of these.
fn submit_lost_bundles(cluster: &mut Cluster, bundles: &[ClaimBundle]) {
    cluster.log_action(format_args!("{} claims under lost checkpoints", bundles.len()));
    let counter = "fault: recovery with claims under lost checkpoints";
    cluster.observations.lock().counters.add_count(counter, bundles.len() as u64);
    let (bundles, call_count) = (bundles.to_vec(), cluster.history.lock().calls.len());
    cluster.run_as_operator("claiming under lost checkpoints", |client| async move {
        sleep(STARTUP_DURATION).await;
        let client = &client;
        join_all(bundles.into_iter().map(|bundle| async move {
            let (chain, source, call) = (bundle.destination, bundle.source, SubmitClaim { bundle });
            let results = client.call_chain(chain, Target::Leader, call).await.unwrap_or_default();
            assert!(
                results.iter().all(Result::is_err),
                "chain {chain} credited the lost {source:?}"
            );
        }))
        .await;
    });
    cluster.history.lock().calls.truncate(call_count);
}

/// Runs `node` for a while on `lost_disk`, beside two replicas of the recovered history.
fn return_lost_disk(cluster: &mut Cluster, node: NodeId, lost_disk: &SimulatedDisk) {
    cluster.log_action(format_args!("return of the lost disk of {node}"));
    let (machine, current_disk) = (cluster.get_machine(node), copy_disk(cluster, node));
    for disk in [lost_disk, &current_disk] {
        cluster.simulation.replace_disk(machine, disk);
        cluster.restart_machine(machine);
        // A replica with the longer log would win the election that this causes.
        let leader = cluster.find_leader(GroupId::Aggregator);
        leader.inspect(|leader| cluster.restart_machine(cluster.get_machine(*leader)));
        run_for_random_duration(cluster);
    }
}

pub(crate) fn copy_disk(cluster: &Cluster, node: NodeId) -> SimulatedDisk {
    cluster.simulation.get_disk(cluster.get_machine(node)).copy()
}

/// Restarts every server on its current bundle, and those in `disks` on that disk.
pub(crate) fn restart_servers(cluster: &mut Cluster, disks: Vec<(NodeId, SimulatedDisk)>) {
    for (node, disk) in disks {
        cluster.simulation.replace_disk(cluster.get_machine(node), &disk);
    }
    for machine in cluster.list_machines(&cluster.list_servers()) {
        cluster.install_bundle(machine);
        cluster.restart_machine(machine);
    }
}

pub(crate) fn draw_fault(cluster: &Cluster, random: &mut Random, name: &str) -> bool {
    let is_drawn = random.random_bool(0.5);
    if is_drawn {
        cluster.observations.lock().counters.add_count(format!("fault: recovery with {name}"), 1);
        cluster.log_action(format_args!("recovery with {name}"));
    }
    is_drawn
}

fn run_for_random_duration(cluster: &mut Cluster) {
    let duration_ms = cluster.simulation.draw_random(1_000..=5_000);
    cluster.simulation.run_for(Duration::from_millis(duration_ms));
}

/// Returns the disk that `node` has after a restore from the present backup of its group's leader.
pub(crate) fn back_up_disk(cluster: &mut Cluster, node: NodeId) -> (NodeId, SimulatedDisk) {
    let leader = cluster.wait_for_leader(node.get_group().expect("the node is a replica"));
    let program = cluster.programs[&cluster.get_machine(node)].clone();
    let disk = cluster.run_as_operator("taking a backup", move |client| {
        SendWrapper::new(async move {
            let chunks =
                fetch_backup(&client.endpoint, leader).await.expect("the group is healthy");
            import_onto_disk(&program.load_node(), chunks).await.expect("the backup is intact").0
        })
    });
    (node, disk)
}

/// Restores `backups`, accepts the loss, and returns the aggregator's new key.
fn restore_network(cluster: &mut Cluster, backups: Vec<(NodeId, SimulatedDisk)>) -> SecretKey {
    let key = derive_key("recovered", 0);
    cluster.add_signing_key(KeyHolder::Aggregator, &key);
    // The restored groups use the terms of the lost history again.
    cluster.observations.lock().elections.clear();
    restart_servers(cluster, backups);
    let public_key = key.get_public_key();
    cluster.run_as_operator("accepting the loss", move |client| async move {
        let halt = client.call_aggregator(GetRecoveryStatus).await.halt;
        assert!(halt.is_some(), "the restored aggregator has not halted");
        client.accept_loss(public_key).await;
    });
    // This finds the key installed, and publishes the registry.
    cluster
        .run_command(OperatorCommand::RotateKey { holder: KeyHolder::Aggregator, key: public_key });
    // The network is meant to halt until the loss is accepted.
    cluster.observations.lock().halts.clear();
    key
}

/// Starts `old_machines`, and sends each chain a transfer at its old addresses. The checks find a
/// receipt that is not of the recovered history.
fn call_replaced_hosts(cluster: &mut Cluster, old_machines: &[MachineId], client: Client) {
    cluster.log_action(format_args!("return of the replaced hosts"));
    old_machines.iter().for_each(|machine| cluster.restart_machine(*machine));
    cluster.simulation.run_for(FENCING_DURATION);
    cluster.run_as_operator("calling the replaced hosts", |_| async move {
        join_all(client.network.list_chains().map(|chain| {
            let (recipient, token) = (client.get_wallet(1), get_token(chain));
            let action = Action::Transfer { recipient, token, amount: Amount(1) };
            let signed = client.sign_action(chain, 0, u64::MAX, action);
            timeout(CALL_TIMEOUT, client.submit_operations(vec![signed]))
        }))
        .await;
    });
    // They can elect leaders among themselves before they are fenced.
    cluster.observations.lock().elections.retain(|(machine, _)| !old_machines.contains(machine));
}

/// Funds each payment that was refused before the cut, and sends it again.
fn resend_refused_operations(cluster: &mut Cluster) {
    let calls = cluster.history.lock().calls.clone();
    let results = calls.iter().flat_map(|call| call.list_operation_results());
    let refused = Vec::from_iter(results.filter_map(|(signed, result)| {
        let [output] = *signed.operation.get_outputs() else { return None };
        let is_overdraft = result.as_ref().err()?.code == ErrorCode::InsufficientBalance;
        is_overdraft.then(|| (signed.clone(), output))
    }));
    cluster.run_as_operator("resending refused operations", |client| async move {
        let client = &client;
        join_all(refused.into_iter().map(|(signed, output)| async move {
            let recipient = signed.compute_sender();
            let action = Action::Transfer { recipient, token: output.token, amount: output.amount };
            let funding = client.sign_action(signed.operation.chain, 0, u64::MAX, action);
            client.submit_operations(vec![funding]).await;
            client.submit_operations(vec![signed]).await;
        }))
        .await;
    });
}
