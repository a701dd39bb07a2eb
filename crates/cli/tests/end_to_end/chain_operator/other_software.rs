//! The example chain joins a running network, and uses only its public API.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output};

use buttonwood_client::messages::aggregator::AttestedHeader;
use buttonwood_client::{ErrorCode, HubClient};
use buttonwood_deployment::read_key_file;
use buttonwood_protocol::{
    ChainId, ChainState, EpochInput, Height, NoSource, SignedHeader, Witness,
};

use super::Payments;
use crate::harness::{EXECUTABLE, Network, TOKEN, wait_until};

const CHAIN: ChainId = ChainId(2);
const EXAMPLE: &str = "buttonwood-example-chain";
const OPERATOR: &str = "operator --deployment .";

/// Cargo builds only a test's own package's binaries. These arguments select the features of
/// `cargo test --workspace`, so that nothing is compiled twice.
fn build_example() {
    let directory = Path::new(EXECUTABLE).parent().unwrap();
    let profile = directory.file_name().unwrap().to_str().unwrap().replace("debug", "dev");
    // Cargo sets these variables for this test. The build script of `ring` watches them, so they would
    // rebuild it and all that depends on it.
    let prefixes = ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"];
    let is_kept = |name: &str| !prefixes.iter().any(|prefix| name.starts_with(prefix));
    let status = Command::new(env!("CARGO"))
        .env_clear()
        .envs(std::env::vars().filter(|(name, _)| is_kept(name)))
        .args(["build", "--quiet", "--workspace", "--bin", EXAMPLE, "--test", "end_to_end"])
        .args(["--profile", &profile, "--target-dir"])
        .arg(directory.parent().unwrap())
        .status();
    assert!(status.unwrap().success(), "cannot build {EXAMPLE}");
}

struct Example<'a> {
    network: &'a Network,
    key_file: String,
}

/// Kills the process when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Example<'_> {
    fn build_command(&self, arguments: &str) -> Command {
        let (url, id) = (self.network.get_url(), self.network.client.get_network_id());
        let options = format!("--url {url} --network {id} --chain 2 --key-file {}", self.key_file);
        let mut command = Command::new(Path::new(EXECUTABLE).with_file_name(EXAMPLE));
        command.current_dir(self.network.directory.path());
        command.args(format!("{options} --data-directory {arguments}").split(' '));
        command
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        let convert = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if status.success() { Ok(convert(stdout)) } else { Err(convert(stderr)) }
    }

    fn wait_for_balance(&self, expected: &str) {
        let arguments = format!("journal balance {TOKEN}");
        wait_until("the example has the balance", || self.run(&arguments).unwrap() == expected);
    }

    fn format_withdrawal(&self, id: u128, amount: u128) -> String {
        format!(
            "journal withdraw --id {id:032x} --destination 1 --to {} --token {TOKEN} \
             --base-units {amount} --output-file {id}.proof",
            self.network.bob.get_address()
        )
    }
}

