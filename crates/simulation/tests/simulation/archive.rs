//! The archiver under random faults, and recoveries from what a disaster then leaves.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_archiver::ArchiveReader;
use buttonwood_deployment::fetch_archive_status;
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use buttonwood_replication::get_replica_status;
use buttonwood_runtime::simulation::{Failure, ObjectStoreFault, SimulatedObjectStore};
use buttonwood_simulation::{ArchiveMonitor, Cluster, Configuration, Counters, Workload, run_seed};
use buttonwood_transport::testing::list_replicas;

#[test]
fn each_disaster_after_random_faults_keeps_every_invariant() {
    let mut totals = Counters::default();
    // The last seed found H143.
    for seed in (0..10).chain([3_000_500]) {
        println!("seed {seed}");
        for (name, count) in run_seed(Configuration::draw(seed).with_archiver()).counters.0 {
            totals.add_count(name, count);
        }
    }
    for name in [
        "fault: disaster: EveryDisk",
        "fault: disaster: LargerSite",
        "run: chains rebuilt from the archive",
        "fault: object store",
        "run: complete cuts assembled",
    ] {
        assert!(totals.get_count(name) > 0, "counter {name:?} is 0 in {totals:#?}");
    }
}

/// Runs for `seconds`, and returns the age of the newest cut with its missing chains.
fn run_and_get_cut(cluster: &mut Cluster, seconds: u64) -> (u64, Vec<ChainId>) {
    cluster.simulation.run_for(Duration::from_secs(seconds));
    let status = cluster.run_as_operator("the archive's status", |client| async move {
        fetch_archive_status(&client.endpoint).await.unwrap()
    });
    let cut = status.cut.expect("the archiver has recorded a cut");
    (status.time_ms - cut.time_ms, cut.missing_chains)
}

#[test]
fn an_unreachable_chain_freezes_neither_the_cut_nor_the_expiry() {
    let mut cluster = Cluster::start(Configuration::new(1).with_archiver());
    let _workload = Workload::start(&cluster);
    assert!(matches!(run_and_get_cut(&mut cluster, 5), (..=2_000, missing) if missing.is_empty()));
    let replicas = cluster.list_machines(&list_replicas(GroupId::Chain(ChainId(1))));
    cluster.simulation.block_links(&replicas, &[cluster.get_machine(NodeId::Archiver)]);
    let list_names = |cluster: &Cluster, part: &str| {
        let objects = cluster.object_store.lock_objects();
        Vec::from_iter(objects.keys().filter(|name| name.contains(part)).cloned())
    };
    assert!(
        matches!(run_and_get_cut(&mut cluster, 30), (..=2_000, missing) if missing == [ChainId(1)])
    );
    let (last_bases, log_count) =
        (list_names(&cluster, "base/chain-1"), list_names(&cluster, "log/").len());
    run_and_get_cut(&mut cluster, 40);
    assert!(!last_bases.is_empty() && list_names(&cluster, "base/chain-1") == last_bases);
    assert!(list_names(&cluster, "base/chain-0").len() <= 7, "it gets one every 4 to 8 s");
    assert!(list_names(&cluster, "log/").len() < log_count + 15);

    cluster.simulation.heal_network();
    assert!(matches!(run_and_get_cut(&mut cluster, 30), (..=2_000, missing) if missing.is_empty()));
}

/// Returns how many groups the archive has a whole backup of, from their newest bases.
fn count_readable_groups(cluster: &mut Cluster) -> usize {
    let store = Arc::new(cluster.object_store.clone().with_prefix("archiver/".into()));
    cluster.run_as_operator("reading the archive", move |client| async move {
        let reader = ArchiveReader::open(store, client.endpoint.get_network_id()).await.unwrap();
        let bases = reader
            .list_groups()
            .into_iter()
            .map(|it| (it, reader.find_base(it, 0).unwrap(), Vec::new()));
        let read = reader.read_backups(Vec::from_iter(bases)).await.unwrap();
        assert_eq!(read.damaged_objects, [] as [String; 0]);
        read.backups.values().flatten().count()
    })
}

