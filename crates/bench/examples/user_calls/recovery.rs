//! The time until killed or wiped replicas of the source work again.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use buttonwood_client::RetryPolicy;
use buttonwood_deployment::Role;
use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT, list_replicas};

use crate::fixture::{Fixture, SOURCE};

const GROUP: GroupId = GroupId::Chain(SOURCE);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1_800);
const RESTART_COUNT: usize = 3;

pub async fn time_restarts(fixture: &Fixture) -> anyhow::Result<()> {
    for _ in 0..RESTART_COUNT {
        time_follower_start(fixture, "restart of a follower, until it votes", false).await?;
        let name = "restart of all replicas, until a receipt";
        if fixture.is_selected(name) {
            fixture.cluster.kill_nodes(&Vec::from_iter(list_replicas(GROUP)))?;
            let started_at = Instant::now();
            list_replicas(GROUP).try_for_each(|node| fixture.cluster.start_node(node))?;
            fixture.add_epoch().await?;
            print_time(name, started_at);
        }
    }
    Ok(())
}

pub async fn time_replacement(fixture: &Fixture) -> anyhow::Result<()> {
    time_follower_start(fixture, "catch-up of a wiped replica, until it votes", true).await
}

async fn time_follower_start(fixture: &Fixture, name: &str, is_wiped: bool) -> anyhow::Result<()> {
    if !fixture.is_selected(name) {
        return Ok(());
    }
    let cluster = &fixture.cluster;
    let leader = cluster.find_leader(GROUP, CATCH_UP_TIMEOUT).await?;
    let index = (0..REPLICA_COUNT).find(|&index| NodeId::Replica { group: GROUP, index } != leader);
    let index = index.context("the group has no follower")?;
    let node = NodeId::Replica { group: GROUP, index };
    let height = fixture.client.get_certificate(SOURCE, None).await?.header.height;
    cluster.kill_node(node)?;
    if is_wiped {
        cluster.discard_supervisor_memory(node);
        std::fs::remove_dir_all(cluster.get_deployment().get_data_directory(node))?;
    }

    let started_at = Instant::now();
    cluster.start_node(node)?;
    let client = fixture.client.with_retry_policy(RetryPolicy::none());
    let is_voter = async || {
        let role = cluster.get_operator().get_role(node).await;
        matches!(role, Ok(Role::Follower { leader: Some(_) } | Role::Leader { .. }))
    };
    let has_height = async || {
        let status = client.get_replica_status(SOURCE, Some(index)).await;
        status.is_ok_and(|status| status.committed_height >= height)
    };
    while !(is_voter().await && has_height().await) {
        ensure!(started_at.elapsed() < CATCH_UP_TIMEOUT, "{node} has not reached height {height}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    print_time(name, started_at);
    Ok(())
}

fn print_time(name: &str, started_at: Instant) {
    println!("{name:<48} {:8.3} s", started_at.elapsed().as_secs_f64());
}
