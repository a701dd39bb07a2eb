//! SHA-256 of one input, and of a batch.

use sha2::Sha256;
use sha2::block_api::compress256;

use crate::Backend;
use crate::constants::SHA256_INITIAL_STATE;
use crate::input::write_groups;
#[cfg(target_arch = "x86_64")]
use crate::{avx512, input::append_lane_hashes};

pub type Hash = [u8; 32];
/// A batch is fastest on inputs of at most 119 bytes.
pub type Input = crate::input::Input<Sha256, 64>;

pub(crate) const LANE_COUNT: usize = 16;
/// Fewer inputs are hashed faster one by one than in 16 lanes.
pub const MIN_BATCH_SIZE: usize = 8;

#[inline(always)]
fn hash_padded(input: &mut Input) -> Hash {
    if !input.is_short() {
        return input.finish_long().into();
    }
    let mut state = SHA256_INITIAL_STATE;
    compress256(&mut state, &input.blocks[..input.count_blocks()]);
    let mut hash = Hash::default();
    for (bytes, word) in hash.as_chunks_mut().0.iter_mut().zip(state) {
        *bytes = word.to_be_bytes();
    }
    hash
}

/// Returns the hash of what `write_input` appends.
#[inline(always)]
pub fn hash_input(write_input: impl FnOnce(&mut Input)) -> Hash {
    let mut input = Input::default();
    write_input(&mut input);
    input.write_padding();
    hash_padded(&mut input)
}

/// Hashes the concatenation of `parts`.
#[inline(always)]
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    hash_input(
        #[inline(always)]
        |input| {
            for part in parts {
                input.append(part);
            }
        },
    )
}

/// Returns, for each of `items`, the hash of what `write_input` appends for it.
#[inline]
pub fn hash_batch<T>(
    items: impl IntoIterator<Item = T>,
    write_input: impl FnMut(T, &mut Input),
) -> Vec<Hash> {
    let mut output = Vec::new();
    append_hashes(items, &mut output, write_input);
    output
}

/// [`hash_batch`] into a buffer that the caller reuses.
#[inline]
pub fn append_hashes<T>(
    items: impl IntoIterator<Item = T>,
    output: &mut Vec<Hash>,
    write_input: impl FnMut(T, &mut Input),
) {
    append_hashes_with(Backend::detect_fastest(), items, output, write_input);
}

/// [`append_hashes`] for comparisons of backends.
#[inline]
pub fn append_hashes_with<T>(
    backend: Backend,
    items: impl IntoIterator<Item = T>,
    output: &mut Vec<Hash>,
    mut write_input: impl FnMut(T, &mut Input),
) {
    let items = items.into_iter();
    let (min_count, max_count) = items.size_hint();
    output.reserve(min_count);
    if !backend.uses_avx512() || max_count.is_some_and(|count| count < MIN_BATCH_SIZE) {
        output.extend(items.map(|item| hash_input(|input| write_input(item, input))));
    } else {
        write_groups(items, write_input, |inputs, count| {
            hash_group(backend, inputs, count, output);
        });
    }
}

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn hash_group(
    backend: Backend,
    inputs: &mut [Input; LANE_COUNT],
    count: usize,
    output: &mut Vec<Hash>,
) {
    #[cfg(target_arch = "x86_64")]
    if backend.uses_avx512()
        && inputs[..count].iter().filter(|input| input.is_short()).count() >= MIN_BATCH_SIZE
    {
        // SAFETY: a `Backend` exists only if the processor has its features.
        #[allow(unsafe_code)]
        let hashes = unsafe { avx512::sha256::hash_lanes(inputs, count) };
        return append_lane_hashes(&mut inputs[..count], &hashes, output);
    }
    output.extend(inputs[..count].iter_mut().map(hash_padded));
}
