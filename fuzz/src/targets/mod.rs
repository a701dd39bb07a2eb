//! The list of targets.

mod api;
mod files;
mod hashes;
mod log_archive;
mod messages;
mod packed;
mod proofs;
mod refunds;
mod rows;
mod signatures;
mod storage;
mod wallet_keys;

use crate::Target;

/// The export reader reserves up to 8 MiB for a frame before it has read the bytes.
const EXPORT_FIXED_BYTES: u64 = 10 << 20;
/// `lsm-tree` reserves up to 100,000 entries for a table of contents before it checks the checksum.
const TABLE_FIXED_BYTES: u64 = 6 << 20;
/// Borsh's 1 MiB for a string, and 256 KiB for each of the lists around it, such as a batch's packed results.
const MESSAGE_FIXED_BYTES: u64 = 2 << 20;
/// An empty object takes up to 1 KB, and a server refuses more than 65,536 of them before decoding.
const JSON_FIXED_BYTES: u64 = 64 << 20;

pub const TARGETS: &[Target] = &[
    Target::new("witness", proofs::list_witnesses, proofs::run_witness),
    Target::new("consistent-witness", proofs::list_witnesses, proofs::run_consistent_witness),
    Target::new("receipts", proofs::list_receipts, proofs::run_receipt),
    Target::new("refunds", refunds::list_inputs, refunds::run_input),
    Target::new("signatures", signatures::list_batches, signatures::run_batch),
    Target::new("wallet-keys", wallet_keys::list_operations, wallet_keys::run_operation),
    Target::new("signer-inputs", wallet_keys::list_signer_inputs, wallet_keys::run_signer_input),
    Target::new("hashes", hashes::list_batches, hashes::run_batch),
    Target::new("registry", proofs::list_registries, proofs::run_registry),
    Target {
        fixed_bytes: MESSAGE_FIXED_BYTES,
        ..Target::new("node-messages", messages::list_messages, messages::run_message)
    },
    Target::new("packed-operations", packed::list_operations, packed::run_operations),
    Target::new("packed-results", packed::list_results, packed::run_results),
    Target::new("handshake", messages::list_hellos, messages::run_hello),
    Target::new("frames", messages::list_frames, messages::run_frames),
    Target::new("api-protobuf", api::list_protobuf_messages, api::run_protobuf),
    Target {
        fixed_bytes: JSON_FIXED_BYTES,
        ..Target::new("api-json", api::list_json_messages, api::run_json)
    },
    Target::new("raft-log", storage::list_log_images, storage::run_log_image),
    Target::new("log-archive", log_archive::list_inputs, log_archive::run_input),
    Target::new("row-entry", rows::list_entries, rows::run_entry),
    Target::new("snapshot", storage::list_snapshots, storage::run_snapshot),
    Target {
        fixed_bytes: TABLE_FIXED_BYTES,
        ..Target::new("data-directory", storage::list_data_files, storage::run_data_file)
    },
    Target::new("node-files", files::list_node_files, files::run_node_file),
    Target::new("node-configuration", files::list_configurations, files::run_configuration),
    Target::new("text", files::list_texts, files::run_text),
    Target::new("api-keys", files::list_api_key_texts, files::run_api_key_text),
    Target {
        fixed_bytes: EXPORT_FIXED_BYTES,
        ..Target::new("export", files::list_exports, files::run_export)
    },
];
