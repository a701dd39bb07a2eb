//! The end of a run: requires that every exit is credited, returned or refunded unless a retirement has
//! stranded it, and that the replicas agree, and exports the final state.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::aggregator::{GetNetworkStatus, GetRegistry};
use buttonwood_messages::chain::{
    GetBalances, GetCertificate, GetClaimProof, GetReplicaStatus, ReadEpochs,
};
use buttonwood_messages::recovery::HISTORY_LEASE_DURATION;
use buttonwood_protocol::{
    CertifiedEpoch, ChainId, ClaimMode, Exit, GroupId, Height, REPLICA_COUNT, Registry,
    RegistryVersion,
};
use buttonwood_replication::get_replica_status;
use buttonwood_transport::testing::list_replicas;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::checks::{find_exit_epoch, list_claims, list_exits, list_refunds};
use crate::{Client, Cluster, Outcome, Target};

const POLL_INTERVAL: Duration = Duration::from_millis(300);

/// By chain id.
type Epochs = Vec<Vec<CertifiedEpoch>>;

/// Claims the open exits that no relayer delivers, waits for the others and for the replicas
/// of each group to become identical, and returns the outcome. The cluster must be healthy.
pub fn settle_transfers(cluster: &mut Cluster) -> Outcome {
    settle_with_activity(cluster, ChainActivity::Idle)
}

/// Whether the chains stop sealing epochs once every exit is credited.
#[derive(Clone, Copy)]
pub(crate) enum ChainActivity {
    Idle,
    /// Followers apply late, so a chain's replicas may never report the same height.
    Sealing,
}

pub(crate) fn settle_with_activity(cluster: &mut Cluster, activity: ChainActivity) -> Outcome {
    let epochs = cluster.run_as_operator("crediting every exit", credit_exits);
    for group in cluster.list_groups() {
        let description = format!("making the replicas of {group} identical");
        cluster.run_as_operator(&description, move |client| async move {
            if let (GroupId::Chain(chain), ChainActivity::Sealing) = (group, activity) {
                return wait_for_certified_headers(&client, chain).await;
            }
            let mut target_index = None;
            while !are_replicas_identical(&client, group, &mut target_index).await {
                sleep(POLL_INTERVAL).await;
            }
        });
    }
    export_outcome(cluster, epochs)
}

/// Reads every balance, and then the epochs that `epochs` lacks.
fn export_outcome(cluster: &mut Cluster, mut epochs: Epochs) -> Outcome {
    let (epochs, registry_entries, calls, checkpoints) = {
        let history = cluster.history.clone();
        cluster.run_as_operator("exporting the chains", |client| async move {
            let registry = fetch_registry(&client).await;
            // A retired chain answers no such read if its last epochs are uncertified.
            for chain in client.network.list_chains().filter(|it| !registry.is_chain_retired(*it)) {
                let call = GetBalances { wallets: client.network.wallets.clone(), token: None };
                client.retry_call(chain, call).await.expect("the balances can be read");
            }
            // Taken first, so that the export covers every height in these answers.
            let (calls, checkpoints) = {
                let history = history.lock();
                (history.calls.clone(), history.checkpoints.clone())
            };
            extend_epochs(&client, &mut epochs).await;
            let entries = client.call_aggregator(GetRegistry { after: RegistryVersion(0) }).await;
            (epochs, entries, calls, checkpoints)
        })
    };
    let elections = cluster.observations.lock().elections.clone();
    let elections = elections.into_iter().map(|(machine, term)| {
        let record = &cluster.get_record(machine).record;
        (record.node, record.incarnation, term)
    });
    Outcome {
        genesis: cluster.network.genesis.clone(),
        chain_geneses: cluster.network.chain_geneses.clone(),
        registry_entries,
        calls,
        checkpoints,
        epochs,
        elections: elections.collect(),
        halts: cluster.list_halts(),
        clock_faults: None,
    }
}

async fn credit_exits(client: Client) -> Epochs {
    let mut epochs = vec![Vec::new(); client.network.chain_geneses.len()];
    loop {
        extend_epochs(&client, &mut epochs).await;
        let exits = epochs.iter().flat_map(|epochs| list_exits(epochs));
        let mut open = BTreeMap::from_iter(exits.map(|exit| ((exit.source, exit.position), exit)));
        for (exit, _) in epochs.iter().flatten().flat_map(list_claims) {
            open.remove(&(exit.source, exit.position));
        }
        for exit in epochs.iter().flatten().flat_map(list_refunds) {
            open.remove(&(exit.source, exit.position));
        }
        let registry = fetch_registry(&client).await;
        open.retain(|_, exit| {
            let (terms, is_retired) =
                (exit.payment.terms, |chain| registry.is_chain_retired(chain));
            !(terms.is_return() && is_retired(exit.destination)
                || terms.is_returnable() && is_retired(exit.source))
        });
        if open.is_empty() {
            return epochs;
        }
        let needs_claim = |exit: &Exit| {
            (exit.payment.claim_mode == ClaimMode::Manual || is_over_quota(&epochs, exit))
                && !registry.is_chain_retired(exit.destination)
        };
        let manual = Vec::from_iter(open.into_values().filter(needs_claim)).into_iter();
        join_all(manual.map(|exit| claim_exit(&client, exit))).await;
        sleep(POLL_INTERVAL).await;
    }
}

