//! A shell for tests. It runs a core on a real state machine, one command of a transcript at a time.
//!
//! | Command | Event |
//! |---|---|
//! | `pay ID AMOUNT [COUNT]` | A call with `COUNT` withdrawals, with transfer ids from `ID` |
//! | `create ID AMOUNT`, `mint ID AMOUNT` | A call that issues a token whose cap is 100 |
//! | `claim EXIT`, `deliver EXIT` | A client's or a relayer's claim of that exit of chain 1 |
//! | `at MS` | The clock advances, and the timer expires if it is due |
//! | `sleep MS` | The clock advances to that time, and no timer expires |
//! | `verify CHUNK`, `execute` | That computation ends |
//! | `close` | The timer expires, and the computations that it starts end |
//! | `apply`, `commit` | The oldest proposal is applied; and then the core is told |
//! | `certify [QUOTA]` | The oldest uncertified epoch gets its certificate |

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::testing::{TOKEN, build_withdrawal, derive_key};
use buttonwood_protocol::{
    self as protocol, Address, Amount, Certificate, ChainId, ClaimBundle, ClaimMode, EpochHeader,
    Operation, Output, OutputTerms, TokenOperation, TransferId,
};
use buttonwood_replication::StateMachine;
use buttonwood_runtime::{HostLoad, LocalTime};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::ChainSettings;
use crate::certification::Certification;
use crate::sequencer::confirmed_time::ConfirmedTime;
use crate::sequencer::core::{Action, ChunkNumber, Core, Event};
use crate::sequencer::execution::{AppliedView, ExecutionTask, Executor, Rules};
use crate::sequencer::job::{ClaimJob, ClaimOrigin, Job, OperationJob};
use crate::sequencer::verifier::Verifier;
use crate::state::testing::TestChain;
use crate::state::{PreparedEpochs, RunId, SequencerRun, tables};

/// What the wallet that signs every operation starts with.
pub const BALANCE: u128 = 1 << 40;
const QUOTA: u64 = 100_000;

pub struct Driver {
    pub chain: TestChain,
    /// A replica that applies the same log, but has no prepared epochs.
    pub follower: TestChain,
    pub host_load: HostLoad,
    settings: ChainSettings,
    run: Run,
    /// The proposals that are not applied yet, of this run and of earlier ones.
    pub log: VecDeque<Bytes>,
    /// By height, from the genesis.
    pub headers: Vec<EpochHeader>,
    certificates: Vec<Arc<Certificate>>,
    exits: Vec<ClaimBundle>,
    calls: Vec<(String, BoxFuture<'static, Result<String, oneshot::error::RecvError>>)>,
    started_at: Instant,
    now: Instant,
}

/// What ends with a sequencer.
struct Run {
    identity: SequencerRun,
    core: Core,
    timer: Option<Instant>,
    chunks: BTreeMap<ChunkNumber, Vec<Job>>,
    task: Option<ExecutionTask>,
    prepared_epochs: Arc<PreparedEpochs>,
    /// The epochs that are applied, but that the core takes for uncommitted.
    unreported_count: usize,
}

fn get_wallet() -> Address {
    derive_key("wallet", 0).get_public_key().into()
}

fn build_quota(available_exits: u64) -> QuotaLevel {
    QuotaLevel { available_exits, time_ms: 0, registry_version: Default::default() }
}

impl Run {
    fn start(
        id: u64,
        chain: &mut TestChain,
        settings: &ChainSettings,
        (headers, certificates): (&[EpochHeader], &[Arc<Certificate>]),
        now: Instant,
    ) -> Self {
        let machine = &mut chain.machine;
        let stored_height = machine.get_header().stored_height;
        let (stored_header, unstored) =
            (headers[stored_height.0 as usize].clone(), machine.get_unstored_epochs());
        let mut certification =
            Certification::new(stored_header, unstored.clone(), build_quota(QUOTA));
        let inclusions =
            certificates[stored_height.0 as usize..].iter().map(|it| it.inclusion.clone());
        certification.add_inclusions(stored_height.next(), inclusions.collect()).unwrap();
        let (header, machine) = (machine.get_header().clone(), &mut chain.machine);
        let executor = Executor::new(&header, machine, &chain.store, settings.max_epoch_bytes);
        let identity = SequencerRun { id: RunId(id), base_hash: machine.get_header_hash() };
        Self {
            identity,
            core: Core::new(settings, identity, &certification, executor, now),
            timer: Some(now),
            chunks: BTreeMap::new(),
            task: None,
            prepared_epochs: machine.open_prepared_epochs(),
            unreported_count: 0,
        }
    }
}

impl Driver {
    /// Returns a core whose first epoch is certified at time 0. Chain 1 has an exit to the wallet for
    /// each of `exit_amounts`, which no checker has compared with its balance.
    pub fn start(settings: ChainSettings, exit_amounts: &[u128]) -> Self {
        let (mut chain, now) = (TestChain::new(), Instant::now());
        let mut exits = Vec::new();
        for &amount in exit_amounts {
            let mut withdrawal = build_withdrawal(0, amount);
            withdrawal.payment.recipient = get_wallet();
            let nodes = &buttonwood_merkle::map::NoSource;
            chain.network.states[1].balances.set_balance(TOKEN, Amount(amount), nodes).unwrap();
            exits.extend(chain.network.certify_withdrawals(1, vec![withdrawal]));
        }
        let headers = vec![chain.machine.get_header().clone()];
        let run = Run::start(0, &mut chain, &settings, (&headers, &[]), now);
        let (follower, (log, certificates, calls)) = (TestChain::new(), Default::default());
        let mut driver = Self {
            host_load: HostLoad::default(),
            chain,
            follower,
            settings,
            run,
            log,
            headers,
            certificates,
            exits,
            calls,
            started_at: now,
            now,
        };
        for command in ["close", "commit", "certify"] {
            driver.run_command(command);
        }
        driver
    }

