//! The gap map against a compressed sparse trie with one leaf for each claimed position. Both use
//! the product's Merkle map, so only what they store differs.

use buttonwood_merkle::map::{MerkleMap, NoSource, PrunedMap};
use buttonwood_protocol::{ChainId, ChainState, EpochHeader, Hash, Position, decode, encode};
use buttonwood_protocol_experiments::timing::{Samples, measure_ns};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SOURCE_COUNT: usize = 299;
const EPOCH_CLAIM_COUNT: usize = 500;
const RUN_COUNT: usize = 5;
const RUN_EPOCH_COUNT: usize = 10;
/// A source sends one exit in 300 to this destination.
const MAX_POSITION_STEP: u64 = 599;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    source: u32,
    range_start: u64,
    position: u64,
}

struct ClaimGenerator {
    random: StdRng,
    range_starts: [u64; SOURCE_COUNT],
    unclaimed_fraction: f64,
}

impl ClaimGenerator {
    fn generate_epoch(&mut self) -> Vec<Claim> {
        let mut claims = Vec::new();
        while claims.len() < EPOCH_CLAIM_COUNT {
            let source = self.random.random_range(0..SOURCE_COUNT);
            let range_start = self.range_starts[source];
            let position = range_start + self.random.random_range(0..MAX_POSITION_STEP);
            self.range_starts[source] = position + 1;
            if !self.random.random_bool(self.unclaimed_fraction) {
                claims.push(Claim { source: source as u32, range_start, position });
            }
        }
        claims.sort_unstable();
        claims
    }
}

#[derive(Clone, Copy, Debug)]
enum Design {
    GapMap,
    /// The gap map, but searching for a successor instead of reading the open-ended gap by its key.
    SuccessorSearch,
    SparseTrie,
}

/// All designs use the nullifier map of a `ChainState`, the only way to reach a `NullifierSet`'s.
struct Nullifiers {
    design: Design,
    state: ChainState,
}

impl Nullifiers {
    fn new(design: Design) -> Self {
        let header = EpochHeader::new_empty(ChainId(SOURCE_COUNT as u32), Hash::default());
        Self { design, state: ChainState::open(header, Vec::new()).expect("the state is empty") }
    }

    fn get_map(&mut self) -> &mut MerkleMap {
        let [_, nullifiers, _] = self.state.get_maps();
        nullifiers
    }

    fn spend_claims(&mut self, claims: &[Claim]) {
        let is_adjoining = |left: &Claim, right: &Claim| {
            left.source == right.source && left.position + 1 == right.range_start
        };
        let build_key =
            |source: u32, position: u64| u128::from(source) << 64 | u128::from(position);
        match self.design {
            Design::GapMap => {
                for run in claims.chunk_by(is_adjoining) {
                    let (first, last) = (run[0].range_start, run[run.len() - 1].position);
                    let (source, set) = (ChainId(run[0].source), &mut self.state.nullifiers);
                    set.spend_range(source, Position(first), Position(last), &NoSource)
                        .expect("the range is unclaimed");
                }
            }
            // Every claim of this workload lies in the open-ended gap.
            Design::SuccessorSearch => {
                for run in claims.chunk_by(is_adjoining) {
                    let (first, last) = (run[0].range_start, run[run.len() - 1].position);
                    let (open_key, map) = (build_key(run[0].source, u64::MAX), self.get_map());
                    let gap = map.find_successor(build_key(run[0].source, last + 1), &NoSource);
                    let gap = gap.expect("the path is present").filter(|(key, _)| *key == open_key);
                    let start = gap.map_or(0, |(_, start)| start);
                    assert!(start <= first.into());
                    map.put(open_key, (last + 1).into(), &NoSource).expect("the path is present");
                    if start < first.into() {
                        let key = build_key(run[0].source, first);
                        map.put(key, start, &NoSource).expect("the path is present");
                    }
                }
            }
            Design::SparseTrie => {
                for claim in claims {
                    let key = build_key(claim.source, claim.position);
                    assert_eq!(self.get_map().get(key, &NoSource), Ok(None));
                    self.get_map().put(key, 1, &NoSource).expect("the path is present");
                }
            }
        }
    }

    /// Returns the bytes of all nodes as a replica stores them: hash and encoded node.
    fn count_state_bytes(&mut self) -> usize {
        let mut size_bytes = 0;
        self.get_map().store_changes(usize::MAX, |hash, node| {
            size_bytes += hash.len() + encode(node.expect("nothing was stored before")).len();
        });
        size_bytes
    }

    /// Returns the witness bytes, the replica's nanoseconds and the checker's nanoseconds.
    fn measure_epoch(&mut self, claims: &[Claim]) -> [f64; 3] {
        let old_root = self.get_map().compute_root();
        let ((witness, new_root), replica_ns) = measure_ns(|| {
            self.get_map().start_recording();
            self.spend_claims(claims);
            (encode(&self.get_map().finish_recording()), self.get_map().compute_root())
        });
        let ((), checker_ns) = measure_ns(|| {
            let mut pruned = Self::new(self.design);
            let nodes = decode::<PrunedMap>(&witness).expect("the witness decodes");
            *pruned.get_map() = MerkleMap::from_pruned(&nodes).expect("the witness is well formed");
            assert_eq!(pruned.get_map().compute_root(), old_root);
            pruned.spend_claims(claims);
            assert_eq!(pruned.get_map().compute_root(), new_root);
        });
        [witness.len() as f64, replica_ns, checker_ns]
    }
}

fn compare_designs(history_count: usize, unclaimed_fraction: f64) {
    let (random, range_starts) = (StdRng::seed_from_u64(1), [0; SOURCE_COUNT]);
    let mut generator = ClaimGenerator { random, range_starts, unclaimed_fraction };
    let mut designs =
        [Design::GapMap, Design::SuccessorSearch, Design::SparseTrie].map(Nullifiers::new);
    for _ in 0..history_count / EPOCH_CLAIM_COUNT {
        let claims = generator.generate_epoch();
        designs.iter_mut().for_each(|nullifiers| nullifiers.spend_claims(&claims));
    }
    let state_bytes = designs.each_mut().map(Nullifiers::count_state_bytes);
    let mut samples: [[Samples; 3]; 3] = Default::default();
    for _ in 0..RUN_COUNT {
        let epochs = Vec::from_iter((0..RUN_EPOCH_COUNT).map(|_| generator.generate_epoch()));
        for (nullifiers, samples) in designs.iter_mut().zip(&mut samples) {
            let results =
                Vec::from_iter(epochs.iter().map(|claims| nullifiers.measure_epoch(claims)));
            for (column, samples) in samples.iter_mut().enumerate() {
                let sum: f64 = results.iter().map(|result| result[column]).sum();
                samples.0.push(sum / (RUN_EPOCH_COUNT * EPOCH_CLAIM_COUNT) as f64);
            }
        }
    }
    for (index, [witness_bytes, replica_ns, checker_ns]) in samples.iter().enumerate() {
        println!(
            "| {history_count} | {}% | {:?} | {} | {witness_bytes:.1} | {replica_ns:.0} | \
             {checker_ns:.0} |",
            unclaimed_fraction * 100.0,
            designs[index].design,
            state_bytes[index],
        );
    }
}

fn main() {
    println!("| Claims | Unclaimed | Design | State B | Witness B | Replica ns | Checker ns |");
    for unclaimed_fraction in [0.0, 0.25] {
        for history_count in [100_000, 10_000_000] {
            compare_designs(history_count, unclaimed_fraction);
        }
    }
}
