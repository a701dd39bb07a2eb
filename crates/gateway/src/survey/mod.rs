//! Finds the automatic exits that wait for their credit or their return, without relying on a relayer.
//!
//! Each source reports its late pairs. An exit counts only with a valid claim proof, and its age is that of its checkpoint, so a source
//! can invent neither. Whether it is claimed or held is the destination's answer.

mod planner;
mod problem_chains;
mod reports;

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::Call;
use buttonwood_messages::chain::{
    ChainReply, ChainRequest, ClientId, GetIncomingExits, PolicyHold,
};
use buttonwood_messages::health::{
    DeliverySurvey, FindGapStart, GetDeliveryReport, UndeliveredExit,
};
use buttonwood_messages::listing::{FilterUnclaimed, GetPolicyHolds};
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, ClaimMode, Registry, VerifiedClaims,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};

use self::planner::{Finding, Planner, Probe};
use self::problem_chains::ProblemChains;
use self::reports::Reports;
use crate::gateway::Gateway;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A younger exit is on its way.
const MIN_UNDELIVERED_AGE_MS: u64 = 2_500;
/// Covers a failover.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A probe starts no further bundle after this time, and the next survey continues it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// The error is the chain that gave no valid answer.
type ProbeResult<T> = Result<T, ChainId>;

pub(crate) async fn run_surveys(gateway: Arc<Gateway>) {
    let context = gateway.backend.get_hub_context().expect("only a gateway surveys");
    let mut problem_chains = ProblemChains::start(context);
    let (mut reports, mut planner) = (Reports::default(), Planner::default());
    let cache = CheckpointCache::default();
    let mut log_times = Vec::new();
    loop {
        let started_at = Instant::now();
        reports.add_problem_chains(problem_chains.fetch_chains().await);
        let survey = gateway.survey_deliveries(&mut reports, &mut planner, &cache).await;
        log_times.retain(|(_, time)| *time + MIN_LOG_INTERVAL > started_at);
        for problem in survey.list_problems(|_| true) {
            if log_times.iter().all(|(kind, _)| *kind != problem.kind) {
                tracing::warn!(reason = %problem.kind, cause = problem.cause, "transfers are not settling");
                log_times.push((problem.kind, started_at));
            }
        }
        gateway.survey.send_replace(Some(survey));
        sleep_until(started_at + SURVEY_INTERVAL).await;
    }
}

impl Gateway {
    async fn survey_deliveries(
        &self,
        reports: &mut Reports,
        planner: &mut Planner,
        cache: &CheckpointCache,
    ) -> DeliverySurvey {
        let registry = self.backend.get_registry();
        let chain_count = registry.get_chain_count();
        let is_surveyed = |chain| {
            !registry.lacks_replicas(chain)
                && registry.get_chain(chain).is_some_and(|record| record.is_active)
        };
        let chains = reports.select_chains(chain_count, is_surveyed);
        let calls = chains.iter().map(|chain| self.ask_sequencer(*chain, GetDeliveryReport));
        for (report, &chain) in join_all(Vec::from_iter(calls)).await.into_iter().zip(&chains) {
            reports.record_report(chain, report.ok(), is_surveyed);
        }
        let mut survey = reports.build_survey();
        let probes = planner.plan_probes(reports.iterate_late_pairs(), registry.get_version());
        if probes.is_empty() {
            return survey;
        }
        // The time is read first, so that an exit was at least this old when it was found waiting.
        let Ok(status) = self.fetch_network_status().await else {
            let previous = self.survey.borrow().clone().unwrap_or_default();
            return DeliverySurvey { undelivered_exits: previous.undelivered_exits, ..survey };
        };
        let results = join_all(probes.iter().map(|probe| self.run_probe(*probe, cache))).await;
        for (probe, result) in probes.into_iter().zip(results) {
            let (finding, is_failing) = planner.record_probe(probe, result.ok());
            // A single failure may be that of a failover, or of a stale registry.
            survey.unreachable_chains.extend(result.err().filter(|_| is_failing));
            if let Finding { position, certified_at_ms: Some(time_ms) } = finding {
                let Probe { source, destination, .. } = probe;
                let age_ms = status.checkpoint.checkpoint.time_ms.saturating_sub(time_ms);
                let exit = UndeliveredExit { source, destination, position, age_ms };
                survey.undelivered_exits.extend((age_ms >= MIN_UNDELIVERED_AGE_MS).then_some(exit));
            }
        }
        survey.unreachable_chains.sort();
        survey.unreachable_chains.dedup();
        survey.undelivered_exits.sort_by_key(|exit| std::cmp::Reverse(exit.age_ms));
        survey
    }

