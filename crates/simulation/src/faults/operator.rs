//! The operator's changes to the running network. A command may be killed at any of its network
//! calls and repeated later, and a host may be replaced in between.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Amount, ChainId, CheckerId, KeyHolder, NodeId, OutflowLimit, Quota, SecretKey, TokenId,
};
use buttonwood_runtime::simulation::Failure;
use rand::RngExt;

use super::FaultInjector;
use crate::configuration::choose;
use crate::{OperatorCommand, Task, get_token};

/// About the round trips of one command.
const MAX_ROUND_TRIPS_BEFORE_KILL: u64 = 16;

#[derive(Default)]
pub(super) struct OperatorState {
    /// The rest of the current change to the registry, whose commands run one after another.
    pub queue: VecDeque<OperatorCommand>,
    running: Option<(OperatorCommand, Task<()>)>,
    /// While it is set, only a rotation leaves the queue.
    pub runs_only_rotations: bool,
    /// Checkers are removed in order of id.
    removed_checker_count: u16,
    /// The key of the latest rotation of the aggregator's key.
    pub aggregator_key: Option<SecretKey>,
}

impl OperatorState {
    pub fn is_running_command(&self) -> bool {
        self.running.as_ref().is_some_and(|(_, task)| !task.is_finished())
    }

    pub fn is_busy(&self) -> bool {
        self.is_running_command() || !self.queue.is_empty()
    }
}

