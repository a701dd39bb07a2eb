//! Compiles the protobuf schema, without a system `protoc`.

use std::error::Error;
use std::path::PathBuf;

use buffa_codegen::BytesRepr;
use connectrpc_build::{CodeGenConfig, Config};

const SCHEMA_FILES: [&str; 6] = [
    "buttonwood/v1/types.proto",
    "buttonwood/v1/history.proto",
    "buttonwood/v1/statement.proto",
    "buttonwood/v1/chain_operator.proto",
    "buttonwood/v1/wind_down.proto",
    "buttonwood/v1/service.proto",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=proto");
    let mut compiler = protox::Compiler::new(["proto"])?;
    compiler.include_source_info(true).include_imports(true).open_files(SCHEMA_FILES)?;
    let descriptor_path = PathBuf::from(std::env::var("OUT_DIR")?).join("descriptors.bin");
    std::fs::write(&descriptor_path, compiler.encode_file_descriptor_set())?;

    let mut messages = CodeGenConfig::default();
    messages.preserve_unknown_fields = false;
    messages.generate_with_setters = false;
    messages.bytes_fields = vec![(".".into(), BytesRepr::Bytes)];
    // A misspelt JSON field is an error. The attribute has no effect on a message with a `oneof`,
    // so the schema has none.
    messages.message_attributes = vec![(".".into(), "#[serde(deny_unknown_fields)]".into())];
    Config::new()
        .buffa_config(messages)
        .generate_json(true)
        .emit_register_fn(false)
        .emit_rerun_directives(false)
        .descriptor_set(descriptor_path)
        .files(&SCHEMA_FILES)
        .include_file("_connectrpc.rs")
        .compile()?;
    Ok(())
}