    /// Examines bundles until one has a waiting exit, because a source may have many epochs of held
    /// exits in each survey. Fails if not even the first was examined.
    async fn run_probe(&self, mut probe: Probe, cache: &CheckpointCache) -> ProbeResult<Finding> {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let mut finding = self.examine_bundle(probe, cache).await?;
        while finding.certified_at_ms.is_none()
            && finding.position > probe.from
            && Instant::now() < deadline
        {
            probe.from = finding.position;
            finding = self.examine_bundle(probe, cache).await.unwrap_or(finding);
        }
        Ok(finding)
    }

    async fn examine_bundle(
        &self,
        Probe { source, destination, from }: Probe,
        cache: &CheckpointCache,
    ) -> ProbeResult<Finding> {
        let from = from.max(self.ask_sequencer(destination, FindGapStart { source, from }).await?);
        let Some(bundle) =
            self.ask_sequencer(source, GetIncomingExits { destination, from }).await?
        else {
            return Ok(Finding { position: from, certified_at_ms: None });
        };
        let Some(bundle) =
            verify_bundle(bundle, (source, destination), &self.backend.get_registry(), cache)
        else {
            // The proof may be valid under a later registry.
            self.backend.fetch_registry().await;
            return Err(source);
        };
        let exits = bundle.iterate_exits().collect();
        let holds = self.ask_sequencer(destination, GetPolicyHolds { exits }).await?;
        let waiting = bundle.exits.iter().zip(holds).filter(|(exit, hold)| match hold {
            None => true,
            Some(PolicyHold::UnacceptedToken(_) | PolicyHold::BelowMinimum(_)) => {
                exit.payment.terms.is_returnable()
            }
            Some(_) => false,
        });
        let positions = waiting.map(|(exit, _)| exit.position).collect();
        let unclaimed = self
            .ask_sequencer(destination, FilterUnclaimed { source, positions, max_count: 1 })
            .await?;
        let time_ms = bundle.inclusion.get_checkpoint().time_ms;
        Ok(match unclaimed.items.first() {
            Some(&position) => Finding { position, certified_at_ms: Some(time_ms) },
            None => {
                let last_examined =
                    unclaimed.next.unwrap_or(bundle.exits.last().ok_or(source)?.position);
                Finding { position: last_examined.next(), certified_at_ms: None }
            }
        })
    }

    async fn ask_sequencer<C: Call<ChainRequest, ChainReply>>(
        &self,
        chain: ChainId,
        call: C,
    ) -> ProbeResult<C::Output> {
        let reply = timeout(CALL_TIMEOUT, self.forward_call(ClientId(0), chain, None, call)).await;
        reply.ok().and_then(Result::ok).ok_or(chain)
    }
}