    /// Each line is `COMMAND -> ACTION; ACTION`, and lists every action, with timers only if
    /// `shows_timers`.
    #[track_caller]
    pub fn check_transcript(&mut self, shows_timers: bool, transcript: &str) {
        for line in transcript.lines().map(str::trim).filter(|line| !line.is_empty()) {
            let (command, expected) = line.split_once("->").unwrap_or((line, ""));
            let mut actions = self.run_command(command.trim());
            actions.retain(|action| shows_timers || !action.starts_with("timer"));
            assert_eq!(
                actions.join("; "),
                expected.trim(),
                "at {:?}: {line}",
                self.now - self.started_at
            );
        }
    }

    pub fn get_balance(&self) -> u128 {
        tables::BALANCES.get(&self.chain.store, &(get_wallet(), TOKEN)).unwrap_or_default().0
    }

    /// Replaces the core by one that starts from the applied state. The log stays.
    pub fn fail_over(&mut self) {
        let (id, history) =
            (self.run.identity.id.0 + 1, (&self.headers[..], &self.certificates[..]));
        self.run = Run::start(id, &mut self.chain, &self.settings, history, self.now);
        for (name, reply) in self.calls.drain(..) {
            assert!(reply.now_or_never().unwrap().is_err(), "{name} was answered by a failover");
        }
    }

    /// Returns whether the oldest proposal took effect.
    pub fn apply_proposal(&mut self) -> bool {
        let command = self.log.pop_front().unwrap();
        let [header, follower_header] = [&mut self.chain, &mut self.follower].map(|chain| {
            chain.machine.apply(&mut chain.store, &command).map(|epoch| epoch.get_header().clone())
        });
        assert_eq!(header, follower_header);
        self.headers.extend(header);
        follower_header.is_some()
    }

    pub fn get_time_ms(&self) -> u128 {
        (self.now - self.started_at).as_millis()
    }

    pub fn get_idle_end_ms(&self) -> Option<u128> {
        self.run.core.get_idle_end().map(|end| (end - self.started_at).as_millis())
    }

    pub fn is_run_current(&self) -> bool {
        self.chain.machine.is_tip_of_run(self.run.identity)
    }

