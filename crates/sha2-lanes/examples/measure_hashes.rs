//! Prints the nanoseconds for an input by length, batch size and backend.

use std::hint::black_box;
use std::time::Instant;

use buttonwood_sha2_lanes::{Backend, sha256, sha512};

const ROW_COUNT: usize = 4_096;
const ROUND_COUNT: usize = 101;

/// Returns the median time for a row.
fn measure_rows<const LENGTH: usize>(
    batch_size: usize,
    mut hash_rows: impl FnMut(&[[u8; LENGTH]]),
) -> f64 {
    let rows = vec![[7; LENGTH]; ROW_COUNT];
    let mut times_ns = [(); ROUND_COUNT].map(|()| {
        let started_at = Instant::now();
        black_box(&rows).chunks(batch_size).for_each(&mut hash_rows);
        started_at.elapsed().as_secs_f64() * 1e9 / ROW_COUNT as f64
    });
    *times_ns.select_nth_unstable_by(ROUND_COUNT / 2, f64::total_cmp).1
}

fn print_times<const LENGTH: usize>() {
    let mut output = Vec::new();
    for batch_size in [2, 7, 8, 16, ROW_COUNT] {
        for backend in Backend::list_supported() {
            let sha256_ns = measure_rows::<LENGTH>(batch_size, |rows| {
                output.clear();
                sha256::append_hashes_with(backend, rows, &mut output, |row, it| it.append(row));
            });
            let sha512_ns = measure_rows::<LENGTH>(batch_size, |rows| {
                black_box(sha512::hash_batch(backend, rows, |row, input| input.append(row)));
            });
            println!("{LENGTH:6}  {batch_size:5}  {sha256_ns:7.0}  {sha512_ns:7.0}  {backend:?}");
        }
    }
}

fn main() {
    println!("length  batch  SHA-256  SHA-512  (medians of {ROUND_COUNT} rounds)");
    // A ledger operation's leaf, a log node, an exit's leaf and a signature's challenge.
    print_times::<34>();
    print_times::<65>();
    print_times::<107>();
    print_times::<139>();
}
