use buttonwood_protocol::testing::{TOKEN, build_withdrawal, derive_key};
use buttonwood_protocol::{Action, Address, Amount, NetworkId, Operation, TransferId};

use super::*;
use crate::sequencer::job::{OperationDecisions, ReplyReceiver};
use crate::sequencer::{ClaimOrigin, OperationJob};
use crate::state::testing::TestChain;

struct TestIntake {
    intake: Intake,
    now: Instant,
    call_part: CallPart,
    /// A job without a receiver is abandoned.
    receivers: Vec<ReplyReceiver<OperationDecisions>>,
}

impl TestIntake {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            intake: Intake::new(ChainId(0), now),
            now,
            call_part: CallPart::default(),
            receivers: Vec::new(),
        }
    }

    /// Returns how many of `call_count` calls are admitted.
    fn push_calls(&mut self, client: u64, call_count: usize, operation_count: usize) -> usize {
        let action =
            Action::Transfer { recipient: Address([0; 20]), token: TOKEN, amount: Amount(1) };
        let operation = Operation {
            chain: ChainId(0),
            transfer_id: TransferId([0; 16]),
            valid_until_ms: 0,
            action,
            guard: None,
        };
        let operations =
            vec![operation.sign(NetworkId([0; 32]), &derive_key("wallet", 0)); operation_count];
        let push_call = |_: &usize| {
            let (mut job, receiver) =
                OperationJob::new(ClientId(client), operations.clone(), self.now);
            job.decisions.call_part = self.call_part;
            self.receivers.push(receiver);
            match self.intake.push_request(ClientId(client), Job::Operations(job), self.now) {
                Some(PendingReply::Operations(_, Err(error))) => {
                    assert!(
                        error.is_chain_overloaded
                            && error.is_retriable()
                            && error.retry_after_ms > 0
                    );
                    false
                }
                refusal => refusal.is_none(),
            }
        };
        (0..call_count).filter(push_call).count()
    }

    /// For 10 s, client 0 offers 4,000 operations a second, and the later stages take 1,000.
    fn start_overloaded() -> Self {
        let mut test = Self::new();
        for _ in 0..100 {
            test.push_calls(0, 40, 10);
            test.now += Duration::from_millis(100);
            test.intake.take_chunk(100, test.now);
            test.intake.set_blocked(true, test.now);
        }
        test
    }
}

#[test]
fn burst_is_admitted_up_to_the_hard_limit() {
    assert_eq!(TestIntake::new().push_calls(0, 80, 1_024), 64);
}

#[test]
fn standing_queue_of_a_stream_holds_what_the_chain_takes_in_the_backlog_duration() {
    let mut test = TestIntake::start_overloaded();
    test.push_calls(0, 100, 10);
    assert_eq!(test.intake.requests.get_total_cost(), 4_000);
}

#[test]
fn call_of_many_jobs_is_admitted_like_any_other_and_counts_whole() {
    for (later_cost, expected_count) in [(0, 10), (400, 2), (9_000, 1), (u64::MAX, 1)] {
        let mut test = TestIntake::start_overloaded();
        test.push_calls(0, 100, 10);
        for _ in 0..10 {
            test.now += Duration::from_millis(100);
            test.intake.take_chunk(100, test.now);
        }
        test.call_part = CallPart::First { later_cost };
        assert_eq!(test.push_calls(0, 100, 100), expected_count, "later_cost={later_cost}");
    }
}

#[test]
fn later_job_of_a_call_passes_a_full_queue_and_its_clients_backlog() {
    let mut test = TestIntake::start_overloaded();
    test.push_calls(0, 100, 10);
    assert_eq!(test.push_calls(0, 1, 77), 0);
    test.call_part = CallPart::Later;
    assert_eq!(test.push_calls(0, 1, 77), 1);
    assert_eq!(test.intake.take_chunk(1, test.now).1, 77);
}

#[test]
fn standing_queue_of_small_clients_holds_what_the_chain_takes_in_the_queue_duration() {
    let mut test = TestIntake::start_overloaded();
    while !test.intake.is_empty() {
        test.now += Duration::from_millis(100);
        test.intake.take_chunk(100, test.now);
    }
    assert_eq!((1..2_000).map(|client| test.push_calls(client, 1, 1)).sum::<usize>(), 750);
}

#[test]
fn full_queue_admits_a_client_within_an_equal_share() {
    let mut test = TestIntake::start_overloaded();
    test.push_calls(0, 100, 10);
    assert_eq!(test.push_calls(1, 300, 10), 200);
    let small_client_count: usize = (2..2_000).map(|client| test.push_calls(client, 1, 1)).sum();
    assert_eq!(small_client_count, 748);
}

#[test]
fn queue_below_its_limit_admits_one_whole_call_that_exceeds_the_limit() {
    assert_eq!(TestIntake::start_overloaded().push_calls(1, 2, 10_000), 1);
}

#[test]
fn deliveries_go_first_and_leave_requests_a_quarter() {
    let (mut test, mut chain) = (TestIntake::new(), TestChain::new());
    let nodes = &buttonwood_merkle::map::NoSource;
    chain.network.states[1].balances.set_balance(TOKEN, Amount(1), nodes).unwrap();
    let bundle = chain.network.certify_withdrawals(1, vec![build_withdrawal(0, 1)]).remove(0);
    test.push_calls(0, 100, 9);
    for _ in 0..100 {
        let origin = ClaimOrigin::Relayer { report: Box::new(drop) };
        assert!(test.intake.push_delivery(ClaimJob { bundle: bundle.clone(), origin }).is_none());
    }
    let describe_job = |job: &Job| if matches!(job, Job::Claims(_)) { 'D' } else { 'R' };
    let chunk = test.intake.take_chunk(12 * 9, test.now).0;
    assert_eq!(String::from_iter(chunk.iter().map(describe_job)), "DRDDDRDDDRDD");
}
