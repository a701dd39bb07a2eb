//! Runs every fuzz target on its seeds and on seeded mutations of them.

use std::panic::catch_unwind;

use buttonwood_fuzz::mutation::mutate_bytes;
use buttonwood_fuzz::{TARGETS, Target};
use rand::SeedableRng;
use rand::rngs::StdRng;

const MUTATION_COUNT: usize = 3_000;

fn check_target(target: &Target) {
    let check_input = |input: &Vec<u8>| {
        catch_unwind(|| target.check_input(input))
            .unwrap_or_else(|_| panic!("{} fails on {}", target.name, hex::encode(input)))
    };
    let (seeds, mut random) = ((target.list_seeds)(), StdRng::seed_from_u64(0));
    let accepted_count = seeds.iter().filter(|seed| check_input(seed)).count();
    assert!(2 * accepted_count > seeds.len(), "{} accepts {accepted_count} seeds", target.name);
    let mutations = seeds.iter().cycle().map(|seed| mutate_bytes(seed, &mut random));
    let refused_count = mutations.take(MUTATION_COUNT).filter(|input| !check_input(input)).count();
    assert!(refused_count > 0, "{} accepts every mutation", target.name);
}

#[test]
fn no_input_causes_a_panic_or_an_allocation_out_of_proportion() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            scope.spawn(|| check_target(target));
        }
    });
}
