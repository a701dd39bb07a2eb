//! Seeded mutations of bytes and numbers, without coverage feedback.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const MAX_MUTATION_COUNT: usize = 3;
const MAX_RANGE_BYTES: usize = 128;

/// Returns `value` changed by a little, or a number at the boundary of a type.
pub fn mutate_number(value: u128, random: &mut StdRng) -> u128 {
    let bit_count = *[8, 16, 32, 64, 128].choose(random).expect("there are choices");
    let maximum = u128::MAX >> (128 - bit_count);
    match random.random_range(0..7) {
        0 => random.random_range(0..4),
        1 => value.wrapping_add(random.random_range(1..3)),
        2 => value.wrapping_sub(random.random_range(1..3)),
        3 => maximum,
        4 => maximum - random.random_range(1..4),
        5 => value.wrapping_add(maximum).wrapping_add(1),
        _ => value ^ 1 << random.random_range(0..bit_count),
    }
}

/// Applies one to `MAX_MUTATION_COUNT` random edits.
pub fn mutate_bytes(input: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = input.to_vec();
    for _ in 0..random.random_range(1..=MAX_MUTATION_COUNT) {
        let start = random.random_range(0..=bytes.len());
        let end = bytes.len().min(start + random.random_range(1..=MAX_RANGE_BYTES));
        match random.random_range(0..12) {
            _ if start == end => bytes.push(random.random()),
            0 => bytes.truncate(start),
            1 => drop(bytes.drain(start..end)),
            2 => drop(bytes.splice(start..start, bytes[start..end].to_vec())),
            3 => bytes.insert(start, random.random()),
            4 => bytes[start] = random.random(),
            5..=7 => bytes[start] ^= 1 << random.random_range(0..8),
            _ => {
                let width = (1 << random.random_range(0..5)).min(bytes.len() - start);
                let (field, mut number) = (&mut bytes[start..start + width], [0; 16]);
                number[..width].copy_from_slice(field);
                let number = mutate_number(u128::from_le_bytes(number), random);
                field.copy_from_slice(&number.to_le_bytes()[..width]);
            }
        }
    }
    bytes
}
