//! Each test alters a correct history, and expects the check of that promise to fail.

use buttonwood_client::{ErrorCode, Stage};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimMode, Exit, Height, Payment, PaymentTerms, Position, TokenId,
    TransferId,
};

use super::*;
use crate::history::*;
use crate::trace::{Account, Allocation, NEVER_MS, Transfer};

const SOURCE: ChainId = ChainId(0);
const DESTINATION: ChainId = ChainId(1);
const TOKEN: TokenId = TokenId { issuer: SOURCE, index: 0 };
const SECOND_US: u64 = 1_000_000;
/// Each chain certifies height `h` at `h * EPOCH_US`.
const EPOCH_US: u64 = 4 * SECOND_US;
const LAST_HEIGHT: u64 = 10;
const END_US: u64 = (LAST_HEIGHT + 1) * EPOCH_US;

/// The rows, from account 0, which starts with 100, to account 1. The first two execute at height
/// 1, and the first is credited at height 2.
const SETTLED_ROW: u32 = 0;
const UNCLAIMED_ROW: u32 = 1;
const OVERDRAWN_ROW: u32 = 2;

fn build_header(chain: ChainId, height: u64) -> HeaderId {
    HeaderId { chain, height: Height(height), hash_prefix: 100 * u64::from(chain.0) + height }
}

fn build_exit(transfer: u32, position: u64) -> ObservedExit {
    ObservedExit::Matched {
        transfer,
        position: Position(position),
        range_start: Position(position),
    }
}

fn build_receipt(chain: ChainId, height: u64, transfer: u32, position: u64) -> Receipt {
    Receipt { header: build_header(chain, height), exit: build_exit(transfer, position) }
}

fn build_unmatched_exit(amount: u128) -> ObservedExit {
    let payment = Payment {
        sender: Address([1; 20]),
        recipient: Address([2; 20]),
        token: TOKEN,
        amount: Amount(amount),
        transfer_id: TransferId([3; 16]),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: PaymentTerms::Final,
    };
    let (position, range_start) = (Position(7), Position(2));
    let exit = Exit { source: SOURCE, position, range_start, destination: DESTINATION, payment };
    ObservedExit::Unmatched { exit: Box::new(exit), recipient: Some(1) }
}

fn build_transfer(amount: u128, claim_delay_ms: Option<u32>) -> Transfer {
    let (source, destination) = (SOURCE, DESTINATION);
    Transfer {
        time_ms: 0,
        source,
        sender: 0,
        destination,
        recipient: 1,
        token: 0,
        amount,
        claim_delay_ms,
    }
}

struct History(Vec<Event>);

impl History {
    fn new() -> Self {
        let setup = Setup {
            chain_count: 2,
            row_count: 3,
            accounts: [SOURCE, DESTINATION].map(|chain| Account { chain, wallet: 5 }).into(),
            allocations: vec![Allocation { account: 0, token: 0, amount: 100 }],
            ..Setup::default()
        };
        let rows = [(10, None), (20, Some(NEVER_MS)), (71, None)];
        let mut history = Self(vec![
            Event::Setup(Box::new(setup)),
            Event::Transfers(
                rows.map(|(amount, delay_ms)| build_transfer(amount, delay_ms)).into(),
            ),
            Event::LoadStarted { time_us: 0 },
            Event::LoadEnded { time_us: END_US },
        ]);
        for chain in [SOURCE, DESTINATION] {
            for height in 1..=LAST_HEIGHT {
                let exit_count = if chain == SOURCE { 2 } else { 0 };
                let credits = Vec::from_iter(
                    (chain == DESTINATION && height == 2).then(|| build_exit(SETTLED_ROW, 0)),
                );
                let epoch = Epoch {
                    header: build_header(chain, height),
                    previous_hash_prefix: build_header(chain, height - 1).hash_prefix,
                    first_position: Position(if height == 1 { 0 } else { exit_count.into() }),
                    exit_count: if height == 1 { exit_count } else { 0 },
                    claim_count: credits.len() as u32,
                    witness_bytes: 0,
                };
                history.0.push(Event::Epoch { received_us: height * EPOCH_US, epoch, credits });
            }
            history.0.push(Event::Audit { chain, error: None });
        }
        history.add_error(0, SOURCE, Request::Withdraw(SETTLED_ROW), ErrorCode::Overloaded);
        history.add_withdrawal(SETTLED_ROW, 1, 0);
        history.add_withdrawal(UNCLAIMED_ROW, 1, 1);
        history.add_error(
            5,
            SOURCE,
            Request::Withdraw(OVERDRAWN_ROW),
            ErrorCode::InsufficientBalance,
        );
        history.add_balance(SOURCE, LAST_HEIGHT, 70, true);
        history.add_balance(DESTINATION, LAST_HEIGHT, 10, true);
        history
    }

    /// The reply arrives one second after `sent_s`.
    fn add_call(
        &mut self,
        sent_s: u64,
        chain: ChainId,
        request: Request,
        result: Result<Reply, Failure>,
    ) {
        let (sent_us, received_us) = (sent_s * SECOND_US, (sent_s + 1) * SECOND_US);
        let route = Route::Replica(1);
        self.0.push(Event::Call(Call { sent_us, received_us, route, chain, request, result }));
    }