#[test]
fn an_archive_that_the_store_has_lost_is_written_again() {
    let mut cluster = Cluster::start(Configuration::new(2).with_archiver());
    let _workload = Workload::start(&cluster);
    run_and_get_cut(&mut cluster, 5);
    cluster.object_store.lock_objects().retain(|name, _| !name.starts_with("archiver/"));
    cluster.simulation.run_for(Duration::from_secs(20));
    assert_eq!(count_readable_groups(&mut cluster), 3);
}

#[test]
fn an_archiver_that_cannot_read_the_catalog_does_not_replace_it() {
    let mut cluster = Cluster::start(Configuration::new(3).with_archiver());
    run_and_get_cut(&mut cluster, 5);
    cluster.object_store.set_fault(Some(ObjectStoreFault::CorruptsReads));
    cluster.simulation.run_for(Duration::from_secs(5));
    cluster.simulation.set_paused(cluster.get_machine(NodeId::Archiver), true);
    cluster.object_store.set_fault(None);
    assert_eq!(count_readable_groups(&mut cluster), 3);
}

#[test]
fn the_aggregator_of_a_surviving_disk_does_not_flush_its_last_checkpoints() {
    // These cover each phase of the delay of 2 s.
    [10_000, 10_500, 11_000, 11_500, 12_000].into_iter().for_each(check_flush_after_site_loss);
}

fn check_flush_after_site_loss(warm_up_ms: u64) {
    let mut configuration = Configuration::new(4);
    let settings = &mut configuration.aggregator.replication;
    (settings.flush_interval_bytes, settings.min_flush_interval_ms) = (2_048, 0);
    let mut cluster = Cluster::start(configuration);
    let _workload = Workload::start(&cluster);
    let replicas = list_replicas(GroupId::Aggregator);
    let (lost_machines, survivor) = (cluster.list_machines(&replicas[..2]), replicas[2]);
    let run_and_get_status = |cluster: &mut Cluster, duration_ms| {
        cluster.simulation.run_for(Duration::from_millis(duration_ms));
        cluster.run_as_operator("the survivor's status", move |client| async move {
            get_replica_status(&client.endpoint, survivor).await.unwrap()
        })
    };
    let earlier_index = run_and_get_status(&mut cluster, warm_up_ms).last_log_index;
    run_and_get_status(&mut cluster, 1_500);
    lost_machines
        .into_iter()
        .for_each(|it| cluster.simulation.fail_machine(it, Failure::PowerLoss));
    let flushed_index = run_and_get_status(&mut cluster, 5_000).flushed_index;
    assert!(flushed_index.is_some() && flushed_index <= earlier_index, "{flushed_index:?}");
}

#[test]
fn each_reported_cut_can_be_assembled_after_a_bad_upload() {
    use ObjectStoreFault::*;
    for fault in [CorruptsWrites, TruncatesWrites, LosesWrites, LosesAcknowledgements] {
        for restarts_archiver in [false, true] {
            println!("{fault:?}, restarts_archiver: {restarts_archiver}");
            let configuration =
                Configuration { base_interval_seconds: 600, ..Configuration::new(5) };
            let mut cluster = Cluster::start(configuration.with_archiver());
            let workload = Workload::start(&cluster);
            run_and_get_cut(&mut cluster, 4);
            let monitor = ArchiveMonitor::start(&cluster);
            let count_log_objects = |cluster: &Cluster| {
                cluster.object_store.lock_objects().keys().filter(|it| it.contains("/log/")).count()
            };
            let (count, end) = (count_log_objects(&cluster), cluster.simulation.get_elapsed());
            cluster.object_store.set_fault(Some(fault));
            cluster.wait_until("an upload", |cluster| {
                count_log_objects(cluster) > count
                    || cluster.simulation.get_elapsed() > end + Duration::from_secs(2)
            });
            cluster.object_store.set_fault(None);
            if restarts_archiver {
                // Before the read-back.
                cluster.restart_machine(cluster.get_machine(NodeId::Archiver));
            }
            assert!(
                matches!(run_and_get_cut(&mut cluster, 7), (..=2_000, missing) if missing.is_empty())
            );
            workload.stop();
            assert!(monitor.check_cuts(&mut cluster) >= 2);
        }
    }
}

