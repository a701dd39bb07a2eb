//! Times `verify_witness` and the same work on AggLayer's crates, alternately in one run.

mod agglayer;

use buttonwood_protocol::{EpochHeader, Registry, Witness, encode, verify_witness};
use buttonwood_protocol_experiments::timing::{Samples, measure_ns};
use buttonwood_protocol_experiments::workload::Workload;

const PAIR_COUNT: usize = 500;
const HISTORY_EPOCH_COUNT: usize = 20;
/// Each run verifies a different epoch.
const RUN_COUNT: usize = 7;
/// Both sides verify a run's witness for a comparable time.
const BUTTONWOOD_REPEAT_COUNT: usize = 50;
const AGGLAYER_REPEAT_COUNT: usize = 3;
const SPAM_EXIT_COUNT: usize = 100_000;
const SPAM_REPEAT_COUNT: usize = 5;

/// Returns the mean CPU time of `work` in nanoseconds.
fn measure_mean_ns(repeat_count: usize, work: impl Fn()) -> f64 {
    measure_ns(|| (0..repeat_count).for_each(|_| work())).1 / repeat_count as f64
}

fn verify_bytes(registry: &Registry, bytes: &[u8], expected: &EpochHeader) {
    let witness = Witness::from_bytes(bytes).expect("the witness decodes");
    assert_eq!(verify_witness(registry, &witness).as_ref(), Ok(expected));
}

fn compare_pairs(workload: &mut Workload, prover: &mut agglayer::Prover, checkpoint_count: usize) {
    let mut samples: [Samples; 8] = Default::default();
    for _ in 0..RUN_COUNT {
        let (epoch, witness) = workload.execute_pairs(PAIR_COUNT, checkpoint_count);
        let (bytes, registry) = (encode(&witness), &workload.network.registry);
        let agglayer_witness = prover.apply_epoch(&epoch);
        let agglayer_bytes = bincode::serialize(&agglayer_witness).expect("the witness encodes");
        let roots = Some(prover.get_roots());

        let own_ns = measure_mean_ns(BUTTONWOOD_REPEAT_COUNT, || {
            verify_bytes(registry, &bytes, &epoch.header)
        });
        let agglayer_ns =
            measure_mean_ns(AGGLAYER_REPEAT_COUNT, || assert_eq!(agglayer_witness.verify(), roots));
        let decoding_ns = measure_mean_ns(AGGLAYER_REPEAT_COUNT, || {
            assert!(bincode::deserialize::<agglayer::Witness>(&agglayer_bytes).is_ok());
        });
        let pairs = PAIR_COUNT as f64;
        let values = [
            witness.input.claims.len() as f64,
            own_ns / pairs / 1e3,
            bytes.len() as f64 / pairs,
            agglayer_ns / pairs / 1e3,
            decoding_ns / pairs / 1e3,
            agglayer_bytes.len() as f64 / pairs,
            agglayer_ns / own_ns,
            agglayer_bytes.len() as f64 / bytes.len() as f64,
        ];
        samples.iter_mut().zip(values).for_each(|(samples, value)| samples.0.push(value));
    }
    let [signatures, own_us, own_bytes, agglayer_us, decoding_us, agglayer_bytes, speed, size] =
        samples;
    println!("sources in {checkpoint_count} checkpoints, {signatures:.0} in the witness; a pair:");
    println!("  Buttonwood {own_us} us with decoding, {own_bytes:.0} B");
    println!(
        "  AggLayer {agglayer_us:.1} us + {decoding_us:.1} us decoding, {agglayer_bytes:.0} B"
    );
    println!("  {speed:.1} times faster without AggLayer's decoding, {size} times smaller");
}

fn measure_spam(workload: &mut Workload) {
    let (mut total_ns, mut decoding_ns, mut size_bytes) = (Vec::new(), Vec::new(), 0);
    let exits = SPAM_EXIT_COUNT as f64;
    for _ in 0..RUN_COUNT {
        let (epoch, witness) = workload.execute_exits(SPAM_EXIT_COUNT);
        let (bytes, registry) = (encode(&witness), &workload.network.registry);
        let verify = || verify_bytes(registry, &bytes, &epoch.header);
        total_ns.push(measure_mean_ns(SPAM_REPEAT_COUNT, verify) / exits);
        let decode = || assert!(Witness::from_bytes(&bytes).is_ok());
        decoding_ns.push(measure_mean_ns(SPAM_REPEAT_COUNT, decode) / exits);
        size_bytes = bytes.len() / SPAM_EXIT_COUNT;
    }
    let (total_ns, decoding_ns) = (Samples(total_ns), Samples(decoding_ns));
    println!(
        "{SPAM_EXIT_COUNT} exits: {total_ns:.0} ns an exit, of which decoding {decoding_ns:.0}, \
         {size_bytes} B"
    );
}

fn main() {
    let (mut workload, mut prover) = (Workload::new(1), agglayer::Prover::new());
    for _ in 0..HISTORY_EPOCH_COUNT {
        prover.apply_epoch(&workload.execute_pairs(PAIR_COUNT, 1).0);
    }
    for checkpoint_count in [5, 40, 300] {
        compare_pairs(&mut workload, &mut prover, checkpoint_count);
    }
    measure_spam(&mut workload);
}