    pub fn count_uncertified(&self) -> usize {
        self.headers.len() - 1 - self.certificates.len()
    }

    pub fn run_command(&mut self, command: &str) -> Vec<String> {
        let (verb, arguments) = command.split_once(' ').unwrap_or((command, ""));
        let numbers =
            Vec::from_iter(arguments.split_whitespace().map(|it| it.parse::<u128>().unwrap()));
        let event = match (verb, &numbers[..]) {
            ("pay" | "create" | "mint", &[id, amount, ref count @ ..]) => {
                self.build_operations(verb, id..id + count.first().unwrap_or(&1), Amount(amount))
            }
            ("claim" | "deliver", &[index]) => self.build_claim(command, index as usize),
            ("at", &[time_ms]) => {
                self.now = self.started_at + Duration::from_millis(time_ms as u64);
                if self.run.timer.take_if(|time| *time <= self.now).is_none() {
                    return Vec::new();
                }
                Event::TimerExpired
            }
            ("sleep", &[time_ms]) => {
                self.now = self.started_at + Duration::from_millis(time_ms as u64);
                return Vec::new();
            }
            ("verify", &[number]) => self.verify_chunk(ChunkNumber(number as u64)),
            ("execute", []) => self.execute_task(),
            ("close", []) => {
                self.now = self.now.max(self.run.timer.take().unwrap());
                self.handle_event(Event::TimerExpired);
                while let Some((&number, _)) = self.run.chunks.first_key_value() {
                    self.run_command(&format!("verify {}", number.0));
                }
                self.execute_task()
            }
            ("apply", []) => {
                assert!(self.apply_proposal());
                self.run.unreported_count += 1;
                return Vec::new();
            }
            ("commit", []) => {
                assert!(self.run.unreported_count > 0 || self.apply_proposal());
                self.run.unreported_count = self.run.unreported_count.saturating_sub(1);
                Event::Committed
            }
            ("certify", quota) => {
                let header = self.headers[self.certificates.len() + 1].clone();
                let inclusion = self.chain.network.certify_headers(&[&header]).remove(0);
                let certificate = Arc::new(Certificate { header, inclusion });
                self.certificates.push(certificate.clone());
                Event::Certified(
                    vec![certificate],
                    build_quota(quota.first().map_or(QUOTA, |it| *it as u64)),
                )
            }
            _ => panic!("unknown command {command:?}"),
        };
        self.handle_event(event)
    }

    fn handle_event(&mut self, event: Event) -> Vec<String> {
        let actions = self.run.core.step(event, self.host_load, self.now);
        actions.into_iter().map(|action| self.perform_action(action)).collect()
    }

    fn perform_action(&mut self, action: Action) -> String {
        match action {
            Action::SetTimer(time) => {
                self.run.timer = Some(time);
                format!("timer {}", (time - self.started_at).as_millis())
            }
            Action::Verify(number, jobs) => {
                self.run.chunks.insert(number, jobs);
                format!("verify {}", number.0)
            }
            Action::Execute(task) => {
                format!("execute {} jobs", self.run.task.insert(task).get_jobs().len())
            }
            Action::Propose(proposal) => {
                let content = &proposal.draft.content;
                let item_count = content.operations.len() + content.bundles.len();
                let text = format!(
                    "propose {} with {item_count} items, storing {}",
                    content.height, proposal.stored_height
                );
                self.log.push_back(self.run.prepared_epochs.add_epoch(proposal.prepare_epoch()));
                text
            }
            Action::Reply(reply) => {
                reply.send();
                let mut calls = self.calls.iter_mut().enumerate();
                let (index, result) = calls
                    .find_map(|(index, call)| Some((index, (&mut call.1).now_or_never()?)))
                    .unwrap();
                format!("{}: {}", self.calls.remove(index).0, result.unwrap())
            }
        }
    }

