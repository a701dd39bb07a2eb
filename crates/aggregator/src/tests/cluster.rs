//! Three replicas on loopback. Each has its own runtime, so that a test can kill one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use buttonwood_messages::Call;
use buttonwood_messages::aggregator::*;
use buttonwood_messages::header_batch::{BatchAnswer, CheckedHeader, PartialSink, SubmitBatch};
use buttonwood_messages::recovery::ConfirmCheckpoints;
use buttonwood_node::{AggregatorCallError, AggregatorClient, NodeContext};
use buttonwood_protocol::RegistryVersion;
use buttonwood_protocol::*;
use buttonwood_replication::initialize_group;
use buttonwood_runtime::Host;
use buttonwood_transport::testing::{TestNetwork, list_replicas};
use buttonwood_transport::{Endpoint, GroupClient};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

use super::fixture::*;
use crate::AggregatorSettings;
use crate::pacer::RELEASE_BURST;

const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The aggregator's clients are never dialled.
const UNUSED_ADDRESS: &str = "127.0.0.1:0";
const CHECKER: NodeId = NodeId::Checker(0);

struct Cluster {
    /// By replica index, with `None` for a killed replica.
    replicas: Vec<Option<Runtime>>,
    client_runtime: Runtime,
    network: TestNetwork,
    _directory: TempDir,
}

fn build_runtime() -> Runtime {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

fn get_chain_replica(chain: u32, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index }
}

impl Cluster {
    fn start(settings: AggregatorSettings) -> Self {
        let (host, directory) = (Host::real(), tempfile::tempdir().unwrap());
        let mut network = TestNetwork::new(get_network(), build_key(OPERATOR_SEED));
        let nodes = list_replicas(GroupId::Aggregator);
        let mut listeners = Vec::new();
        for node in &nodes {
            let runtime = build_runtime();
            let listener = runtime.block_on(host.listen("127.0.0.1:0")).unwrap();
            network.add_node(*node, 0, listener.get_local_address());
            listeners.push((runtime, listener));
        }
        let clients =
            [(0, 0), (0, 1), (1, 0)].map(|(chain, index)| get_chain_replica(chain, index));
        for node in clients.into_iter().chain([NodeId::Operator, NodeId::Gateway(0), CHECKER]) {
            network.add_node(node, 0, UNUSED_ADDRESS);
        }
        let mut replicas = Vec::new();
        for (index, (runtime, listener)) in (0..).zip(listeners) {
            runtime.block_on(async {
                let endpoint = network.build_endpoint(host.clone(), nodes[usize::from(index)]);
                endpoint.attach_listener(listener);
                let context = NodeContext::new(endpoint, build_genesis()).unwrap();
                let data = open_directory(&directory.path().join(index.to_string()), index);
                crate::start(
                    context,
                    data,
                    list_aggregator_keys(),
                    settings.clone(),
                    tokio::runtime::Handle::current(),
                )
                .await
                .unwrap();
            });
            replicas.push(Some(runtime));
        }
        let cluster =
            Self { replicas, client_runtime: build_runtime(), network, _directory: directory };
        cluster.run_client(async {
            let operator = cluster.build_endpoint(NodeId::Operator);
            initialize_group(&operator, GroupId::Aggregator, 0).await.unwrap();
        });
        cluster
    }

    fn build_endpoint(&self, node: NodeId) -> Endpoint {
        self.network.build_endpoint(Host::real(), node)
    }

    fn run_client<T>(&self, client: impl Future<Output = T>) -> T {
        self.client_runtime.block_on(async { timeout(TEST_TIMEOUT, client).await.unwrap() })
    }

