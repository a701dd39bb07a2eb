//! The test-only `buttonwood-next` executable: `buttonwood` with a further format version, as a next release has.

fn main() -> std::process::ExitCode {
    buttonwood_runtime::next_version::enable_next_version();
    buttonwood_cli::run_command_line()
}