    /// The reply shows the last operation's `HEIGHT.INDEX` or error.
    fn build_operations(
        &mut self,
        verb: &str,
        ids: std::ops::Range<u128>,
        amount: Amount,
    ) -> Event {
        let (recipient, index) = (get_wallet(), 9);
        let (destination, claim_mode) = (ChainId(1), ClaimMode::Automatic);
        let action = match verb {
            "create" => protocol::Action::Issue {
                recipient,
                operation: TokenOperation::Create { index, amount, cap: Amount(100) },
            },
            "mint" => protocol::Action::Issue {
                recipient,
                operation: TokenOperation::Mint { index, amount },
            },
            _ => protocol::Action::Withdraw {
                outputs: vec![Output {
                    destination,
                    recipient,
                    token: TOKEN,
                    amount,
                    claim_mode,
                    reference: None,
                    terms: OutputTerms::Final,
                }],
            },
        };
        let (name, key) = (format!("{verb} {}", ids.start), derive_key("wallet", 0));
        let operations = ids.map(|id| {
            let (transfer_id, action) = (TransferId(id.to_be_bytes()), action.clone());
            Operation {
                chain: ChainId(0),
                transfer_id,
                valid_until_ms: u64::MAX,
                action,
                guard: None,
            }
            .sign(self.chain.network.registry.get_network(), &key)
        });
        let (job, reply) = OperationJob::new(ClientId(1), operations.collect(), self.now);
        let reply = reply.map(|reply| {
            let last = reply?.and_then(|mut decisions| decisions.results.pop().unwrap());
            Ok(last.map_or_else(
                |error| error.code.to_string(),
                |(at, _)| format!("{}.{}", at.height, at.index),
            ))
        });
        self.calls.push((name, reply.boxed()));
        Event::Requested(ClientId(1), Job::Operations(job))
    }

    fn build_claim(&mut self, command: &str, index: usize) -> Event {
        let bundle = self.exits[index].clone();
        if command.starts_with("deliver") {
            let (sender, outcome) = oneshot::channel();
            self.calls.push((command.to_owned(), outcome.boxed()));
            let report = Box::new(move |outcome| drop(sender.send(format!("{outcome:?}"))));
            return Event::Delivered(ClaimJob { bundle, origin: ClaimOrigin::Relayer { report } });
        }
        let (sender, reply) = oneshot::channel();
        let job = Job::Claims(ClaimJob { bundle, origin: ClaimOrigin::Client(sender) });
        let reply = reply.map(|reply| {
            let count = reply?.and_then(|mut it| it.results.remove(0).map(|()| it.credited_count));
            Ok(count
                .map_or_else(|error| error.code.to_string(), |count| format!("credited {count}")))
        });
        self.calls.push((command.to_owned(), reply.boxed()));
        Event::Requested(ClientId(1), job)
    }

    fn verify_chunk(&mut self, number: ChunkNumber) -> Event {
        let (checkpoint_cache, retirement_cache, wallet_verifier) = &Default::default();
        let verifier = Verifier {
            id_runs: self.chain.store.get_view().get_id_runs(),
            chain: ChainId(0),
            registry: &self.chain.network.registry,
            checkpoint_cache,
            retirement_cache,
            wallet_verifier,
        };
        Event::Verified(
            number,
            verifier.verify_chunk(self.run.chunks.remove(&number).unwrap(), [7; 32]),
        )
    }

    fn execute_task(&mut self) -> Event {
        assert!(self.is_run_current());
        let (task, TestChain { machine, store, network, .. }) =
            (self.run.task.take().unwrap(), &mut self.chain);
        let now = LocalTime { instant: self.now, unix_time_ms: 0 };
        let time = ConfirmedTime {
            time_ms: network.genesis.time_ms,
            max_time_ms: network.genesis.time_ms,
            registry_version: network.registry.get_version(),
            requested_at: now,
            received_at: now,
        };
        let rules = Rules {
            registry: Arc::new(network.registry.clone()),
            policy: Arc::default(),
            time: time.get_admission_time(now),
        };
        let view = AppliedView::capture(machine, store, task.get_jobs());
        Event::Executed(task.run(&view, &rules))
    }
}
