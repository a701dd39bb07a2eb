//! [`Input`]: the bytes of one hash, and the loop that hands groups of them to a kernel.

use std::io;

use sha2::Digest;

/// The input of one hash. While it fits two blocks with its padding it is *short*, and only buffered.
/// A longer one is streamed to `D`. Inlining turns the offsets of a fixed-width input into constants.
#[repr(C, align(64))]
pub struct Input<D, const BLOCK_BYTES: usize> {
    pub(crate) blocks: [[u8; BLOCK_BYTES]; 2],
    length: usize,
    /// `Some` exactly if the input is not short.
    long_hasher: Option<D>,
}

impl<D: Digest, const BLOCK_BYTES: usize> Default for Input<D, BLOCK_BYTES> {
    #[inline(always)]
    fn default() -> Self {
        Self { blocks: [[0; BLOCK_BYTES]; 2], length: 0, long_hasher: None }
    }
}

impl<D: Digest, const BLOCK_BYTES: usize> Input<D, BLOCK_BYTES> {
    /// The byte `0x80` and the input's length in bits.
    const MIN_PADDING_BYTES: usize = 1 + BLOCK_BYTES / 8;
    const MAX_SHORT_BYTES: usize = 2 * BLOCK_BYTES - Self::MIN_PADDING_BYTES;

    #[inline(always)]
    pub fn append(&mut self, bytes: &[u8]) {
        let end = self.length.saturating_add(bytes.len());
        if end <= Self::MAX_SHORT_BYTES {
            self.blocks.as_flattened_mut()[self.length..end].copy_from_slice(bytes);
        } else {
            self.append_long(bytes);
        }
        self.length = end;
    }

    #[inline(never)]
    fn append_long(&mut self, bytes: &[u8]) {
        let start_hasher = || D::new_with_prefix(&self.blocks.as_flattened()[..self.length]);
        self.long_hasher.get_or_insert_with(start_hasher).update(bytes);
    }

    #[inline(always)]
    pub(crate) fn is_short(&self) -> bool {
        self.length <= Self::MAX_SHORT_BYTES
    }

    /// Returns the number of blocks of a short input: 1 or 2.
    #[inline(always)]
    pub(crate) fn count_blocks(&self) -> usize {
        1 + usize::from(self.length > BLOCK_BYTES - Self::MIN_PADDING_BYTES)
    }

    /// Ends the input. Nothing may be appended afterwards.
    #[inline(always)]
    pub(crate) fn write_padding(&mut self) {
        if self.is_short() {
            self.blocks.as_flattened_mut()[self.length] = 0x80;
            let bit_count = (8 * self.length as u64).to_be_bytes();
            let last_block = &mut self.blocks[self.count_blocks() - 1];
            last_block[BLOCK_BYTES - bit_count.len()..].copy_from_slice(&bit_count);
        }
    }

    /// Returns the hash of an input that is not short.
    pub(crate) fn finish_long(&mut self) -> sha2::digest::Output<D> {
        self.long_hasher.take().expect("a long input has a hasher").finalize()
    }

    pub(crate) fn get_short_bytes(&self) -> &[u8] {
        &self.blocks.as_flattened()[..self.length]
    }
}

/// It never fails.
impl<D: Digest, const BLOCK_BYTES: usize> io::Write for Input<D, BLOCK_BYTES> {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes);
        Ok(bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.append(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes and pads the input of each of `items`. `hash_group` gets up to `LANE_COUNT` inputs at a time,
/// and how many of them are in use.
#[inline(always)]
pub(crate) fn write_groups<T, D: Digest, const BLOCK_BYTES: usize, const LANE_COUNT: usize>(
    items: impl Iterator<Item = T>,
    mut write_input: impl FnMut(T, &mut Input<D, BLOCK_BYTES>),
    mut hash_group: impl FnMut(&mut [Input<D, BLOCK_BYTES>; LANE_COUNT], usize),
) {
    let (mut inputs, mut count) = (std::array::from_fn(|_| Input::default()), 0);
    for item in items {
        let input: &mut Input<D, BLOCK_BYTES> = &mut inputs[count];
        (input.blocks, input.length, input.long_hasher) = ([[0; BLOCK_BYTES]; 2], 0, None);
        write_input(item, input);
        input.write_padding();
        count += 1;
        if count == LANE_COUNT {
            hash_group(&mut inputs, std::mem::take(&mut count));
        }
    }
    if count > 0 {
        hash_group(&mut inputs, count);
    }
}

/// Appends the hash of each of `inputs`: that in `lane_hashes` if the input is short.
#[cfg(target_arch = "x86_64")]
pub(crate) fn append_lane_hashes<D: Digest, const BLOCK_BYTES: usize, H>(
    inputs: &mut [Input<D, BLOCK_BYTES>],
    lane_hashes: &[H],
    output: &mut Vec<H>,
) where
    H: Copy + From<sha2::digest::Output<D>>,
{
    output.extend(inputs.iter_mut().zip(lane_hashes).map(|(input, hash)| match input.is_short() {
        true => *hash,
        false => input.finish_long().into(),
    }));
}
