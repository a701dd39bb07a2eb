//! [`Connection`]: length-prefixed borsh messages between the coordinator and another process of a
//! run. It is not authenticated, and no message makes its receiver start a program.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::external_faults::FaultMark;

/// Holds a genesis with the highest number of chains.
const MAX_MESSAGE_BYTES: u32 = 64 << 20;
const COPY_BUFFER_BYTES: usize = 1 << 20;
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How long the processes of a run wait for each other to start.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(600);

/// The first message of a connection.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Greeting {
    LoadMachine { trace_checksum: u32 },
    Monitor,
    Fault(FaultMark),
}

pub(super) struct Connection {
    stream: TcpStream,
    peer: String,
}

impl Connection {
    pub fn new(stream: TcpStream, peer: String) -> anyhow::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, peer })
    }

    /// Retries for `timeout`, because the coordinator may start later.
    pub async fn connect(
        address: &str,
        greeting: &Greeting,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let deadline = Instant::now() + timeout;
        let stream = loop {
            match TcpStream::connect(address).await {
                Err(error)
                    if error.kind() == std::io::ErrorKind::ConnectionRefused
                        && Instant::now() < deadline =>
                {
                    sleep(CONNECT_RETRY_INTERVAL).await
                }
                result => {
                    break result
                        .with_context(|| format!("cannot connect to coordinator {address}"))?;
                }
            }
        };
        let mut connection = Self::new(stream, format!("coordinator {address}"))?;
        connection.send_message(greeting).await?;
        Ok(connection)
    }

    fn describe_loss(&self) -> String {
        format!("the connection with {} failed", self.peer)
    }

    pub async fn send_message(&mut self, message: &impl BorshSerialize) -> anyhow::Result<()> {
        let frame = borsh::to_vec(&borsh::to_vec(message)?)?;
        self.stream.write_all(&frame).await.with_context(|| self.describe_loss())
    }

    pub async fn receive_message<T: BorshDeserialize>(&mut self) -> anyhow::Result<T> {
        let receive = async {
            let length = self.stream.read_u32_le().await?;
            ensure!(length <= MAX_MESSAGE_BYTES, "length {length} exceeds {MAX_MESSAGE_BYTES}");
            let mut bytes = vec![0; length as usize];
            self.stream.read_exact(&mut bytes).await?;
            Ok(borsh::from_slice(&bytes)?)
        };
        receive.await.with_context(|| self.describe_loss())
    }

    /// Receives an answer that may be a refusal with its cause.
    pub async fn receive_answer<T: BorshDeserialize>(&mut self) -> anyhow::Result<T> {
        let answer = self.receive_message::<Result<T, String>>().await?;
        answer.map_err(|cause| anyhow::anyhow!("{} refused: {cause}", self.peer))
    }

    pub async fn send_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let file = File::open(path).await?;
        self.send_message(&file.metadata().await?.len()).await?;
        let mut reader = BufReader::with_capacity(COPY_BUFFER_BYTES, file);
        copy_buf(&mut reader, &mut self.stream).await.with_context(|| self.describe_loss())?;
        Ok(())
    }

    pub async fn receive_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let length = self.receive_message::<u64>().await?;
        let receive = async {
            let mut file = File::create(path).await?;
            let mut reader =
                BufReader::with_capacity(COPY_BUFFER_BYTES, (&mut self.stream).take(length));
            let copied = copy_buf(&mut reader, &mut file).await?;
            ensure!(copied == length, "it ended after {copied} of {length} bytes");
            Ok(file.flush().await?)
        };
        receive.await.with_context(|| format!("cannot receive {}", path.display()))
    }
}
