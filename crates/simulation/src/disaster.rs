//! Destroys disks under load, after the random faults have worn the log archive, and recovers from what is
//! left. It runs the steps of `deploy assemble-backup` and `rebuild` in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_aggregator::{CutChoice, list_cut_choices};
use buttonwood_archiver::{ArchiveReader, fetch_archive_status, open_own_branch};
use buttonwood_chain::{HeldHeaders, ReplayedChain};
use buttonwood_deployment::{RegistryAdmin, select_cut};
use buttonwood_messages::aggregator::{GetChain, GetNetworkStatus};
use buttonwood_messages::chain::CALL_TIMEOUT;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{ChainId, GroupId, Hash, Height, KeyHolder, NodeId, decode, encode};
use buttonwood_replication::{BackupChunk, BackupEditor, export_directory};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::{
    Failure, ObjectStoreFault, SimulatedDisk, SimulatedObjectStore,
};
use buttonwood_transport::testing::list_replicas;
use rand::{RngExt, SeedableRng};
use send_wrapper::SendWrapper;
use tokio::time::sleep;

use crate::backup::import_onto_disk;
use crate::configuration::choose;
use crate::node::NodeProgram;
use crate::recovery::{copy_disk, draw_fault, restart_servers};
use crate::{ArchiveMonitor, CallStart, Client, Cluster, Random, Workload};

/// What `docs/recovery.md` promises while the archive is healthy.
const MAX_LOSS_MS: u64 = 2_000;
/// Half of the timeout of a base's copy, for which no recovery may wait.
const MAX_NEW_CUT_DELAY: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disaster {
    EveryDisk,
    /// Two replicas of every group.
    LargerSite,
    /// All three replicas of chain 0.
    OneChain,
}

/// An encoded list of chunks.
pub(crate) type GroupCopy = Vec<u8>;

/// Every answer that precedes `start` is covered by the checkpoint `sequence`.
#[derive(Clone, Copy)]
struct Sample {
    start: CallStart,
    sequence: u64,
}

pub(crate) fn lose_disks_and_recover(cluster: &mut Cluster) {
    let random = &mut Random::seed_from_u64(cluster.network.configuration.seed);
    let disaster = choose(random, &[Disaster::EveryDisk, Disaster::LargerSite, Disaster::OneChain]);
    add_count(cluster, format!("fault: disaster: {disaster:?}"));
    let workload = Workload::start(cluster);
    wait_for_complete_cut(cluster);
    let mut samples = sample_checkpoints(cluster, 2_000);
    let is_archive_impaired = draw_fault(cluster, random, "an impaired archive");
    if is_archive_impaired {
        impair_archive(cluster, random);
    }
    samples.extend(sample_checkpoints(cluster, random.random_range(0..4_000)));

    cluster.log_action(format_args!("disaster: {disaster:?}"));
    let lost_at_ms = cluster.simulation.get_elapsed().as_millis() as u64;
    let loses_archiver = draw_fault(cluster, random, "a lost archiver");
    let mut lost_nodes = cluster.list_servers();
    lost_nodes.retain(|node| match (disaster, node) {
        (_, NodeId::Archiver) => loses_archiver,
        (Disaster::EveryDisk, _) => true,
        (Disaster::LargerSite, node) => matches!(node, NodeId::Replica { index: 0 | 1, .. }),
        (Disaster::OneChain, node) => node.get_chain() == Some(ChainId(0)),
    });
    stop_nodes(cluster, &lost_nodes);
    workload.stop();
    // Every read of the lost history ends meanwhile, and each write's first call, which the checks need.
    cluster.simulation.run_for(2 * CALL_TIMEOUT);
    workload.cancel_writes();
    cluster.object_store.set_fault(None);
    cluster.simulation.heal_network();
    cluster.observations.lock().elections.clear();
    if disaster == Disaster::OneChain && rebuild_first_chain(cluster, lost_at_ms) {
        return add_count(cluster, "run: chains rebuilt from the archive");
    }

    let mut survivors = cluster.list_servers();
    survivors.retain(|node| !lost_nodes.contains(node));
    stop_nodes(cluster, &survivors);
    let mut copies = export_disks(cluster, &survivors);
    if disaster != Disaster::LargerSite || draw_fault(cluster, random, "disks and the archive") {
        copies.extend(read_archive(cluster));
    }
    let (choice, backups) = assemble_backup(cluster, copies);
    let cut = samples.iter().rfind(|sample| sample.sequence <= choice.checkpoint.sequence);
    let cut = cut.expect("the cut is older than one that the archiver has reported").start;
    let lost_ms = lost_at_ms - cut.elapsed_ms;
    assert!(
        lost_ms <= MAX_LOSS_MS || is_archive_impaired && disaster != Disaster::LargerSite,
        "the recovery loses {lost_ms} ms"
    );
    cluster.history.lock().discard_answers_after(cut);
    let earlier_objects = copy_root_objects(cluster);
    let isolates_chain = cluster.network.configuration.seed.is_multiple_of(2);
    if isolates_chain {
        add_count(cluster, "fault: a chain that the archiver cannot reach after a recovery");
        let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(ChainId(1))));
        cluster.simulation.block_links(&replicas, &[cluster.get_machine(NodeId::Archiver)]);
    }
    restore_network(cluster, backups, random);
    let monitor = ArchiveMonitor::start(cluster);
    if isolates_chain {
        let workload = Workload::start(cluster);
        cluster.simulation.run_for(Duration::from_secs(7));
        workload.finish(cluster);
        cluster.simulation.heal_network();
    }
    let start = cluster.simulation.get_elapsed();
    wait_for_complete_cut(cluster);
    let duration = cluster.simulation.get_elapsed() - start;
    assert!(duration <= MAX_NEW_CUT_DELAY, "the first complete cut has taken {duration:?}");
    monitor.check_cuts(cluster);
    // The archiver cannot know whether this was only a rehearsal.
    assert!(
        copy_root_objects(cluster) == earlier_objects,
        "the lost history's archive has changed"
    );
}

