//! The traffic of the two busiest chains at the peak of the scenario `growth`. The example `busy_destination`
//! of `buttonwood-bench` uses it too.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_merkle::log::MerkleLog;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Address, Allocation, Amount, ChainId, CheckpointInclusion, ClaimBundle, ClaimMode,
    ClaimedExit, EpochHeader, Exit, Height, NetworkId, Operation, Output, OutputTerms, Position,
    SignedOperation, TokenId, TransferId, WalletKey, hash_exits,
};
use buttonwood_runtime::map_computations;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const CHAIN_COUNT: u32 = 4_000;
/// The time between two checkpoints.
pub const TICK_MS: u64 = 25;
/// Chain 1 sends this share of the credits, in an epoch every second tick.
const LARGEST_SOURCE_SHARE: f64 = 0.27;
/// Each other source seals an epoch in one of this many ticks.
const TICKS_PER_SOURCE_EPOCH: u32 = 10;
const MAX_CLAIM_DELAY_MS: u64 = 5_000;

/// A source's epoch. `exits` are those to chain 0, which are the first leaves of `log`.
pub struct SourceEpoch {
    pub header: EpochHeader,
    exits: Vec<Exit>,
    log: MerkleLog,
}

/// Each with the index of its wallet.
pub type UnsignedWithdrawals = Vec<(u32, Operation)>;

pub struct Workload {
    random: StdRng,
    wallet_count: u32,
    token_count: u32,
    /// Whether wallets are drawn uniformly, instead of by Zipf's law.
    is_uniform: bool,
    /// By source, its last header and the end of its last exit to chain 0.
    sources: Vec<(EpochHeader, Position)>,
    /// By tick.
    manual_claims: BTreeMap<u64, Vec<ClaimBundle>>,
}

pub fn build_token(index: u32) -> TokenId {
    TokenId { issuer: ChainId(CHAIN_COUNT - 1), index }
}

fn build_address(wallet: u32) -> Address {
    Address(StdRng::seed_from_u64(wallet.into()).random())
}

pub fn sign_withdrawals(
    network: NetworkId,
    ticks: Vec<UnsignedWithdrawals>,
) -> Vec<Vec<SignedOperation>> {
    let sign = |(wallet, operation): (u32, Operation)| {
        operation.sign(network, &derive_key("wallet", wallet))
    };
    map_computations(Duration::MAX, ticks, |operations| operations.into_iter().map(sign).collect())
}

impl Workload {
    pub fn new(counts: (u32, u32), is_uniform: bool) -> Self {
        Self {
            random: StdRng::seed_from_u64(1),
            wallet_count: counts.0,
            token_count: counts.1,
            is_uniform,
            sources: Vec::new(),
            manual_claims: BTreeMap::new(),
        }
    }

    /// Takes the first header of each chain.
    pub fn set_sources(&mut self, headers: impl Iterator<Item = EpochHeader>) {
        self.sources = headers.map(|header| (header, Position(0))).collect();
    }

    /// Follows Zipf's law.
    fn draw_rank(&mut self, count: u32) -> u32 {
        f64::from(count + 1).powf(self.random.random()) as u32 - 1
    }

    fn draw_wallet(&mut self) -> u32 {
        match self.is_uniform {
            true => self.random.random_range(0..self.wallet_count),
            false => self.draw_rank(self.wallet_count),
        }
    }

    fn draw_output(&mut self, destination: u32) -> Output {
        let is_manual = self.random.random_bool(0.05);
        Output {
            destination: ChainId(destination),
            recipient: build_address(self.draw_wallet()),
            token: build_token(self.draw_rank(self.token_count)),
            amount: Amount(1e9f64.powf(self.random.random()) as u128),
            claim_mode: if is_manual { ClaimMode::Manual } else { ClaimMode::Automatic },
            reference: None,
            terms: OutputTerms::Final,
        }
    }

    /// Funds each wallet with one token.
    pub fn list_allocations(&mut self) -> Vec<Allocation> {
        Vec::from_iter((0..self.wallet_count).map(|wallet| Allocation {
            wallet: build_address(wallet),
            token: build_token(self.draw_rank(self.token_count)),
            amount: Amount(1_000_000),
        }))
    }

