//! SHA-256 and SHA-512 of many short inputs at once.
//!
//! A hash is a chain of dependent rounds, so one input cannot fill the processor. A batch runs one
//! input in each lane of a vector. The [`Backend`] is selected at run time, and every backend gives
//! the hashes of `sha2`, which the tests and the fuzz target `hashes` compare it with.
//! `journal/protocol/batch-hashing.md` has the measurements.
//!
//! The `unsafe` blocks are the calls of a kernel after its features are detected, and conversions
//! between vectors and arrays.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod backend;
mod constants;
mod input;
pub mod sha256;
pub mod sha512;

pub use backend::Backend;