/// Returns `None` unless `bundle` proves exits that a relayer has to deliver between `pair`.
fn verify_bundle(
    bundle: ClaimBundle,
    pair: (ChainId, ChainId),
    registry: &Registry,
    cache: &CheckpointCache,
) -> Option<VerifiedClaims> {
    let is_deliverable = (bundle.source.chain, bundle.destination) == pair
        && !bundle.inclusion.is_over_quota
        && bundle.exits.iter().all(|exit| exit.payment.claim_mode == ClaimMode::Automatic);
    is_deliverable.then(|| bundle.verify(registry, cache).ok())?
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::aggregator::NetworkStatus;
    use buttonwood_messages::chain::ClientRequest;
    use buttonwood_messages::health::{DeliveryReport, LatePair, NetworkProblemKind};
    use buttonwood_messages::listing::CursorPage;
    use buttonwood_messages::{ApiError, ErrorCode};
    use buttonwood_protocol::testing::{TOKEN, TestNetwork, build_withdrawal};
    use buttonwood_protocol::{Amount, Genesis, NodeId, PaymentTerms, Position};
    use futures::FutureExt;
    use futures::future::{BoxFuture, ready};
    use parking_lot::Mutex;

    use super::*;
    use crate::{Backend, GatewaySettings};

    #[derive(Clone, Copy, PartialEq)]
    enum Fault {
        SourceRead,
        DestinationRead,
        NetworkStatus,
    }

    /// Exit 0 of chain 0 waits for its credit on chain 1.
    struct MockBackend {
        network: TestNetwork,
        bundle: ClaimBundle,
        hold: Option<PolicyHold>,
        fault: Mutex<Option<Fault>>,
    }

    impl MockBackend {
        fn build_reply<T>(&self, fault: Fault, reply: T) -> Result<T, ApiError> {
            let is_failing = *self.fault.lock() == Some(fault);
            if is_failing {
                Err(ApiError::new(ErrorCode::Unavailable, "injected"))
            } else {
                Ok(reply)
            }
        }
    }

    impl Backend for MockBackend {
        fn call_chain(
            &self,
            chain: ChainId,
            _: Option<u8>,
            call: ClientRequest,
        ) -> BoxFuture<'_, Result<ChainReply, ApiError>> {
            let reply = match call.request {
                ChainRequest::GetDeliveryReport(_) => {
                    let pair =
                        LatePair { destination: ChainId(1), start: Position(0), revision: 0 };
                    let late_pairs = Vec::from_iter((chain.0 == 0).then_some(pair));
                    let report = DeliveryReport { late_pairs, ..Default::default() };
                    Ok(ChainReply::GetDeliveryReport(report))
                }
                ChainRequest::GetIncomingExits(_) => {
                    let reply = ChainReply::GetIncomingExits(Some(self.bundle.clone()));
                    self.build_reply(Fault::SourceRead, reply)
                }
                ChainRequest::FindGapStart(_) => Ok(ChainReply::FindGapStart(Position(0))),
                ChainRequest::GetPolicyHolds(_) => {
                    Ok(ChainReply::GetPolicyHolds(vec![self.hold.clone()]))
                }
                ChainRequest::FilterUnclaimed(call) => {
                    let page = CursorPage { items: call.positions, next: None };
                    self.build_reply(Fault::DestinationRead, ChainReply::FilterUnclaimed(page))
                }
                request => panic!("a survey does not send {request:?}"),
            };
            ready(reply).boxed()
        }

        fn load_genesis(&self) -> BoxFuture<'_, Result<Arc<Genesis>, ApiError>> {
            Box::pin(async { Ok(Arc::new(self.network.genesis.clone())) })
        }

        fn get_registry(&self) -> Arc<Registry> {
            Arc::new(self.network.registry.clone())
        }

        fn fetch_registry(&self) -> BoxFuture<'_, Option<Arc<Registry>>> {
            ready(Some(self.get_registry())).boxed()
        }

        fn fetch_network_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
            let mut checkpoint = self.bundle.inclusion.checkpoint;
            checkpoint.checkpoint.time_ms += 60_000;
            let status = NetworkStatus { checkpoint, chains: Vec::new(), problems: Vec::new() };
            ready(self.build_reply(Fault::NetworkStatus, status)).boxed()
        }

        fn list_nodes(&self) -> Vec<NodeId> {
            Vec::new()
        }

        fn get_public_address(&self, _: NodeId) -> Option<String> {
            None
        }
    }

    fn build_gateway() -> (Arc<Gateway>, Arc<MockBackend>) {
        build_holding_gateway(PaymentTerms::Final, None)
    }

    fn build_holding_gateway(
        terms: PaymentTerms,
        hold: Option<PolicyHold>,
    ) -> (Arc<Gateway>, Arc<MockBackend>) {
        let mut network = TestNetwork::new(2, Amount(100), Position(0));
        let mut withdrawal = build_withdrawal(1, 5);
        withdrawal.payment.terms = terms;
        let input = network.build_input(0, Vec::new(), vec![withdrawal]);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let bundle = ClaimBundle::from_epoch(&epoch, &inclusion, &[0]);
        let backend = Arc::new(MockBackend { network, bundle, hold, fault: Mutex::default() });
        (Gateway::new(backend.clone(), GatewaySettings::default()), backend)
    }

    /// Runs one survey under each of `faults`, and returns the last.
    async fn run_faulty_surveys(faults: &[Option<Fault>]) -> DeliverySurvey {
        let (gateway, backend) = build_gateway();
        let (mut reports, mut planner, cache) = Default::default();
        for fault in faults {
            *backend.fault.lock() = *fault;
            let survey = gateway.survey_deliveries(&mut reports, &mut planner, &cache).await;
            gateway.survey.send_replace(Some(survey));
        }
        gateway.survey.send_replace(None).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_call_hides_no_known_undelivered_exit() {
        for fault in [Fault::SourceRead, Fault::DestinationRead, Fault::NetworkStatus] {
            let problems = run_faulty_surveys(&[None, Some(fault)]).await.list_problems(|_| true);
            let kinds = Vec::from_iter(problems.iter().map(|problem| problem.kind));
            assert_eq!(kinds, [NetworkProblemKind::ExitsUndelivered]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_exit_is_undelivered_only_while_it_waits_for_an_automatic_return() {
        for (terms, hold, expected) in [
            (PaymentTerms::Returnable, PolicyHold::BelowMinimum(TOKEN), 1),
            (PaymentTerms::Returnable, PolicyHold::UnacceptedToken(TOKEN), 1),
            (PaymentTerms::Returnable, PolicyHold::BlockedSource(ChainId(0)), 0),
            (PaymentTerms::Returnable, PolicyHold::Returned, 0),
            (PaymentTerms::Final, PolicyHold::BelowMinimum(TOKEN), 0),
        ] {
            let (gateway, _) = build_holding_gateway(terms, Some(hold.clone()));
            let (mut reports, mut planner, cache) = Default::default();
            let survey = gateway.survey_deliveries(&mut reports, &mut planner, &cache).await;
            assert_eq!(survey.undelivered_exits.len(), expected, "{terms:?} with {hold:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_chain_that_fails_two_probes_in_a_row_is_unreachable() {
        for (fault, chain) in [(Fault::SourceRead, 0), (Fault::DestinationRead, 1)] {
            let survey = run_faulty_surveys(&[Some(fault); 2]).await;
            assert_eq!(survey.unreachable_chains, [ChainId(chain)]);
            let survey = run_faulty_surveys(&[Some(fault), None, Some(fault)]).await;
            assert_eq!(survey.unreachable_chains, []);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unfinished_first_survey_is_a_problem() {
        let (gateway, _) = build_gateway();
        let problem = gateway.wait_for_first_survey().await.unwrap_err();
        assert_eq!(problem.kind, NetworkProblemKind::SurveyPending);
        gateway.survey.send_replace(Some(DeliverySurvey::default()));
        assert_eq!(gateway.wait_for_first_survey().await, Ok(()));
    }

    #[test]
    fn source_cannot_invent_an_undelivered_exit_or_its_age() {
        let mut network = TestNetwork::new(3, Amount(100), Position(0));
        let mut withdrawals = vec![build_withdrawal(1, 5); 2];
        withdrawals[1].payment.claim_mode = ClaimMode::Manual;
        let input = network.build_input(0, Vec::new(), withdrawals);
        let (epoch, _) = network.execute_epoch(0, input).unwrap();
        let inclusion = network.certify_headers(&[&epoch.header]).remove(0);
        let is_accepted = |index, destination, alter: fn(&mut ClaimBundle)| {
            let mut bundle = ClaimBundle::from_epoch(&epoch, &inclusion, &[index]);
            alter(&mut bundle);
            let pair = (ChainId(0), ChainId(destination));
            verify_bundle(bundle, pair, &network.registry, &CheckpointCache::default()).is_some()
        };
        assert!(is_accepted(0, 1, |_| {}));
        assert!(!is_accepted(1, 1, |_| {}), "a manual exit");
        assert!(!is_accepted(0, 2, |_| {}), "another destination's exit");
        assert!(!is_accepted(0, 2, |bundle| bundle.destination = ChainId(2)));
        assert!(!is_accepted(0, 1, |bundle| bundle.inclusion.checkpoint.checkpoint.time_ms ^= 1));
    }
}
