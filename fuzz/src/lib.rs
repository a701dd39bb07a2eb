//! Fuzz targets for every decoder that reads from the network or the disk.
//!
//! A [`Target`] is a plain function with seed inputs that code generates. `tests/mutation.rs` runs
//! each on seeded mutations, and `main.rs` runs one under libFuzzer.

pub mod encodings;
mod fixture;
pub mod mutation;
mod targets;
pub mod witness_mutation;

pub use targets::TARGETS;

/// Borsh allocates up to 1 MiB for a byte string before it has read the bytes.
const DEFAULT_FIXED_BYTES: u64 = 5 << 18;
/// The peak memory that each byte of input may add.
pub const MAX_BYTES_PER_INPUT_BYTE: u64 = 256;

pub struct Target {
    pub name: &'static str,
    pub list_seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was accepted, as most seeds are.
    run: fn(&[u8]) -> bool,
    /// The peak memory that an input of any length may use.
    fixed_bytes: u64,
}

impl Target {
    const fn new(
        name: &'static str,
        list_seeds: fn() -> Vec<Vec<u8>>,
        run: fn(&[u8]) -> bool,
    ) -> Self {
        Self { name, list_seeds, run, fixed_bytes: DEFAULT_FIXED_BYTES }
    }

    /// Returns whether `input` was accepted. Panics if the target does, or if its peak memory is
    /// out of proportion to `input`.
    pub fn check_input(&self, input: &[u8]) -> bool {
        let mut is_accepted = false;
        let peak_bytes = allocation_counter::measure(|| is_accepted = (self.run)(input)).bytes_max;
        let (name, input_bytes) = (self.name, input.len() as u64);
        let limit_bytes = self.fixed_bytes + MAX_BYTES_PER_INPUT_BYTE * input_bytes;
        assert!(
            peak_bytes <= limit_bytes,
            "{name} allocated {peak_bytes} bytes for {input_bytes}; the limit is {limit_bytes}"
        );
        is_accepted
    }
}