async fn check_refusals(network: &Network, example: &Example<'_>) {
    let client = &network.client;
    client.get_network_info().await.unwrap();
    let key = read_key_file(&network.directory.path().join(&example.key_file)).unwrap();
    let stranger = HubClient::new(client.clone(), CHAIN, network.bob.get_key().clone());
    assert_eq!(stranger.get_chain_view().await.unwrap_err().code, ErrorCode::InvalidSignature);

    let hub = HubClient::new(client.clone(), CHAIN, key.clone());
    let (_, foreign) = client.get_witness(ChainId(0), Height(1)).await.unwrap();
    assert_eq!(hub.check_witness(&foreign).await.unwrap_err().code, ErrorCode::PermissionDenied);
    let signed =
        SignedHeader::sign(foreign.execute().unwrap().header, client.get_network_id(), &key);
    let error = hub.submit_headers(&[AttestedHeader { signed, attestations: Vec::new() }]).await;
    assert_eq!(error.unwrap_err().code, ErrorCode::PermissionDenied);

    let mut state =
        ChainState::open(hub.get_chain_view().await.unwrap().header, Vec::new()).unwrap();
    // Registry version 0 does not list the chain.
    let input = EpochInput::default();
    let witness = Witness::new(state.execute(&input, &NoSource).unwrap().1, input);
    assert_eq!(hub.check_witness(&witness).await.unwrap_err().code, ErrorCode::InvalidProof);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn example_chain_exchanges_tokens_and_never_equivocates() {
    build_example();
    let network = Network::start().await;
    let (root, payments) = (network.directory.path(), Payments::start(&network));
    let request = network.run(&format!("member request --ledger-hash {}", "00".repeat(32)));
    let key_file =
        format!("member/keys/{}.key", request.expect_json()["public_key"].as_str().unwrap());
    let admit = format!("{OPERATOR} admit-chain member/request.toml --output-file admission.bin");
    network.run(&admit).expect_json();
    let network_id = network.client.get_network_id();
    network.run(&format!("member install admission.bin --network {network_id}")).expect_json();
    network.run(&format!("{OPERATOR} set-threshold 2")).expect_json();
    let example = Example { network: &network, key_file };
    check_refusals(&network, &example).await;

    let process = Process(example.build_command("journal run").spawn().unwrap());
    let transfer = format!(
        "transfer --key alice.key --chain 0 --destination 2 --token {TOKEN} --amount 50base --to {}",
        network.bob.get_address()
    );
    for expected in ["50", "100"] {
        assert!(network.run(&transfer).expect_text().contains("runs other software"));
        example.wait_for_balance(expected);
    }
    network.run("status --replicas --check").expect_json();
    network.run("status --chain 2 --check").expect_json();
    let exported = network.run("export --all-chains --output-directory .").expect_json();
    assert_eq!(exported["exports"].as_array().unwrap().len(), 2);
    let reconcile =
        format!("reconcile chain-0-from-1.export chain-1-from-1.export --network {network_id}");
    network.run(&reconcile).expect_error(8, "RECONCILIATION_INCOMPLETE", "2 cannot be exported");
    network.run("claim-proof --source 2 --position 0").expect_error(
        3,
        "NOT_FOUND",
        "other software",
    );
    drop(process);

    // The process dies after it has signed a header that is not certified.
    network.run(&format!("{OPERATOR} pause-chain 2")).expect_json();
    let withdrawal = example.format_withdrawal(1, 30);
    let process = Process(example.build_command(&withdrawal).spawn().unwrap());
    let count_records = |prefix| {
        let names =
            fs::read_dir(root.join("journal")).unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_str().unwrap().starts_with(prefix)).count()
    };
    wait_until("an epoch is pending", || count_records("input-") > count_records("certificate-"));
    drop(process);
    network.run(&format!("{OPERATOR} resume-chain 2")).expect_json();
    example.run(&withdrawal).unwrap();

    // It dies after the certification, before it has stored the certificate.
    fs::remove_file(root.join(format!("journal/certificate-{}", count_records("input-")))).unwrap();
    let key = network.run("add-key aggregator --key-file next.key --deployment .").expect_json();
    let key = key["public_key"].as_str().unwrap();
    network.run(&format!("{OPERATOR} rotate-key aggregator --public-key {key}")).expect_json();
    for _ in 0..2 {
        example.run(&withdrawal).unwrap();
        network.run("claim 1.proof").expect_json();
    }
    assert!(
        example.run(&example.format_withdrawal(1, 31)).unwrap_err().contains("another withdrawal")
    );
    let key_text = fs::read(root.join(&example.key_file)).unwrap();
    let result = example.run(&withdrawal.replace("1.proof", &example.key_file));
    assert!(result.unwrap_err().contains("holds no proof"));
    assert_eq!(fs::read(root.join(&example.key_file)).unwrap(), key_text);
    assert!(example.run(&example.format_withdrawal(2, 71)).unwrap_err().contains("than it holds"));
    assert!(example.run(&format!("lost balance {TOKEN}")).unwrap_err().contains("prevent a fork"));
    example.wait_for_balance("70");

    let paid = payments.stop().await;
    network.check_balances(paid + 100, paid + 30).await;
    assert!(network.client.get_network_status().await.unwrap().chains[2].equivocation.is_none());

    network.run(&format!("{OPERATOR} close-chain 1")).expect_json();
    assert!(example.run(&example.format_withdrawal(3, 5)).unwrap_err().contains("1 is closed"));
    example.wait_for_balance("70");

    // A repeat must not return a proof from a journal that the aggregator does not confirm.
    let status = Command::new("cp").args(["-r", "journal", "stale"]).current_dir(root).status();
    assert!(status.unwrap().success());
    example.wait_for_balance("70");
    let repeat = example.run(&withdrawal.replacen("journal", "stale", 1));

    // Some epoch credits more than one epoch of a source.
    (0..30).for_each(|_| drop(network.run(&transfer).expect_json()));
    let mut balances = vec![70];
    wait_until("the backlog is credited", || {
        balances.push(example.run(&format!("journal balance {TOKEN}")).unwrap().parse().unwrap());
        balances.ends_with(&[70 + 30 * 50])
    });
    let is_batched = balances.windows(2).any(|pair| pair[1] - pair[0] > 50);
    assert_eq!(
        (repeat.is_err_and(|error| error.contains("prevent a fork")), is_batched),
        (true, true)
    );
}