    /// Returns the withdrawals of each tick, and adds what they need to `allocations`.
    pub fn draw_withdrawals(
        &mut self,
        (tick_count, withdrawals_per_second): (u64, u64),
        valid_until_ms: u64,
        allocations: &mut Vec<Allocation>,
    ) -> Vec<UnsignedWithdrawals> {
        let mut draw_operation = || {
            let destination = match self.random.random_bool(0.4) {
                true => 1,
                false => 2 + self.draw_rank(CHAIN_COUNT - 2),
            };
            let operation = Operation {
                chain: ChainId(0),
                transfer_id: TransferId(self.random.random()),
                valid_until_ms,
                action: Action::Withdraw { outputs: vec![self.draw_output(destination)] },
                guard: None,
            };
            (self.draw_wallet(), operation)
        };
        let ticks = Vec::from_iter((0..tick_count).map(|_| {
            Vec::from_iter((0..withdrawals_per_second * TICK_MS / 1_000).map(|_| draw_operation()))
        }));
        let funds = map_computations(Duration::MAX, ticks.iter().collect(), |operations| {
            Vec::from_iter(operations.iter().map(|(wallet, operation)| {
                let Output { token, amount, .. } = operation.get_outputs()[0];
                let key = WalletKey::Ed25519(derive_key("wallet", *wallet).get_public_key());
                Allocation { wallet: key.compute_address(), token, amount }
            }))
        });
        allocations.extend(funds.into_iter().flatten());
        ticks
    }

    /// Advances `source` by an epoch in which `count` exits, two fifths of all, are for chain 0.
    fn seal_source_epoch(&mut self, source: u32, count: u32) -> SourceEpoch {
        let mut outputs = Vec::from_iter((0..count).map(|_| self.draw_output(0)));
        outputs.sort_by_key(|output| output.claim_mode);
        let (random, (header, range_start)) =
            (&mut self.random, &mut self.sources[source as usize]);
        let first_position = header.get_next_position();
        let exits = Vec::from_iter((first_position.0..).zip(outputs).map(|(position, output)| {
            let (sender, transfer_id) = (Address(random.random()), TransferId(random.random()));
            Exit {
                source: ChainId(source),
                position: Position(position),
                range_start: std::mem::replace(range_start, Position(position + 1)),
                destination: ChainId(0),
                payment: output.to_withdrawal(sender, transfer_id, 0).payment,
            }
        }));
        let mut leaves = hash_exits(&exits);
        leaves.resize_with(exits.len() * 5 / 2, || random.random());
        let log = MerkleLog::new(leaves);
        (header.previous_hash, header.stored_height) = (header.compute_hash(), header.height);
        (header.height, header.first_position) = (Height(header.height.0 + 1), first_position);
        (header.exit_count, header.epoch_exit_root) = (log.get_size() as u32, log.get_root());
        SourceEpoch { header: header.clone(), exits, log }
    }

    /// Returns the epochs of `tick` that have an exit to chain 0.
    pub fn seal_epochs(&mut self, tick: u64, credits_per_second: u64) -> Vec<SourceEpoch> {
        let tick_credits = credits_per_second as f64 * TICK_MS as f64 / 1_000.0;
        let total_weight: f64 = (2..CHAIN_COUNT).map(|rank| 1.0 / f64::from(rank)).sum();
        let mut epochs = Vec::new();
        for source in 1..CHAIN_COUNT {
            let (share, tick_count) = match source {
                1 => (LARGEST_SOURCE_SHARE, 2),
                _ => {
                    let share = (1.0 - LARGEST_SOURCE_SHARE) / f64::from(source) / total_weight;
                    (share, TICKS_PER_SOURCE_EPOCH)
                }
            };
            let mean_count = tick_credits * share * f64::from(tick_count);
            let count = (mean_count + self.random.random::<f64>()) as u32;
            if count > 0 && (tick as u32 + source).is_multiple_of(tick_count) {
                epochs.push(self.seal_source_epoch(source, count));
            }
        }
        epochs
    }

    /// Returns the bundles and manual claims that reach chain 0 in `tick`. A fifth of the manual exits
    /// is never claimed.
    pub fn build_bundles(
        &mut self,
        tick: u64,
        epochs: &[SourceEpoch],
        inclusions: Vec<CheckpointInclusion>,
    ) -> Vec<ClaimBundle> {
        let mut bundles = Vec::new();
        for (SourceEpoch { header, exits, log }, inclusion) in epochs.iter().zip(inclusions) {
            let build_bundle = |exits: &[Exit]| {
                let indexes = exits.iter().map(|exit| exit.position.0 - header.first_position.0);
                ClaimBundle {
                    destination: ChainId(0),
                    source: header.compute_summary(),
                    inclusion: inclusion.clone(),
                    exits: exits.iter().map(ClaimedExit::from).collect(),
                    exit_proof: log.prove(&Vec::from_iter(indexes)).unwrap(),
                }
            };
            let count = exits.partition_point(|it| it.payment.claim_mode == ClaimMode::Automatic);
            bundles.extend(exits[..count].chunks(1_000).map(build_bundle));
            for exit in exits[count..].chunks(1) {
                if self.random.random_bool(0.8) {
                    let delay = self.random.random_range(0..MAX_CLAIM_DELAY_MS / TICK_MS);
                    self.manual_claims.entry(tick + delay).or_default().push(build_bundle(exit));
                }
            }
        }
        bundles.extend(self.manual_claims.remove(&tick).unwrap_or_default());
        bundles
    }
}
