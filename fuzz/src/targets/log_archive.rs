//! The target for the log archive's objects and the archiver's streams.

use buttonwood_archiver::fuzzing::ArchiveInput;
use buttonwood_protocol::decode;

use crate::encodings::generate_encodings;

pub fn list_inputs() -> Vec<Vec<u8>> {
    generate_encodings::<ArchiveInput>()
}

pub fn run_input(input: &[u8]) -> bool {
    decode(input).map(ArchiveInput::process).is_ok()
}
