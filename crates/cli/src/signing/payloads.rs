//! Writes a message in each form that a signer may need.

use std::io;
use std::path::Path;

use buttonwood_client::signing::{PreparedMessage, describe_typed_data};

/// `directory` exists. Returns the names of the files.
pub fn write_payloads(
    directory: &Path,
    prepared: &PreparedMessage,
) -> io::Result<Vec<&'static str>> {
    let typed_data = prepared.get_message().build_typed_data();
    let payloads = [
        ("message.bin", prepared.get_message().encode_statement()),
        ("message.sha256", prepared.compute_digest().into()),
        ("typed-data.json", format!("{:#}\n", describe_typed_data(&typed_data)).into()),
        ("typed-data.digest", typed_data.compute_digest().into()),
    ];
    let write_payload = |(name, bytes)| std::fs::write(directory.join(name), bytes).map(|()| name);
    payloads.into_iter().map(write_payload).collect()
}
