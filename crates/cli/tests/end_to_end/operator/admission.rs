//! A member's chain joins four hosts that carry transfers.

use std::fs;

use buttonwood_client::{Client, Wallet};
use buttonwood_deployment::{Admission, create_key_file};
use buttonwood_protocol::{
    Amount, ChainId, ClaimMode, NodeId, OperationReceipt, Output, OutputTerms, TokenId,
};

use crate::harness::{Outcome, TOKEN, wait_until, withdraw_unchecked};
use crate::hosts::{CHAIN_COUNT, Hosts, Load, get_wallet};

pub const CHAIN: ChainId = ChainId(CHAIN_COUNT);
const OWN_TOKEN: TokenId = TokenId { issuer: CHAIN, index: 0 };
pub const MEMBER_HOSTS: [&str; 4] = ["127.0.0.21", "127.0.0.22", "127.0.0.23", "127.0.0.24"];

impl Hosts {
    /// Uses two ports of the block that this value has reserved.
    fn format_replica(&self, host: &str) -> String {
        let record = self.open_deployment().get_record(NodeId::Gateway(0)).unwrap().record;
        let addresses = [record.address, record.public_address.unwrap()];
        addresses.map(|address| format!("{host}:{}", address.rsplit_once(':').unwrap().1)).join(",")
    }

    pub fn start_member_host(&mut self, host: &'static str) {
        self.copy_files(&format!("member/hosts/at-{host}"), &format!("{host}/bundle"));
        self.start_host(host);
    }
}

pub async fn withdraw(
    client: &Client,
    sender: &Wallet,
    (source, destination): (ChainId, ChainId),
    token: TokenId,
) -> OperationReceipt {
    let (recipient, claim_mode) = (get_wallet(3).get_address(), ClaimMode::Automatic);
    let output = Output {
        destination,
        recipient,
        token,
        amount: Amount(5),
        claim_mode,
        reference: None,
        terms: OutputTerms::Final,
    };
    withdraw_unchecked(client, sender, source, vec![output]).await
}

/// Sends 5 of the member's token to each other chain and back.
async fn exchange_own_token(client: &Client) {
    for other in (0..CHAIN_COUNT).map(ChainId) {
        for route in [(CHAIN, other), (other, CHAIN)] {
            let receipt = withdraw(client, &get_wallet(3), route, OWN_TOKEN).await;
            client.wait_for_settlement(&receipt).await.unwrap();
        }
    }
}

pub fn install_admission(hosts: &Hosts, arguments: &str) -> Outcome {
    let admission = Admission::read(&hosts.get_path("admission.bin")).unwrap();
    let network = admission.genesis.compute_network_id();
    hosts.run(&format!("member install {arguments} --network {network}"))
}

pub fn admit_member(hosts: &Hosts) {
    let replicas =
        MEMBER_HOSTS[..3].iter().map(|host| format!("--replica {}", hosts.format_replica(host)));
    let replicas = Vec::from_iter(replicas).join(" ");
    let request = format!("member request --token-authority {}", get_wallet(3).get_address());
    hosts.run(&request).expect_error(3, "CHANGE_REFUSED", "expected 3 replicas");
    let first = hosts.run(&format!("{request} {replicas}")).expect_json();
    assert_eq!(hosts.run(&format!("{request} {replicas}")).expect_json(), first);

    // As a mail client on another system saves it.
    let text = fs::read_to_string(hosts.get_path("member/request.toml")).unwrap();
    let saved = format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"));
    fs::write(hosts.get_path("request.toml"), saved).unwrap();
    let report = hosts.apply_change("admit-chain request.toml --output-file admission.bin");
    assert_eq!(report["chain"], CHAIN.0);
    let admission = fs::read(hosts.get_path("admission.bin")).unwrap();
    for entry in fs::read_dir(hosts.get_path("member/keys")).unwrap() {
        let secret = fs::read_to_string(entry.unwrap().path()).unwrap();
        assert!(!text.contains(secret.trim()) && !hex::encode(&admission).contains(secret.trim()));
    }

    fs::write(hosts.get_path("copy.toml"), text.replace("127.0.0.2", "127.0.0.3")).unwrap();
    let outcome = hosts.run_operator("admit-chain copy.toml --output-file other.bin");
    outcome.expect_error(3, "CHANGE_REFUSED", "is or was the key of chain-4");
    let outcome = hosts.run(&format!("member install admission.bin --network {}", "0".repeat(64)));
    outcome.expect_error(2, "INVALID_ARGUMENT", "the admission is to network");
    hosts.run("member install admission.bin").expect_error(2, "INVALID_ARGUMENT", "pass --network");
    install_admission(hosts, "admission.bin").expect_json();
    hosts.run("member install admission.bin").expect_json();
}