    fn add_error(&mut self, sent_s: u64, chain: ChainId, request: Request, code: ErrorCode) {
        self.add_call(sent_s, chain, request, Err(Failure::Error(code)));
    }

    fn add_withdrawal(&mut self, transfer: u32, height: u64, position: u64) {
        let reply = Reply::Withdrawn(build_receipt(SOURCE, height, transfer, position));
        self.add_call(4 * height, SOURCE, Request::Withdraw(transfer), Ok(reply));
    }

    fn add_claim(&mut self, receipt: Receipt) {
        let request = Request::Claim { exits: vec![receipt.exit.clone()], is_valid: true };
        self.add_call(20, DESTINATION, request, Ok(Reply::Claimed(vec![Ok(receipt)])));
    }

    fn add_status(&mut self, sent_s: u64, transfer: u32, stage: Stage) {
        let reply = Reply::Status { stage, exit: None, credit: None };
        self.add_call(sent_s, SOURCE, Request::GetStatus(transfer), Ok(reply));
    }

    /// A later final read replaces an earlier one in the token's total.
    fn add_balance(&mut self, chain: ChainId, height: u64, amount: u128, is_final: bool) {
        let request = Request::GetBalances { accounts: vec![chain.0], is_final };
        let reply = Reply::Balances {
            height: Height(height),
            balances: vec![vec![(TOKEN, Amount(amount))]],
        };
        self.add_call(4 * height, chain, request, Ok(reply));
    }

    fn add_fault(&mut self, impact: FaultImpact, started_s: u64, ended_s: u64) {
        let (started_us, ended_us) = (started_s * SECOND_US, ended_s * SECOND_US);
        self.0.push(Event::Fault(FaultRecord {
            started_us,
            ended_us,
            impact,
            ..FaultRecord::default()
        }));
    }

    fn remove_calls(&mut self, is_removed: impl Fn(&Call) -> bool) {
        self.0.retain(|event| !matches!(event, Event::Call(call) if is_removed(call)));
    }

    fn set_final_balance(&mut self, chain: ChainId, amount: u128) {
        self.remove_calls(|call| {
            call.chain == chain && matches!(call.request, Request::GetBalances { .. })
        });
        self.add_balance(chain, LAST_HEIGHT, amount, true);
    }

    fn get_setup(&mut self) -> &mut Setup {
        let Event::Setup(setup) = &mut self.0[0] else { panic!("the first event is the setup") };
        setup
    }

    fn get_epoch(
        &mut self,
        chain: ChainId,
        height: u64,
    ) -> (&mut u64, &mut Epoch, &mut Vec<ObservedExit>) {
        let epochs = self.0.iter_mut().filter_map(|event| match event {
            Event::Epoch { received_us, epoch, credits } => Some((received_us, epoch, credits)),
            _ => None,
        });
        epochs.filter(|item| item.1.header.chain == chain).nth(height as usize - 1).unwrap()
    }

    /// The chain certifies nothing between height 2, at 8 s, and `height`.
    fn stall_chain(&mut self, chain: ChainId, height: u64) {
        (3..height).for_each(|earlier| *self.get_epoch(chain, earlier).0 = height * EPOCH_US);
    }

    fn write_file(&self) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        self.write_shard(&directory, 0);
        directory
    }

    fn write_shard(&self, directory: &tempfile::TempDir, shard_index: u32) {
        let recorder = Recorder::create(
            &directory.path().join(get_history_file_name(shard_index)),
            std::time::Instant::now(),
        )
        .unwrap();
        self.0.iter().for_each(|event| recorder.record_event(event));
        recorder.finish().unwrap();
    }
}

/// Expects violations of exactly the `expected` checks.
#[track_caller]
fn assert_violations(expected: &[Check], alter_history: impl FnOnce(&mut History)) -> Verdict {
    let mut history = History::new();
    alter_history(&mut history);
    let verdict = check_history(history.write_file().path()).unwrap();
    let found = Vec::from_iter(verdict.violations.by_check.keys().copied());
    assert_eq!(found, expected, "{:#?}", verdict.violations.list_descriptions());
    assert_eq!(verdict.get_conclusion() != Conclusion::Failed, expected.is_empty());
    verdict
}

mod coverage;
mod finality;
mod liveness;
mod machines;
mod returns;
mod safety;
mod small_clients;

#[test]
fn a_correct_history_passes_and_gives_each_rows_outcome() {
    let facts = assert_violations(&[], |_| {}).facts;
    let outcomes = facts.iterate_rows().map(|(_, row, progress)| facts.get_outcome(row, progress));
    let expected =
        [Outcome::Settled { latency_us: 2 * EPOCH_US }, Outcome::Unclaimed, Outcome::Rejected];
    assert_eq!(Vec::from_iter(outcomes), expected);
}

#[test]
fn a_truncated_or_inconsistent_file_is_an_error() {
    let get_error = |directory: &tempfile::TempDir| {
        format!("{:#}", check_history(directory.path()).err().unwrap())
    };
    let directory = History::new().write_file();
    let path = directory.path().join(get_history_file_name(0));
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
    assert!(get_error(&directory).contains("truncated or corrupt"));

    let mut history = History::new();
    history.add_withdrawal(9, 1, 0);
    assert!(get_error(&history.write_file()).contains("transfer 9 is not defined"));
}