impl FaultInjector<'_> {
    pub(super) fn start_next_command(&mut self) {
        let OperatorState { queue, runs_only_rotations, .. } = &self.operator;
        let may_start = |command: &OperatorCommand| {
            !runs_only_rotations || matches!(command, OperatorCommand::RotateKey { .. })
        };
        if !self.operator.is_running_command()
            && let Some(index) = queue.iter().position(may_start)
            && let Some(command) = self.operator.queue.remove(index)
        {
            self.operator.running = Some((command.clone(), self.start_command(command)));
        }
    }

    fn start_command(&mut self, command: OperatorCommand) -> Task<()> {
        let (machine, task) = self.cluster.start_command(command);
        if self.random.random_bool(0.5) {
            let settings = &self.cluster.network.configuration.simulation;
            let round_trip_ms = settings.network_delay_ms.end() + 2 * settings.tick_ms;
            let delay_ms =
                self.random.random_range(0..=MAX_ROUND_TRIPS_BEFORE_KILL * round_trip_ms);
            let task = task.clone();
            self.schedule_after(delay_ms, move |injector| {
                if !task.is_finished() {
                    injector.record_fault("killed operator command");
                    injector.cluster.simulation.fail_machine(machine, Failure::ProcessCrash);
                    injector
                        .schedule_undo(move |injector| injector.cluster.restart_machine(machine));
                }
            });
        }
        task
    }

    /// Requires that every command that has been drawn succeeds.
    pub(super) fn finish_commands(&mut self) {
        if let Some((command, task)) = self.operator.running.take() {
            self.cluster.wait_until(&format!("completing {command:?}"), |_| task.is_finished());
        }
        while let Some(command) = self.operator.queue.pop_front() {
            self.cluster.run_command(command);
        }
    }

    pub(super) fn draw_chain(&mut self) -> ChainId {
        choose(&mut self.random, &Vec::from_iter(self.cluster.network.list_chains()))
    }

    pub(super) fn pause_chain(&mut self) {
        let chain = self.draw_chain();
        let build_command = move |is_active| OperatorCommand::SetChainActive { chain, is_active };
        let commands = [build_command(false), OperatorCommand::CloseChain(chain)];
        self.operator.queue.push_back(choose(&mut self.random, &commands));
        self.schedule_undo(move |injector| injector.operator.queue.push_back(build_command(true)));
    }

    /// Upgrades each of about three quarters of the chains at a time within `duration`.
    pub(super) fn schedule_upgrades(&mut self, duration: Duration) {
        for chain in self.cluster.network.list_chains() {
            if self.random.random_ratio(3, 4) {
                let delay_ms = self.random.random_range(0..=duration.as_millis() as u64);
                self.schedule_after(delay_ms, move |injector| {
                    injector.record_fault("chain upgrade");
                    injector.operator.queue.push_back(OperatorCommand::UpgradeChain(chain));
                });
            }
        }
    }

    pub(super) fn change_quota(&mut self) {
        let chain = self.draw_chain();
        let configuration = &self.cluster.network.configuration;
        let (original, has_bursts) = (configuration.quota, configuration.has_bursts);
        // The bucket holds the workload's largest withdrawal, which would be refused otherwise.
        let exits_per_second = if has_bursts { 4_000 } else { choose(&mut self.random, &[8, 50]) };
        let build_command = move |quota| OperatorCommand::SetChainQuota { chain, quota };
        self.operator.queue.push_back(build_command(Quota { exits_per_second, burst_seconds: 2 }));
        self.schedule_undo(move |injector| {
            injector.operator.queue.push_back(build_command(original))
        });
    }

    /// The limit is about one withdrawal of the workload, and ends or is raised later.
    pub(super) fn limit_outflow(&mut self) {
        let (chain, token) = (self.draw_chain(), get_token(self.draw_chain()));
        let limit = OutflowLimit {
            capacity: Amount(choose(&mut self.random, &[0, 80, 300])),
            refill_per_second: Amount(choose(&mut self.random, &[0, 7, 100])),
        };
        let raised =
            OutflowLimit { capacity: Amount(u128::MAX), refill_per_second: Amount(1 << 30) };
        let last_limit = choose(&mut self.random, &[None, Some(raised)]);
        let build_command = move |limit| OperatorCommand::SetOutflowLimit { chain, token, limit };
        self.operator
            .queue
            .extend([OperatorCommand::UpgradeChain(chain), build_command(Some(limit))]);
        self.schedule_undo(move |injector| {
            injector.operator.queue.push_back(build_command(last_limit))
        });
    }

    /// Takes the authority from the wallet that mints, and returns it later.
    pub(super) fn replace_token_authority(&mut self) {
        let chain = self.draw_chain();
        let [original, other] = [0, 1].map(|index| {
            let authority = self.cluster.network.wallets[index];
            OperatorCommand::ReplaceTokenAuthority { chain, authority }
        });
        self.operator.queue.extend([OperatorCommand::UpgradeChain(chain), other]);
        self.schedule_undo(move |injector| injector.operator.queue.push_back(original));
    }

    pub(super) fn list_token(&mut self) {
        let token = TokenId { issuer: self.draw_chain(), index: self.allocate_id() as u32 };
        self.operator.queue.push_back(OperatorCommand::ListToken(token));
    }

    /// Adds a checker, may raise the threshold for a while, and removes the oldest checker.
    pub(super) fn change_checkers(&mut self) {
        if self.operator.is_busy() {
            return;
        }
        let (operator, checker_count) = (&mut self.operator, self.cluster.list_checkers().len());
        operator.queue.push_back(OperatorCommand::AddChecker(CheckerId(checker_count as u16)));
        if self.random.random_bool(0.5) {
            let threshold = self.cluster.network.configuration.attestation_threshold;
            operator
                .queue
                .extend([threshold + 1, threshold].map(OperatorCommand::SetAttestationThreshold));
        }
        operator
            .queue
            .push_back(OperatorCommand::RemoveChecker(CheckerId(operator.removed_checker_count)));
        operator.removed_checker_count += 1;
    }

    pub(super) fn rotate_key(&mut self) {
        if self.operator.is_busy() {
            return;
        }
        let (name, holder) = match self.random.random_range(0..4) {
            0 => ("operator", KeyHolder::Operator),
            1 => ("aggregator", KeyHolder::Aggregator),
            2 => ("chain", KeyHolder::Chain(self.draw_chain())),
            _ => ("checker", KeyHolder::Checker(CheckerId(self.operator.removed_checker_count))),
        };
        self.record_fault(&format!("key rotation: {name}"));
        self.start_rotation(holder);
    }

    pub(super) fn start_rotation(&mut self, holder: KeyHolder) {
        if holder == KeyHolder::Operator {
            return self.operator.queue.push_back(OperatorCommand::RotateOperatorKey);
        }
        let key = derive_key("rotated", self.allocate_id() as u32);
        self.cluster.add_signing_key(holder, &key);
        if holder == KeyHolder::Aggregator {
            self.operator.aggregator_key = Some(key.clone());
        }
        self.operator
            .queue
            .push_back(OperatorCommand::RotateKey { holder, key: key.get_public_key() });
    }

    pub(super) fn replace_host(&mut self, node: NodeId) -> Task<()> {
        let publishes_records = self.random.random_bool(0.5);
        self.start_command(OperatorCommand::ReplaceHost { node, publishes_records })
    }
}
