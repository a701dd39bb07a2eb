//! Runs the binary, and starts a two-chain cluster.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, Deployment, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    create_key_file, generate_network,
};
use buttonwood_protocol::{
    Action, Allocation, Amount, ChainId, ClaimMode, Operation, OperationReceipt, Output,
    OutputTerms, TokenId,
};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_buttonwood");
/// Has a further format version, as the next release will.
pub const NEXT_EXECUTABLE: &str = env!("CARGO_BIN_EXE_buttonwood-next");
pub const TOKEN: TokenId = TokenId { issuer: ChainId(0), index: 0 };
/// Past 2^64.
pub const SUPPLY: u128 = 100_000_000_000_000_000_000;
/// Past 2^32.
pub const FIRST_POSITION: u64 = 5_000_000_000;
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns `buttonwood` with the space-separated `arguments`, to run in `directory`.
pub fn build_command(directory: &Path, arguments: &str) -> Command {
    build_command_of(EXECUTABLE, directory, arguments)
}

pub fn build_command_of(executable: &str, directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(executable);
    command.env_clear().env("TMPDIR", directory).current_dir(directory).args(arguments.split(' '));
    command
}

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn run(directory: &Path, arguments: &str) -> Outcome {
    run_executable(EXECUTABLE, directory, arguments)
}

pub fn run_executable(executable: &str, directory: &Path, arguments: &str) -> Outcome {
    Outcome::from_command(&mut build_command_of(executable, directory, arguments))
}

impl Outcome {
    pub fn from_command(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn expect_text(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:#?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_text()).unwrap()
    }

    /// For a command run with `--json`. Returns the whole report.
    #[track_caller]
    pub fn expect_error(self, exit_code: i32, code: &str, cause: &str) -> Value {
        assert_eq!(self.exit_code, Some(exit_code), "{self:#?}");
        let report: Value = serde_json::from_str(&self.stdout).unwrap();
        check_error(&report["error"], code, cause, matches!(exit_code, 4 | 130));
        report
    }
}

#[track_caller]
pub fn check_error(error: &Value, code: &str, cause: &str, is_retriable: bool) {
    assert_eq!(
        (&error["code"], &error["retriable"]),
        (&code.into(), &is_retriable.into()),
        "{error}"
    );
    assert!(error["message"].as_str().unwrap().contains(cause), "{error} lacks {cause:?}");
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Withdraws without the SDK's check of the destinations' policies.
pub async fn withdraw_unchecked(
    client: &Client,
    wallet: &Wallet,
    chain: ChainId,
    outputs: Vec<Output>,
) -> OperationReceipt {
    let (transfer_id, action) = (generate_transfer_id(), Action::Withdraw { outputs });
    let operation = Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
    client.submit(wallet.sign_operation(client.get_network_id(), operation)).await.unwrap()
}

/// On chain 0, Alice holds `SUPPLY` of `TOKEN`. She is the token authority of both chains. Her and
/// Bob's key files are in the directory.
pub struct Network {
    pub cluster: LocalCluster,
    pub client: Client,
    pub alice: Wallet,
    pub bob: Wallet,
    /// Last, so that it is removed after the nodes are gone.
    pub directory: TempDir,
}

pub fn generate_deployment(root: &Path, alice: &Wallet) -> (Deployment, LoopbackPorts) {
    generate_adjusted_deployment(root, alice, |_| {})
}

fn generate_adjusted_deployment(
    root: &Path,
    alice: &Wallet,
    adjust_spec: impl FnOnce(&mut NetworkSpec),
) -> (Deployment, LoopbackPorts) {
    let wallet = alice.get_address();
    let mut chains = vec![ChainSpec::new(wallet, Vec::new()); 2];
    chains[0].allocations.push(Allocation { wallet, token: TOKEN, amount: Amount(SUPPLY) });
    chains[0].first_position.0 = FIRST_POSITION;
    let mut ports = LoopbackPorts::new(PortRange::Temporary);
    let mut spec = NetworkSpec::new(chains);
    adjust_spec(&mut spec);
    (generate_network(root, spec, |node| ports.allocate_node_addresses(node)).unwrap(), ports)
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with_spec(|_| {}).await
    }

    pub async fn start_with_spec(adjust_spec: impl FnOnce(&mut NetworkSpec)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (alice, bob) = (Wallet::from_seed([1; 32]), Wallet::from_seed([2; 32]));
        create_key_file(&directory.path().join("alice.key"), alice.get_key()).unwrap();
        create_key_file(&directory.path().join("bob.key"), bob.get_key()).unwrap();
        let (deployment, ports) =
            generate_adjusted_deployment(directory.path(), &alice, adjust_spec);
        let urls = deployment.list_gateway_urls();
        let cluster =
            LocalCluster::start(deployment, ports, ClusterOptions::new(EXECUTABLE)).await.unwrap();
        let client = Client::connect(&urls, ClientSettings::default()).await.unwrap();
        Self { cluster, client, alice, bob, directory }
    }

    pub fn get_url(&self) -> String {
        self.cluster.get_deployment().list_gateway_urls().remove(0)
    }

    pub fn run_text(&self, arguments: &str) -> Outcome {
        run(self.directory.path(), &format!("{arguments} --url {}", self.get_url()))
    }

    pub fn run(&self, arguments: &str) -> Outcome {
        self.run_text(&format!("{arguments} --json"))
    }

    /// Returns a payment to Bob on chain 1.
    pub fn build_output(&self, amount: u128, claim_mode: ClaimMode) -> Output {
        let recipient = self.bob.get_address();
        Output {
            destination: ChainId(1),
            recipient,
            token: TOKEN,
            amount: Amount(amount),
            claim_mode,
            reference: None,
            terms: OutputTerms::Final,
        }
    }

    /// Checks that Alice has paid `debited` on chain 0, and that Bob holds `credited` on chain 1.
    pub async fn check_balances(&self, debited: u128, credited: u128) {
        let alice = self.client.get_balance(ChainId(0), self.alice.get_address(), TOKEN).await;
        let bob = self.client.get_balance(ChainId(1), self.bob.get_address(), TOKEN).await;
        assert_eq!((alice, bob), (Ok(Amount(SUPPLY - debited)), Ok(Amount(credited))));
    }
}