#[test]
fn a_young_archive_has_every_base_without_any_one_log_object() {
    let configuration = Configuration { base_interval_seconds: 600, ..Configuration::new(6) };
    let mut cluster = Cluster::start(configuration.with_archiver());
    let _workload = Workload::start(&cluster);
    run_and_get_cut(&mut cluster, 6);
    cluster.simulation.set_paused(cluster.get_machine(NodeId::Archiver), true);
    let objects = cluster.object_store.lock_objects().clone();
    let names = Vec::from_iter(objects.keys().filter(|name| name.starts_with("archiver/log/")));
    assert!(names.len() >= 5, "{names:?}");
    for name in names {
        let store = SimulatedObjectStore::default().with_prefix("archiver/".into());
        *store.lock_objects() = objects.clone();
        store.lock_objects().remove(name);
        let groups = cluster.run_as_operator("reading the archive", move |client| async move {
            let reader = ArchiveReader::open(Arc::new(store), client.endpoint.get_network_id());
            reader.await.unwrap().list_groups()
        });
        assert_eq!(groups, cluster.list_groups(), "without {name}");
    }
}

/// Returns the index of the last entry of chain 0 that the archive holds.
fn read_last_index(cluster: &mut Cluster) -> Option<u64> {
    let store = Arc::new(cluster.object_store.clone().with_prefix("archiver/".into()));
    cluster.run_as_operator("reading the archive", move |client| async move {
        let reader = ArchiveReader::open(store, client.endpoint.get_network_id()).await.unwrap();
        let group = GroupId::Chain(ChainId(0));
        let bases = vec![(group, reader.find_base(group, 0).unwrap(), Vec::new())];
        let backups = reader.read_backups(bases).await.unwrap().backups;
        backups[&group].as_ref().unwrap().last().unwrap().get_last_index()
    })
}

#[test]
fn the_last_entries_of_a_lost_chain_outlive_the_archiver() {
    // These cover each phase of the second between two log objects.
    for warm_up_ms in [4_000, 4_250, 4_500, 4_750] {
        let mut cluster = Cluster::start(Configuration::new(7).with_archiver());
        let _workload = Workload::start(&cluster);
        cluster.simulation.run_for(Duration::from_millis(warm_up_ms));
        let group = GroupId::Chain(ChainId(0));
        let leader = cluster.wait_for_leader(group);
        let status = cluster.run_as_operator("the leader's status", move |client| async move {
            get_replica_status(&client.endpoint, leader).await.unwrap()
        });
        let archiver = cluster.get_machine(NodeId::Archiver);
        cluster.simulation.run_for(Duration::from_millis(20));
        for machine in cluster.list_machines(&list_replicas(group)) {
            cluster.simulation.fail_machine(machine, Failure::PowerLoss);
        }
        cluster.simulation.run_for(Duration::from_millis(150));
        cluster.simulation.fail_machine(archiver, Failure::PowerLoss);
        let last_index = read_last_index(&mut cluster);
        assert!(last_index >= status.applied_index, "{last_index:?} and {status:?}");

        cluster.restart_machine(archiver);
        cluster.simulation.run_for(Duration::from_secs(20));
        assert_eq!(read_last_index(&mut cluster), last_index);
        let objects = cluster.object_store.lock_objects();
        assert!(objects.keys().filter(|name| name.contains("/recent/")).count() <= 100);
    }
}
