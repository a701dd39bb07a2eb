//! Generates the epochs of one destination in a network of 300 chains with uniform traffic.

use buttonwood_protocol::testing::{TOKEN, TestNetwork};
use buttonwood_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const CHAIN_COUNT: u32 = 300;
pub const DESTINATION: u32 = 1;

pub struct Workload {
    pub network: TestNetwork,
    random: StdRng,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let network = TestNetwork::new(CHAIN_COUNT, Amount(1 << 100), Position(0));
        Self { network, random: StdRng::seed_from_u64(seed) }
    }

    fn choose_chain(&mut self, excluded: &[u32]) -> u32 {
        loop {
            let chain = self.random.random_range(0..CHAIN_COUNT);
            if !excluded.contains(&chain) {
                return chain;
            }
        }
    }

    fn build_withdrawal(&mut self, destination: u32) -> Withdrawal {
        let payment = Payment {
            sender: Address(self.random.random()),
            recipient: Address(self.random.random()),
            token: TOKEN,
            amount: Amount(self.random.random_range(1..1 << 60)),
            transfer_id: TransferId(self.random.random()),
            claim_mode: ClaimMode::Automatic, reference: None,
        };
        Withdrawal { destination: ChainId(destination), payment }
    }

    /// Returns `total_count` sorted withdrawals of `chain`, `claim_count` of them to `DESTINATION`.
    fn build_withdrawals(
        &mut self,
        chain: u32,
        claim_count: usize,
        total_count: usize,
    ) -> Vec<Withdrawal> {
        let mut withdrawals = Vec::from_iter((0..total_count).map(|index| {
            let other = self.choose_chain(&[chain, DESTINATION]);
            self.build_withdrawal(if index < claim_count { DESTINATION } else { other })
        }));
        withdrawals.sort_by_key(Withdrawal::get_sort_key);
        withdrawals
    }

    /// Executes an epoch of `DESTINATION` with `pair_count` claims and as many withdrawals. Each
    /// claimed source epoch has `pair_count` exits too. The 299 sources' headers are spread
    /// evenly over `checkpoint_count` checkpoints.
    pub fn execute_pairs(
        &mut self,
        pair_count: usize,
        checkpoint_count: usize,
    ) -> (ExecutedEpoch, Witness) {
        let mut claim_counts = [0; CHAIN_COUNT as usize];
        for _ in 0..pair_count {
            claim_counts[self.choose_chain(&[DESTINATION]) as usize] += 1;
        }
        let mut checkpoints = vec![Vec::new(); checkpoint_count];
        for source in (0..CHAIN_COUNT).filter(|source| *source != DESTINATION) {
            checkpoints[source as usize % checkpoint_count].push(source);
        }
        let mut bundles = Vec::new();
        for sources in checkpoints {
            let epochs = Vec::from_iter(sources.iter().map(|&source| {
                let claim_count = claim_counts[source as usize];
                (claim_count > 0).then(|| {
                    let withdrawals = self.build_withdrawals(source, claim_count, pair_count);
                    self.execute_epoch(source, Vec::new(), withdrawals).0
                })
            }));
            let headers = sources.iter().map(|&source| self.get_state(source).get_header().clone());
            let headers = Vec::from_iter(headers);
            let inclusions = self.network.certify_headers(&Vec::from_iter(&headers));
            for (epoch, inclusion) in epochs.iter().zip(inclusions) {
                let Some(epoch) = epoch else { continue };
                let exits = (0..).zip(&epoch.exits);
                let exits = exits.filter(|(_, exit)| exit.destination.0 == DESTINATION);
                let indexes = Vec::from_iter(exits.map(|(index, _)| index));
                bundles.push(ClaimBundle::from_epoch(epoch, &inclusion, &indexes));
            }
        }
        let withdrawals = self.build_withdrawals(DESTINATION, 0, pair_count);
        self.execute_epoch(DESTINATION, bundles, withdrawals)
    }

    /// Executes an epoch of `DESTINATION` with only `exit_count` withdrawals.
    pub fn execute_exits(&mut self, exit_count: usize) -> (ExecutedEpoch, Witness) {
        let withdrawals = self.build_withdrawals(DESTINATION, 0, exit_count);
        self.execute_epoch(DESTINATION, Vec::new(), withdrawals)
    }

    pub fn get_state(&mut self, chain: u32) -> &mut ChainState {
        &mut self.network.states[chain as usize]
    }

    fn execute_epoch(
        &mut self,
        chain: u32,
        claims: Vec<ClaimBundle>,
        withdrawals: Vec<Withdrawal>,
    ) -> (ExecutedEpoch, Witness) {
        let input = self.network.build_input(chain, claims, withdrawals);
        self.network.execute_epoch(chain, input).expect("the generated epoch is valid")
    }
}