/// Copies the objects of the aggregator's first history.
fn copy_root_objects(cluster: &Cluster) -> BTreeMap<String, Vec<u8>> {
    let mut objects = cluster.object_store.lock_objects().clone();
    let directories = ["archiver/log/", "archiver/base/", "archiver/recent/"];
    objects.retain(|name, _| directories.iter().any(|directory| name.starts_with(directory)));
    objects
}

fn add_count(cluster: &Cluster, name: impl Into<String>) {
    cluster.observations.lock().counters.add_count(name.into(), 1);
}

fn stop_nodes(cluster: &mut Cluster, nodes: &[NodeId]) {
    for machine in cluster.list_machines(nodes) {
        cluster.simulation.fail_machine(machine, Failure::PowerLoss);
    }
}

/// Returns once the archive has a checkpoint from after this call, and every chain's header in it.
fn wait_for_complete_cut(cluster: &mut Cluster) {
    cluster.run_as_operator("archiving a complete cut", |client| async move {
        sleep(CALL_TIMEOUT).await;
        let latest = client.call_aggregator(GetNetworkStatus).await.checkpoint.checkpoint;
        loop {
            let cut = fetch_archive_status(&client.endpoint).await.ok().and_then(|it| it.cut);
            if cut.is_some_and(|cut| {
                (cut.sequence >= latest.sequence && cut.time_ms >= latest.time_ms)
                    && cut.missing_chains.is_empty()
            }) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    });
}

fn sample_checkpoints(cluster: &mut Cluster, duration_ms: u64) -> Vec<Sample> {
    cluster.run_as_operator("sampling the checkpoints", move |client| async move {
        let mut samples = Vec::<Sample>::new();
        loop {
            let start = client.history.lock().start_call();
            let status = client.call_aggregator(GetNetworkStatus).await;
            samples.push(Sample { start, sequence: status.checkpoint.checkpoint.sequence });
            if start.elapsed_ms >= samples[0].start.elapsed_ms + duration_ms {
                return samples;
            }
            sleep(POLL_INTERVAL).await;
        }
    })
}

fn impair_archive(cluster: &mut Cluster, random: &mut Random) {
    use ObjectStoreFault::*;
    if random.random_bool(0.5) {
        let faults = [NeverResponds, LosesWrites, CorruptsWrites, CorruptsReads, HidesObjects];
        return cluster.object_store.set_fault(Some(choose(random, &faults)));
    }
    let replicas = cluster.list_machines(&list_replicas(choose(random, &cluster.list_groups())));
    cluster.simulation.block_links(&replicas, &[cluster.get_machine(NodeId::Archiver)]);
}

/// Runs `step`, which gets each replica's program, on the operator's machine.
fn run_step<T: Send + 'static>(
    cluster: &mut Cluster,
    description: &str,
    step: impl AsyncFnOnce(Client, BTreeMap<NodeId, NodeProgram>) -> T + Send + 'static,
) -> T {
    let programs = cluster.list_servers().into_iter();
    let programs = programs.map(|it| (it, cluster.programs[&cluster.get_machine(it)].clone()));
    let programs = BTreeMap::from_iter(programs);
    cluster.run_as_operator(description, |client| {
        SendWrapper::new(async move { step(client, programs).await })
    })
}

