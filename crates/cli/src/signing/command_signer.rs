//! [`CommandSigner`]: runs the user's shell command for each signature.

use std::error::Error;
use std::process::Stdio;
use std::time::Duration;

use buttonwood_client::signing::{BoxFuture, HolderSigner, PreparedMessage};
use buttonwood_protocol::WalletMessage;
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::sync::Mutex;

use super::payloads::write_payloads;

/// Of a signature in any encoding.
pub const MAX_SIGNATURE_BYTES: u64 = 4_096;

pub struct CommandSigner {
    command: String,
    timeout: Duration,
    /// Locked while the command runs, because a hardware token serves one process at a time. After a
    /// failure it does not run again, because a token locks itself after a few wrong PINs.
    first_failure: Mutex<Option<String>>,
}

impl CommandSigner {
    pub fn new(command: &str, timeout: Duration) -> Self {
        Self { command: command.to_owned(), timeout, first_failure: Mutex::default() }
    }

    /// No error quotes the command, which may contain a PIN.
    async fn run_command(
        &self,
        message: &WalletMessage,
    ) -> Result<Vec<u8>, Box<dyn Error + Send + Sync>> {
        let (directory, mut prepared) =
            (tempfile::tempdir()?, PreparedMessage::new(message.clone())?);
        write_payloads(directory.path(), &prepared)?;
        // It shares standard input and error, so that it can ask for a PIN.
        let mut command = Command::new("/bin/sh");
        command.args(["-c", &self.command]).env("BUTTONWOOD_PAYLOAD", directory.path());
        let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (stdout, mut output) =
            (child.stdout.take().expect("standard output is a pipe"), Vec::new());
        stdout.take(MAX_SIGNATURE_BYTES).read_to_end(&mut output).await?;
        let status = child.wait().await?;
        if !status.success() {
            return Err(format!("the --signer command has ended with {status}").into());
        }
        prepared
            .add_signature(&output)
            .map_err(|error| format!("the --signer command's output: {}", error.message))?;
        Ok(output)
    }
}

impl HolderSigner for CommandSigner {
    fn request_signature<'a>(
        &'a self,
        message: &'a WalletMessage,
    ) -> BoxFuture<'a, Result<Vec<u8>, String>> {
        Box::pin(async {
            let mut first_failure = self.first_failure.lock().await;
            first_failure.clone().map_or(Ok(()), Err)?;
            let cause = match tokio::time::timeout(self.timeout, self.run_command(message)).await {
                Ok(Ok(signature)) => return Ok(signature),
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!(
                    "the --signer command has not ended within --timeout-seconds {}",
                    self.timeout.as_secs()
                ),
            };
            Err(first_failure.insert(cause).clone())
        })
    }
}