    /// Calls as `node`, and retries until a leader answers.
    async fn call_leader<C: Call<AggregatorRequest, AggregatorReply> + Clone>(
        &self,
        node: NodeId,
        call: C,
    ) -> Result<C::Output, AggregatorError> {
        let client = AggregatorClient::new(&self.build_endpoint(node));
        loop {
            match client.call(call.clone()).await {
                Ok(output) => return Ok(output),
                Err(
                    AggregatorCallError::Unreachable(_)
                    | AggregatorCallError::Refused(AggregatorError::NotLeader { .. }),
                ) => {}
                Err(AggregatorCallError::Refused(error)) => return Err(error),
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn kill_leader(&mut self) {
        let leader = self.run_client(async {
            let operator = self.build_endpoint(NodeId::Operator);
            let client = GroupClient::<AggregatorService>::new(&operator, GroupId::Aggregator);
            client.call(&GetNetworkStatus.into(), TEST_TIMEOUT).await.unwrap().unwrap();
            client.find_leader_hint().unwrap()
        });
        self.replicas[usize::from(leader)] = None;
    }
}

fn build_call(headers: &[EpochHeader]) -> SubmitHeaders {
    SubmitHeaders {
        headers: headers.iter().map(attest_header).collect(),
        checked_version: RegistryVersion(0),
    }
}

#[test]
fn certificate_whose_reply_was_lost_survives_the_leaders_death() {
    let mut cluster = Cluster::start(AggregatorSettings::default());
    let (old_sequencer, new_sequencer) = (get_chain_replica(0, 0), get_chain_replica(0, 1));
    let headers = build_headers(0, 2);
    let original = cluster.run_client(async {
        let lose_reply = async {
            drop(cluster.call_leader(old_sequencer, build_call(&headers[..1])).await);
            std::future::pending().await
        };
        let wait_for_commit = async {
            loop {
                let view =
                    cluster.call_leader(NodeId::Operator, GetChain { chain: ChainId(0) }).await;
                match view.unwrap().inclusions.pop() {
                    Some(inclusion) => return inclusion,
                    None => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        tokio::select! {
            inclusion = wait_for_commit => inclusion,
            inclusion = lose_reply => inclusion,
        }
    });
    cluster.kill_leader();

    let mut resubmission = build_call(&headers);
    resubmission.headers[0].attestations.clear();
    let reply = cluster.run_client(cluster.call_leader(new_sequencer, resubmission)).unwrap();
    assert_eq!(reply.value.inclusions[0], original);
    let (registry, cache) = (Registry::from_genesis(&build_genesis()).unwrap(), Default::default());
    assert_eq!(
        reply.value.inclusions[1].verify(&headers[1].compute_hash(), &registry, &cache),
        Ok(())
    );
    assert!(reply.value.inclusions[1].get_checkpoint().time_ms > original.get_checkpoint().time_ms);
}

#[test]
fn status_has_the_refusal_of_a_fork_but_not_of_a_header_that_overtook_its_parent() {
    let cluster = Cluster::start(AggregatorSettings::default());
    let mut headers = build_headers(0, 2);
    headers[0].previous_hash = [1; 32];
    cluster.run_client(async {
        let expected = AggregatorError::NotNextHeader { certified_height: Height(0) };
        for (headers, is_reported) in [(&headers[1..], false), (&headers[..1], true)] {
            let reply = cluster.call_leader(get_chain_replica(0, 0), build_call(headers)).await;
            assert_eq!(reply.unwrap_err(), expected);
            let status = cluster.call_leader(NodeId::Operator, GetNetworkStatus).await.unwrap();
            assert_eq!(status.chains[0].refusal, is_reported.then(|| expected.to_string()));
        }
    });
}

#[test]
fn both_sequencers_get_the_certificate_beside_a_chain_with_invalid_signatures() {
    let cluster = Cluster::start(AggregatorSettings::default());
    let (valid, mut invalid) = (build_call(&build_headers(0, 5)), build_call(&build_headers(1, 1)));
    invalid.headers[0].signed.signature = valid.headers[0].signed.signature;
    let quarantined = get_chain_replica(1, 0);
    cluster.run_client(async {
        let (old, new, refused) = tokio::join!(
            cluster.call_leader(get_chain_replica(0, 0), valid.clone()),
            cluster.call_leader(get_chain_replica(0, 1), valid),
            cluster.call_leader(quarantined, invalid),
        );
        assert_eq!(old.unwrap().value.inclusions, new.unwrap().value.inclusions);
        assert_eq!(refused.unwrap_err(), AggregatorError::InvalidSignature(RegistryVersion(0)));
        let has_refusal = async || {
            let status = cluster.call_leader(NodeId::Operator, GetNetworkStatus).await.unwrap();
            status.chains[1].refusal.is_some()
        };
        assert!(has_refusal().await);
        cluster.call_leader(quarantined, build_call(&build_headers(1, 1))).await.unwrap();
        assert!(!has_refusal().await);
    });
}

#[test]
fn only_the_operator_rotates_the_key_and_old_certificates_stay_valid() {
    let cluster = Cluster::start(AggregatorSettings::default());
    let (chain, headers) = (get_chain_replica(0, 0), build_headers(0, 2));
    let key = build_key(NEXT_AGGREGATOR_SEED).get_public_key();
    let rotation =
        UpdateRegistry { update: sign_update(1, RegistryChange::RotateAggregatorKey { key }) };
    cluster.run_client(async {
        let reply = cluster.call_leader(chain, build_call(&headers[..1])).await;
        let mut old = reply.unwrap().value.inclusions.remove(0);
        let refusal = cluster.call_leader(chain, rotation.clone()).await;
        assert!(matches!(refusal, Err(AggregatorError::PermissionDenied(_))));
        assert_eq!(cluster.call_leader(NodeId::Operator, rotation).await, Ok(RegistryVersion(1)));

        let mut registry = Registry::from_genesis(&build_genesis()).unwrap();
        let entries = cluster.call_leader(chain, GetRegistry { after: RegistryVersion(0) }).await;
        registry.apply_entry(entries.unwrap().remove(0)).unwrap();
        let sequence = old.get_checkpoint().sequence;
        old.retirement_proof =
            cluster.call_leader(chain, GetRetirementProof { sequence }).await.unwrap();
        let call = SubmitHeaders {
            headers: vec![attest_with(&headers[1], &[0, 1], 1)],
            checked_version: RegistryVersion(0),
        };
        let new = cluster.call_leader(chain, call).await.unwrap().value.inclusions.remove(0);
        for (header, inclusion) in headers.iter().zip([old, new]) {
            let result = inclusion.verify(&header.compute_hash(), &registry, &Default::default());
            assert_eq!(result, Ok(()));
        }
    });
}

#[test]
fn header_rate_limit_certifies_a_prefix_and_spares_other_chains() {
    let settings =
        AggregatorSettings { headers_per_second: 1, header_burst: 3, ..Default::default() };
    let cluster = Cluster::start(settings);
    cluster.run_client(async {
        cluster.call_leader(NodeId::Operator, GetNetworkStatus).await.unwrap();
        for chain in [0, 1] {
            let call = build_call(&build_headers(chain, 10));
            let reply = cluster.call_leader(get_chain_replica(chain, 0), call).await;
            assert_eq!(reply.unwrap().value.inclusions.len(), 3);
        }
    });
}

#[test]
fn chain_that_submits_without_pause_causes_one_checkpoint_an_interval() {
    const INTERVAL_MS: u64 = 500;
    const CALL_HEADER_COUNT: usize = 8;
    let settings =
        AggregatorSettings { submission_interval_ms: Some(INTERVAL_MS), ..Default::default() };
    let cluster = Cluster::start(settings);
    cluster.run_client(async {
        cluster.call_leader(NodeId::Operator, GetNetworkStatus).await.unwrap();
        let (headers, started_at) = (build_headers(0, 64), Instant::now());
        for (call_count, headers) in (1..).zip(headers.chunks(CALL_HEADER_COUNT)) {
            let reply = cluster.call_leader(get_chain_replica(0, 0), build_call(headers)).await;
            let inclusions = reply.unwrap().value.inclusions;
            assert_eq!(inclusions.len(), CALL_HEADER_COUNT);
            assert!(inclusions.iter().all(|other| other.checkpoint == inclusions[0].checkpoint));
            let interval_count = started_at.elapsed().as_millis() as u64 / INTERVAL_MS;
            assert!(call_count <= u64::from(RELEASE_BURST) + interval_count);
        }
    });
}

#[test]
fn forwarded_headers_need_a_gateway_and_their_chains_signature_on_exactly_them() {
    let cluster = Cluster::start(AggregatorSettings::default());
    let headers = build_call(&build_headers(0, 2)).headers;
    let forward_headers = async |caller, chain, key_chain, signed: &[AttestedHeader]| {
        let hash = HubMethod::SubmitHeaders.compute_request_hash(&encode(&signed.to_vec()));
        let (nonce, key) = (HubNonce { time_ms: 0, random: 0 }, build_chain_key(key_chain));
        let authorization =
            HubAuthorization::sign(ChainId(chain), nonce, hash, get_network(), &key);
        let call = ForwardHeaders { authorization, headers: headers.clone() };
        cluster.call_leader(caller, call).await.map(|reply| reply.inclusions)
    };
    let gateway = NodeId::Gateway(0);
    cluster.run_client(async {
        for (caller, chain, key_chain, signed) in [
            (get_chain_replica(1, 0), 0, 0, &headers[..]),
            (gateway, 0, 1, &headers[..]),
            (gateway, 1, 1, &headers[..]),
            (gateway, 0, 0, &headers[..1]),
        ] {
            let result = forward_headers(caller, chain, key_chain, signed).await;
            assert!(matches!(result, Err(AggregatorError::PermissionDenied(_))), "{result:?}");
        }
        let inclusions = forward_headers(gateway, 0, 0, &headers).await.unwrap();
        assert_eq!(inclusions.len(), 2);
        // A replay gets the original certificates.
        assert_eq!(forward_headers(gateway, 0, 0, &headers).await, Ok(inclusions));
    });
}

#[test]
fn checkpoint_time_advances_without_work() {
    let cluster = Cluster::start(AggregatorSettings::default());
    cluster.run_client(async {
        let read_checkpoint = async || {
            let status = cluster.call_leader(NodeId::Operator, GetNetworkStatus).await;
            status.unwrap().checkpoint.checkpoint
        };
        let first = read_checkpoint().await;
        let error_ms = first.time_ms.abs_diff(Host::real().get_unix_time_ms());
        assert!(error_ms < TEST_TIMEOUT.as_millis() as u64);
        while read_checkpoint().await.time_ms == first.time_ms {
            sleep(RETRY_INTERVAL).await;
        }
    });
}

#[test]
fn flood_of_refused_requests_is_held_to_its_byte_budget_while_another_chain_certifies() {
    const FLOOD_BYTES: usize = 12 << 20;
    let cluster = Cluster::start(AggregatorSettings::default());
    cluster.run_client(async {
        let headers = build_headers(1, 2);
        let certify = |index| {
            cluster.call_leader(get_chain_replica(1, 0), build_call(&headers[index..=index]))
        };
        certify(0).await.unwrap();
        let client = AggregatorClient::new(&cluster.build_endpoint(get_chain_replica(0, 0)));
        let (foreign_call, started_at) = (build_call(&build_headers(1, 64)), Instant::now());
        let flood = async {
            for _ in 0..FLOOD_BYTES.div_ceil(measure_encoding(&foreign_call)) {
                client.call(foreign_call.clone()).await.unwrap_err();
            }
        };
        tokio::join!(flood, certify(1)).1.unwrap();
        // A burst of 4 MiB, and then as much each second.
        assert!(started_at.elapsed() >= Duration::from_secs(2), "{:?}", started_at.elapsed());
    });
}

#[test]
fn an_attested_header_with_claims_is_certified_only_by_a_process_that_has_confirmed_them() {
    let mut cluster = Cluster::start(AggregatorSettings::default());
    let (sequencer, mut headers) = (get_chain_replica(0, 0), build_headers(0, 2));
    headers[1].claim_count = 1;
    let submit_header = |cluster: &Cluster, index| {
        let call = cluster.call_leader(sequencer, build_call(&headers[index..=index]));
        cluster.run_client(call).map(|reply| reply.value.inclusions[0].checkpoint)
    };
    let confirm_header = |cluster: &Cluster, checkpoint| {
        let (checkpoints, header_hash) = (vec![checkpoint], Some(headers[1].compute_hash()));
        let call = ConfirmCheckpoints { chain: ChainId(0), checkpoints, header_hash };
        cluster.run_client(cluster.call_leader(CHECKER, call))
    };
    let stored = submit_header(&cluster, 0).unwrap();
    let mut missing = stored;
    missing.checkpoint.time_ms += 1;
    confirm_header(&cluster, missing).unwrap_err();
    assert_eq!(submit_header(&cluster, 1), Err(AggregatorError::UnconfirmedClaims));

    confirm_header(&cluster, stored).unwrap();
    cluster.kill_leader();
    assert_eq!(submit_header(&cluster, 1), Err(AggregatorError::UnconfirmedClaims));
    confirm_header(&cluster, stored).unwrap();
    submit_header(&cluster, 1).unwrap();
}

fn build_checked_header(header: &EpochHeader, checkpoints: &[SignedCheckpoint]) -> CheckedHeader {
    let AttestedHeader { signed, attestations } = attest_header(header);
    let (attestation, checked_version) = (attestations[0], RegistryVersion(0));
    CheckedHeader { signed, attestation, checked_version, checkpoints: checkpoints.to_vec() }
}

fn start_cluster_with_threshold_one() -> Cluster {
    let cluster = Cluster::start(AggregatorSettings::default());
    let update = sign_update(1, RegistryChange::SetAttestationThreshold { threshold: 1 });
    cluster.run_client(cluster.call_leader(NodeId::Operator, UpdateRegistry { update })).unwrap();
    cluster
}

fn build_batch(headers: Vec<CheckedHeader>) -> SubmitBatch {
    SubmitBatch { headers, sink: PartialSink::default() }
}

#[test]
fn a_batch_answers_each_header_without_waiting_for_one_that_is_held() {
    let cluster = start_cluster_with_threshold_one();
    let (first, second) = (build_headers(0, 2), build_headers(1, 1));
    let (sender, mut partial_responses) = tokio::sync::mpsc::unbounded_channel();
    let batch = SubmitBatch {
        headers: [&first[1], &second[0]].map(|header| build_checked_header(header, &[])).into(),
        sink: PartialSink(Some(Arc::new(move |response| sender.send(response).is_ok()))),
    };
    let parent = build_batch(vec![build_checked_header(&first[0], &[])]);
    cluster.run_client(async {
        let refusal = cluster.call_leader(get_chain_replica(0, 0), parent.clone()).await;
        assert!(matches!(refusal, Err(AggregatorError::PermissionDenied(_))), "{refusal:?}");
        let submit_parent = async {
            let response = partial_responses.recv().await.unwrap();
            let Ok(AggregatorReply::SubmitBatch(answers)) = response else {
                panic!("{response:?}")
            };
            assert!(matches!(answers[..], [BatchAnswer { header_index: 1, result: Ok(_) }]));
            cluster.call_leader(CHECKER, parent).await.unwrap()[0].result.clone().unwrap();
        };
        let (answers, ()) = tokio::join!(cluster.call_leader(CHECKER, batch), submit_parent);
        // On a loaded machine, the parent can arrive after the child's deadline.
        assert!(matches!(
            answers.unwrap()[..],
            [BatchAnswer {
                header_index: 0,
                result: Ok(_) | Err(AggregatorError::NotNextHeader { .. })
            }]
        ));
    });
}

#[test]
fn a_batched_header_with_claims_is_certified_only_with_checkpoints_of_the_log() {
    let cluster = start_cluster_with_threshold_one();
    let mut headers = build_headers(0, 2);
    headers[1].claim_count = 1;
    let submit_header = |index: usize, checkpoints: &[_]| {
        let batch = build_batch(vec![build_checked_header(&headers[index], checkpoints)]);
        let mut answers = cluster.run_client(cluster.call_leader(CHECKER, batch)).unwrap();
        answers.remove(0).result.map(|reply| reply.value.inclusions[0].checkpoint)
    };
    let stored = submit_header(0, &[]).unwrap();
    let mut missing = stored;
    missing.checkpoint.time_ms += 1;
    assert_eq!(submit_header(1, &[missing, stored]), Err(AggregatorError::UnconfirmedClaims));
    submit_header(1, &[stored]).unwrap();
}