fn read_archive(cluster: &mut Cluster) -> Vec<(GroupId, GroupCopy)> {
    let store = cluster.get_object_store(NodeId::Archiver).expect("the cluster has an archiver");
    read_archive_in(cluster, store)
}

/// Returns a copy for each of the archive's bases.
pub(crate) fn read_archive_in(
    cluster: &mut Cluster,
    store: SimulatedObjectStore,
) -> Vec<(GroupId, GroupCopy)> {
    run_step(cluster, "reading the archive", async |client, _| {
        let registry = client.network.files.open_deployment().read_registry().unwrap();
        let keys = registry.list_keys(KeyHolder::Aggregator);
        let store = open_own_branch(Arc::new(store), client.network.id, &keys).await.unwrap();
        let reader = ArchiveReader::open(store, client.network.id).await.unwrap();
        let mut copies = Vec::new();
        for newer_count in 0.. {
            let bases = reader.list_groups().into_iter().filter_map(|group| {
                Some((group, reader.find_base(group, newer_count)?, Vec::<BackupChunk>::new()))
            });
            let backups = reader.read_backups(bases.collect()).await.unwrap().backups;
            if backups.is_empty() {
                break;
            }
            copies.extend(
                backups.into_iter().filter_map(|(it, read)| Some((it, encode(&read.ok()?)))),
            );
        }
        copies
    })
}

fn export_disks(cluster: &mut Cluster, nodes: &[NodeId]) -> Vec<(GroupId, GroupCopy)> {
    let disks = nodes.iter().filter_map(|it| Some((it.get_group()?, *it, copy_disk(cluster, *it))));
    let disks = Vec::from_iter(disks);
    run_step(cluster, "reading the surviving disks", async |_, programs| {
        let mut copies = Vec::new();
        for (group, node, disk) in disks {
            let host = Host::real().with_file_system(Arc::new(disk));
            let directory = programs[&node].load_node().open_data_directory(&host).unwrap();
            let mut chunks = Vec::new();
            let export = export_directory(&directory, |chunk| {
                chunks.push(chunk);
                Ok(())
            });
            export.await.unwrap_or_else(|cause| panic!("cannot export {node}: {cause}"));
            copies.push((group, encode(&chunks)));
        }
        copies
    })
}

async fn replay_chain(
    client: &Client,
    programs: &BTreeMap<NodeId, NodeProgram>,
    chain: ChainId,
    copy: &GroupCopy,
) -> HeldHeaders {
    let node = programs[&list_replicas(GroupId::Chain(chain))[0]].load_node();
    let (_, directory) = import_onto_disk(&node, decode(copy).unwrap()).await.unwrap();
    let genesis = &client.network.chain_geneses[chain.0 as usize];
    ReplayedChain::open(&directory, genesis).await.unwrap().headers
}

/// Returns the most recent of `copies` that holds the header.
fn find_copy<'a>(
    copies: &'a [(ChainId, HeldHeaders, GroupCopy)],
    (chain, height, hash): (ChainId, Height, &Hash),
) -> Option<&'a GroupCopy> {
    let copies =
        copies.iter().filter(|it| it.0 == chain && it.1.has_header(height, hash) != Some(false));
    copies.max_by_key(|(_, headers, _)| headers.recency).map(|(_, _, copy)| copy)
}