fn admit_other_software(hosts: &Hosts) {
    hosts
        .run(&format!("member --deployment other request --ledger-hash {}", "07".repeat(32)))
        .expect_json();
    let outcome = install_admission(hosts, "admission.bin --deployment other");
    outcome.expect_error(3, "CHANGE_REFUSED", "admitted for another request");
    hosts.apply_change("admit-chain other/request.toml --output-file other.bin");
    install_admission(hosts, "other.bin --deployment other").expect_json();
    let registry = Admission::read(&hosts.get_path("other.bin")).unwrap().build_registry().unwrap();
    assert_eq!(registry.get_first_header(ChainId(5)).unwrap().ledger_hash, [7; 32]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn admitted_chain_exchanges_tokens_through_restarts_and_a_replacement() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    let load = Load::start(&client);
    let process_ids = hosts.get_process_ids();
    admit_member(&hosts);
    MEMBER_HOSTS[..3].iter().for_each(|host| hosts.start_member_host(host));
    for _ in 0..2 {
        assert_eq!(hosts.run("member init").expect_json()["chain"], CHAIN.0);
    }

    create_key_file(&hosts.get_path("authority.key"), get_wallet(3).get_key()).unwrap();
    hosts
        .run_client("token create --key authority.key --chain 4 --index 0 --amount 100base")
        .expect_json();
    let unlisted = withdraw(&client, &get_wallet(3), (CHAIN, ChainId(0)), OWN_TOKEN).await;
    let position = unlisted.get_exits()[0].position;
    let outcome = hosts.run_client(&format!("claim --source 4 --position {position}"));
    assert!(outcome.stdout.contains("REFUSED_BY_POLICY"), "{outcome:?}");
    hosts.apply_change("list-token 4:0 --symbol OWN --decimals 0");
    client.wait_for_settlement(&unlisted).await.unwrap();
    exchange_own_token(&client).await;
    assert_eq!(hosts.get_process_ids(), process_ids);

    // No bundle of the operator is copied again, and one host misses the replacement.
    hosts.restart_all_hosts();
    exchange_own_token(&client).await;
    hosts.kill_host(MEMBER_HOSTS[1]);
    hosts.stop_host("a2");
    hosts
        .run(&format!("member replace 1 --replica {}", hosts.format_replica(MEMBER_HOSTS[3])))
        .expect_json();
    let replace = "member/request.toml --output-file admission.bin";
    let outcome = hosts.run_operator(&format!("replace-replica 3 {replace}"));
    outcome.expect_error(3, "CHANGE_REFUSED", "chain 3 was not admitted with key");
    hosts.run_operator(&format!("replace-replica 4 {replace}")).expect_json();
    hosts.run("member install admission.bin").expect_json();
    hosts.start_member_host(MEMBER_HOSTS[3]);
    hosts.start_host("a2");
    for url in hosts.open_deployment().list_gateway_urls() {
        wait_until("the gateway sees three participating replicas", || {
            let outcome = hosts.run(&format!("status --chain 4 --check --url {url}"));
            outcome.exit_code == Some(0)
        });
    }
    hosts.kill_host(MEMBER_HOSTS[0]);
    exchange_own_token(&client).await;
    load.stop_and_check_balances(&client).await;

    let receipt = withdraw(&client, &get_wallet(1), (ChainId(0), CHAIN), TOKEN).await;
    client.wait_for_settlement(&receipt).await.unwrap();
    for (token, expected) in [(TOKEN, 5), (OWN_TOKEN, 95)] {
        let balance = client.get_balance(CHAIN, get_wallet(3).get_address(), token).await;
        assert_eq!(balance, Ok(Amount(expected)));
    }
    hosts.run_client("export --chain 4 --output-file chain-4.export").expect_json();
    hosts.run(&format!("audit chain-4.export --network {}", client.get_network_id())).expect_json();
    admit_other_software(&hosts);
}
