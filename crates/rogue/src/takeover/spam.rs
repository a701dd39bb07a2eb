//! Spam exits as a function of their position, and the little that is kept of an epoch of them.

use std::ops::Range;
use std::sync::Arc;

use buttonwood_merkle::log::{GroupedLog, MerkleLog, compute_root};
use buttonwood_protocol::{
    Address, Amount, Certificate, ChainId, ClaimBundle, ClaimMode, EpochHeader, ExecutedEpoch,
    Exit, Hash, Payment, PaymentTerms, Position, TransferId, Withdrawal, hash_exits,
};
use rayon::prelude::*;

use super::SpamPlan;

/// An epoch keeps its exit log's nodes of this level, and a proof hashes one group of exits again.
const GROUP_LEVEL: usize = 9;

/// Returns the log of the roots of the groups of `exits`, hashed on the current thread pool. A
/// group's size is a power of two, so its root equals that of the log of `exits`.
pub(super) fn build_group_log(exits: &[Exit]) -> MerkleLog {
    let hash_group = |group: &[Exit]| compute_root(&hash_exits(group));
    MerkleLog::new(exits.par_chunks(1 << GROUP_LEVEL).map(hash_group).collect())
}

impl SpamPlan {
    fn build_payment(&self, recipient: Address, position: Position) -> Payment {
        // The high bits keep the id apart from those of a trace's rows.
        let transfer_id = TransferId((u128::MAX << 64 | u128::from(position.0)).to_be_bytes());
        let (sender, token, claim_mode) = (self.sender, self.token, ClaimMode::Automatic);
        Payment {
            sender,
            recipient,
            token,
            amount: Amount(1),
            transfer_id,
            claim_mode,
            reference: None,
            terms: PaymentTerms::Final,
        }
    }

    /// Builds the plan's exits with the given `indexes`, from `first_position` on. Index `i` counts
    /// toward recipient `i` modulo their number.
    pub(super) fn build_withdrawals(
        &self,
        indexes: Range<u64>,
        first_position: Position,
    ) -> Vec<Withdrawal> {
        let recipient_count = self.recipients.len() as u64;
        let mut withdrawals = Vec::with_capacity((indexes.end - indexes.start) as usize);
        let mut position = first_position.0;
        for (offset, &(destination, recipient)) in (0..).zip(&self.recipients) {
            let count_below = |end: u64| end.saturating_sub(offset).div_ceil(recipient_count);
            let end = position + count_below(indexes.end) - count_below(indexes.start);
            withdrawals.extend((position..end).map(|position| Withdrawal {
                destination,
                payment: self.build_payment(recipient, Position(position)),
            }));
            position = end;
        }
        withdrawals
    }
}

/// An epoch's exits to one destination.
struct Run {
    destination: ChainId,
    recipient: Address,
    /// Of the first exit.
    range_start: Position,
    positions: Range<u64>,
}

/// An epoch that holds nothing but spam.
pub(super) struct SpamEpoch {
    plan: Arc<SpamPlan>,
    runs: Vec<Run>,
    group_roots: Vec<Hash>,
    pub witness_bytes: u32,
}

impl SpamEpoch {
    /// The `exit_log` of `epoch` is that of [`build_group_log`].
    pub fn new(plan: Arc<SpamPlan>, epoch: &ExecutedEpoch, witness_bytes: u32) -> Self {
        let (mut runs, mut remaining) = (Vec::new(), &epoch.exits[..]);
        while let Some(&Exit { destination, position, range_start, payment, .. }) =
            remaining.first()
        {
            let count = remaining.partition_point(|exit| exit.destination == destination);
            let positions = position.0..position.0 + count as u64;
            runs.push(Run { destination, recipient: payment.recipient, range_start, positions });
            remaining = &remaining[count..];
        }
        let group_roots = epoch.exit_log.get_leaves().to_vec();
        Self { plan, runs, group_roots, witness_bytes }
    }

    /// Lists each destination with the position of the last exit to it.
    pub fn list_deliveries(&self) -> impl Iterator<Item = (ChainId, Position)> {
        self.runs.iter().map(|run| (run.destination, Position(run.positions.end - 1)))
    }

