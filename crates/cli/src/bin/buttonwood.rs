//! The `buttonwood` executable.

fn main() -> std::process::ExitCode {
    buttonwood_cli::run_command_line()
}