fn is_over_quota(epochs: &Epochs, exit: &Exit) -> bool {
    find_exit_epoch(epochs, exit).is_some_and(|epoch| epoch.certificate.inclusion.is_over_quota)
}

async fn claim_exit(client: &Client, Exit { source, position, .. }: Exit) {
    let call = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
    let proof = client.retry_call(source, call).await.expect("a certified exit has a proof");
    client.submit_claim(proof.bundle).await;
}

pub(crate) async fn fetch_registry(client: &Client) -> Registry {
    let mut registry =
        Registry::from_genesis(&client.network.genesis).expect("the genesis is valid");
    for entry in client.call_aggregator(GetRegistry { after: RegistryVersion(0) }).await {
        registry.apply_entry(entry).expect("the aggregator's registry is valid");
    }
    registry
}

/// Appends each chain's epochs up to its latest certified one.
pub(crate) async fn extend_epochs(client: &Client, epochs: &mut Epochs) {
    let registry = fetch_registry(client).await;
    let lease_end = Instant::now() + HISTORY_LEASE_DURATION;
    for (chain, epochs) in (0..).map(ChainId).zip(epochs) {
        let height = if registry.is_chain_retired(chain) {
            client.call_aggregator(GetNetworkStatus).await.chains[chain.0 as usize].header.height
        } else {
            let latest = client.retry_call(chain, GetCertificate { height: None }).await;
            latest.expect("the latest certificate can be read").header.height
        };
        while (epochs.len() as u64) < height.0 {
            let from_height = Height(epochs.len() as u64 + 1);
            let max_count = (height.0 - epochs.len() as u64) as u32;
            let max_count = if registry.is_chain_retired(chain) { max_count } else { u32::MAX };
            let may_miss_rotation = Instant::now() <= lease_end;
            let page = client.retry_call(chain, ReadEpochs { from_height, max_count });
            let page = page.await.expect("certified epochs can be read");
            // A sequencer learns of a key rotation before it renews its lease. A later page must pass the audit.
            let lacks_proof = |CertifiedEpoch { certificate, .. }: &CertifiedEpoch| {
                certificate.inclusion.retirement_proof.is_empty()
                    && registry
                        .is_checkpoint_key_retired(certificate.inclusion.get_checkpoint().sequence)
                    && certificate.verify(&registry, &Default::default()).is_err()
            };
            match may_miss_rotation && page.iter().any(lacks_proof) {
                true => sleep(POLL_INTERVAL).await,
                false => epochs.extend(page),
            }
        }
    }
}

/// Waits until each replica of `chain` has applied the latest certified height, and requires that its
/// header is the one that is certified at its own height.
async fn wait_for_certified_headers(client: &Client, chain: ChainId) {
    let get_header = async |height| {
        let certificate = client.retry_call(chain, GetCertificate { height }).await;
        certificate.expect("a committed epoch has a certificate").header.clone()
    };
    let target_height = get_header(None).await.height;
    for index in 0..REPLICA_COUNT {
        let status = loop {
            match client.call_chain(chain, Target::Replica(index), GetReplicaStatus).await {
                Ok(status) if status.committed_height >= target_height => break status,
                _ => sleep(POLL_INTERVAL).await,
            }
        };
        let header = get_header(Some(status.committed_height)).await;
        assert_eq!(status.header_hash, header.compute_hash(), "the header of {}", status.node);
    }
}

/// Compares a chain's header hashes. The aggregator's log grows even when idle, and its followers
/// apply late, so its replicas must be in one term and have applied `target_index`. The first call
/// that they all answer sets that to the highest applied index.
async fn are_replicas_identical(
    client: &Client,
    group: GroupId,
    target_index: &mut Option<u64>,
) -> bool {
    fn are_equal<T: PartialEq>(values: Vec<Option<T>>) -> bool {
        values.iter().all(|value| value.is_some() && *value == values[0])
    }
    let GroupId::Chain(chain) = group else {
        let positions = list_replicas(group).into_iter().map(async |node| {
            let status = get_replica_status(&client.endpoint, node).await.ok()?;
            Some((status.term, status.applied_index))
        });
        let positions: Option<Vec<_>> = join_all(positions).await.into_iter().collect();
        let Some(positions) = positions else { return false };
        *target_index = target_index.or(positions.iter().filter_map(|(_, index)| *index).max());
        return positions
            .iter()
            .all(|(term, index)| *term == positions[0].0 && *index >= *target_index);
    };
    let hashes = (0..REPLICA_COUNT).map(async |index| {
        let status = client.call_chain(chain, Target::Replica(index), GetReplicaStatus).await;
        status.ok().map(|status| status.header_hash)
    });
    are_equal(join_all(hashes).await)
}