pub(crate) fn assemble_backup(
    cluster: &mut Cluster,
    copies: Vec<(GroupId, GroupCopy)>,
) -> (CutChoice, Vec<(GroupId, GroupCopy)>) {
    run_step(cluster, "assembling a backup", async |client, programs| {
        let (mut chain_copies, mut aggregator_copies) = (Vec::new(), Vec::new());
        for (group, copy) in copies {
            match group {
                GroupId::Aggregator => aggregator_copies.push(copy),
                GroupId::Chain(chain) => {
                    let headers = replay_chain(&client, &programs, chain, &copy).await;
                    chain_copies.push((chain, headers, copy));
                }
            }
        }
        let (mut choices, mut choice_copies) = (Vec::new(), Vec::new());
        let node = programs[&list_replicas(GroupId::Aggregator)[0]].load_node();
        let genesis = &client.network.genesis;
        for copy in &aggregator_copies {
            let (_, directory) = import_onto_disk(&node, decode(copy).unwrap()).await.unwrap();
            let has_header =
                |chain, height, hash: &_| find_copy(&chain_copies, (chain, height, hash)).is_some();
            choices.extend(list_cut_choices(&directory, genesis, has_header).await.unwrap());
            choice_copies.resize(choices.len(), copy);
        }
        let index = select_cut(&choices, |_| false).expect("no cut has every chain");
        let mut editor = BackupEditor::with_max_index(choices[index].log_index);
        let chunks: Vec<BackupChunk> = decode(choice_copies[index]).unwrap();
        let mut chunks =
            Vec::from_iter(chunks.into_iter().flat_map(|it| editor.filter_chunk(it).unwrap()));
        chunks.push(editor.finish().unwrap());
        let mut backups = vec![(GroupId::Aggregator, encode(&chunks))];
        let (_, directory) = import_onto_disk(&node, chunks).await.unwrap();
        let cut = buttonwood_aggregator::read_cut(&directory, genesis).await.unwrap();
        assert_eq!(cut.checkpoint, choices[index].checkpoint);
        for header in cut.chains.iter().map(|chain| &chain.header) {
            let copy =
                find_copy(&chain_copies, (header.chain, header.height, &header.compute_hash()));
            backups.push((GroupId::Chain(header.chain), copy.expect("the cut has it").clone()));
        }
        (choices.swap_remove(index), backups)
    })
}

fn import_backups(
    cluster: &mut Cluster,
    backups: Vec<(GroupId, GroupCopy)>,
) -> Vec<(NodeId, SimulatedDisk)> {
    run_step(cluster, "restoring the disks", async |_, programs| {
        let mut disks = Vec::new();
        for (group, copy) in backups {
            for node in list_replicas(group) {
                let loaded = programs[&node].load_node();
                disks.push((
                    node,
                    import_onto_disk(&loaded, decode(&copy).unwrap()).await.unwrap().0,
                ));
            }
        }
        disks
    })
}

/// Returns `false` if the archive lacks the certified header.
fn rebuild_first_chain(cluster: &mut Cluster, lost_at_ms: u64) -> bool {
    let (chain, group) = (ChainId(0), GroupId::Chain(ChainId(0)));
    cluster.restart_machine(cluster.get_machine(NodeId::Archiver));
    let copy = read_archive(cluster).into_iter().find(|(found, _)| *found == group);
    let (_, copy) = copy.expect("the archive has had a complete cut");
    let copy = run_step(cluster, "rebuilding a chain", async move |client, programs| {
        let header = client.call_aggregator(GetChain { chain }).await.header;
        let headers = replay_chain(&client, &programs, chain, &copy).await;
        (headers.has_header(header.height, &header.compute_hash()) != Some(false)).then_some(copy)
    });
    let Some(copy) = copy else { return false };
    for (node, disk) in import_backups(cluster, vec![(group, copy)]) {
        cluster.simulation.replace_disk(cluster.get_machine(node), &disk);
        cluster.restart_machine(cluster.get_machine(node));
    }
    // Every answer stays, but for a `COMMITTED` status of the last moments.
    let end = CallStart { elapsed_ms: lost_at_ms, ..cluster.history.lock().start_call() };
    cluster.history.lock().discard_answers_after(end);
    wait_for_complete_cut(cluster);
    true
}

fn restore_network(cluster: &mut Cluster, backups: Vec<(GroupId, GroupCopy)>, random: &mut Random) {
    let key = derive_key("assembled", 0);
    cluster.add_signing_key(KeyHolder::Aggregator, &key);
    let disks = import_backups(cluster, backups);
    restart_servers(cluster, disks);
    if draw_fault(cluster, random, "a crash during the first start") {
        cluster.simulation.run_for(Duration::from_millis(random.random_range(0..2_000)));
        restart_servers(cluster, Vec::new());
    }
    // The restored groups use the terms of the lost history again.
    cluster.observations.lock().elections.clear();
    run_step(cluster, "accepting the loss", async move |client, _| {
        let (deployment, key) = (client.network.files.open_deployment(), key.get_public_key());
        let accepted =
            RegistryAdmin::accept_loss(&deployment, ACCEPTANCE_TIMEOUT, key, false).await;
        accepted.map(drop).unwrap_or_else(|error| panic!("cannot accept the loss: {error}"))
    });
    // The network is meant to halt until the loss is accepted.
    cluster.observations.lock().halts.clear();
}
