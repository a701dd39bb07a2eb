//! SHA-512 of a batch.

use sha2::{Digest, Sha512};

use crate::Backend;
use crate::input::write_groups;
#[cfg(target_arch = "x86_64")]
use crate::{avx512, input::append_lane_hashes};

pub type Hash = [u8; 64];
/// A batch is fastest on inputs of at most 239 bytes.
pub type Input = crate::input::Input<Sha512, 128>;

pub(crate) const LANE_COUNT: usize = 8;

/// Returns, for each of `items`, the hash of what `write_input` appends for it.
#[inline]
pub fn hash_batch<T>(
    backend: Backend,
    items: impl IntoIterator<Item = T>,
    write_input: impl FnMut(T, &mut Input),
) -> Vec<Hash> {
    let items = items.into_iter();
    let mut output = Vec::with_capacity(items.size_hint().0);
    write_groups(items, write_input, |inputs, count| {
        hash_group(backend, inputs, count, &mut output);
    });
    output
}

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn hash_group(
    backend: Backend,
    inputs: &mut [Input; LANE_COUNT],
    count: usize,
    output: &mut Vec<Hash>,
) {
    // Eight lanes take about as long as 1.3 inputs alone.
    #[cfg(target_arch = "x86_64")]
    if backend.uses_avx512() && count > 1 {
        // SAFETY: a `Backend` exists only if the processor has its features.
        #[allow(unsafe_code)]
        let hashes = unsafe { avx512::sha512::hash_lanes(inputs, count) };
        return append_lane_hashes(&mut inputs[..count], &hashes, output);
    }
    output.extend(inputs[..count].iter_mut().map(|input| match input.is_short() {
        true => Hash::from(Sha512::digest(input.get_short_bytes())),
        false => input.finish_long().into(),
    }));
}