    pub fn find_positions(&self, destination: ChainId) -> Option<Range<u64>> {
        let index = self.runs.binary_search_by_key(&destination, |run| run.destination).ok()?;
        Some(self.runs[index].positions.clone())
    }

    fn get_run(&self, position: u64) -> &Run {
        &self.runs[self.runs.partition_point(|run| run.positions.end <= position)]
    }

    fn build_exit(&self, source: ChainId, position: u64) -> Exit {
        let (run, position) = (self.get_run(position), Position(position));
        let range_start =
            if position.0 == run.positions.start { run.range_start } else { position };
        let payment = self.plan.build_payment(run.recipient, position);
        Exit { source, position, range_start, destination: run.destination, payment }
    }

    pub fn rebuild_exits(&self, header: &EpochHeader) -> Vec<Exit> {
        let positions = header.first_position.0..header.get_next_position().0;
        positions.map(|position| self.build_exit(header.chain, position)).collect()
    }

    /// Bundles up to `max_count` exits from `position`, which is in this epoch, to its destination.
    pub fn build_claim_bundle(
        &self,
        position: Position,
        max_count: u64,
        certificate: &Certificate,
    ) -> ClaimBundle {
        let header = &certificate.header;
        let (first, size) = (header.first_position.0, u64::from(header.exit_count));
        let build_exit = |index: u64| self.build_exit(header.chain, first + index);
        let run = self.get_run(position.0);
        let end = run.positions.end.min(position.0 + max_count);
        let indexes = Vec::from_iter(position.0 - first..end - first);
        let log = GroupedLog { size, level: GROUP_LEVEL, group_roots: &self.group_roots };
        let hash_group = |group: Range<u64>| hash_exits(&Vec::from_iter(group.map(build_exit)));
        ClaimBundle {
            destination: run.destination,
            source: header.compute_summary(),
            inclusion: certificate.inclusion.clone(),
            exits: indexes.iter().map(|index| (&build_exit(*index)).into()).collect(),
            exit_proof: log.prove(&indexes, hash_group).expect("the indexes are those of exits"),
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TOKEN, TestNetwork};

    use super::*;

    #[test]
    fn regenerated_exits_and_proofs_equal_the_executed_ones_across_position_2_to_the_32() {
        let first_position = Position((1 << 32) - 2_000);
        let mut network = TestNetwork::new(4, Amount(1 << 20), first_position);
        let plan = Arc::new(SpamPlan {
            sender: Address([1; 20]),
            token: TOKEN,
            recipients: (1..4).map(|chain| (ChainId(chain), Address([chain as u8; 20]))).collect(),
            exit_count: 0,
            exits_per_minute: 0,
        });
        let (mut sent_count, mut counts) = (0, [0; 4]);
        for exit_count in [1, 2, 511, 512, 513, 1_024, 3_001] {
            let position = Position(first_position.0 + sent_count);
            let withdrawals = plan.build_withdrawals(sent_count..sent_count + exit_count, position);
            sent_count += exit_count;
            let input = network.build_input(0, Vec::new(), withdrawals);
            let (executed, _) = network.execute_epoch(0, input).unwrap();
            let inclusion = network.certify_headers(&[&executed.header]).remove(0);
            let certificate = Certificate { header: executed.header.clone(), inclusion };
            let exit_log = build_group_log(&executed.exits);
            assert_eq!(exit_log.get_root(), executed.header.epoch_exit_root);
            let epoch =
                SpamEpoch::new(plan.clone(), &ExecutedEpoch { exit_log, ..executed.clone() }, 0);
            assert_eq!(epoch.rebuild_exits(&executed.header), executed.exits);
            for (index, exit) in (0..).zip(&executed.exits) {
                counts[exit.destination.0 as usize] += 1;
                let bundle = epoch.build_claim_bundle(exit.position, 1 + index % 3, &certificate);
                let indexes = Vec::from_iter(index..index + bundle.exits.len() as u64);
                assert_eq!(
                    bundle,
                    ClaimBundle::from_epoch(&executed, &certificate.inclusion, &indexes)
                );
            }
        }
        assert_eq!(counts, [0, 1_855, 1_855, 1_854]);
    }
}
