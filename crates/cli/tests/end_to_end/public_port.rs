//! The public port's TLS, limits for each client and CORS.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use buttonwood_client::{Client, ClientSettings, TrustRoots, generate_transfer_id};
use buttonwood_deployment::list_replicas;
use buttonwood_gateway::GatewaySettings;
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustix::process::{Pid, Signal, kill_process};

use crate::curl::{Response, is_ready, run_curl, sum_series};
use crate::harness::{Network, TIMEOUT, build_command, run, wait_until};

const GATEWAY: NodeId = NodeId::Gateway(1);

/// A certificate for 127.0.0.1 from a new authority.
struct Identity {
    authority_pem: String,
    certificate_pem: String,
    key_pem: String,
}

impl Identity {
    fn generate(authority_name: &str) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, authority_name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        let certificate_pem = parameters.signed_by(&key, &authority).unwrap().pem();
        Self { authority_pem: authority.pem(), certificate_pem, key_pem: key.serialize_pem() }
    }
}

fn write_file(network: &Network, name: &str, text: &str) -> PathBuf {
    let path = network.directory.path().join(name);
    fs::write(&path, text).unwrap();
    path
}

pub fn restart_with_settings(network: &Network, node: NodeId, settings: GatewaySettings) {
    let cluster = &network.cluster;
    cluster.get_deployment().edit_config(node, |config| config.gateway = Some(settings)).unwrap();
    cluster.restart_node(node).unwrap();
    wait_until(&format!("{node} is ready"), || is_ready(cluster, node));
}

/// Restarts `node` with the network's certificate, whose authority is in `ca.pem`. Returns its URL.
pub fn enable_tls(network: &Network, node: NodeId) -> String {
    if !network.directory.path().join("ca.pem").exists() {
        let identity = Identity::generate("first");
        write_file(network, "ca.pem", &identity.authority_pem);
        write_file(network, "certificate.pem", &identity.certificate_pem);
        write_file(network, "key.pem", &identity.key_pem);
    }
    let settings = GatewaySettings {
        tls_certificate_file: Some("../../certificate.pem".into()),
        tls_key_file: Some("../../key.pem".into()),
        ..Default::default()
    };
    restart_with_settings(network, node, settings);
    get_url(network, node)
}

fn get_url(network: &Network, node: NodeId) -> String {
    network.cluster.get_deployment().get_public_url(node).unwrap()
}

fn call_api(url: &str, options: &[&str]) -> Result<Response, String> {
    let url = format!("{url}/buttonwood.v1.Buttonwood/GetNetworkInfo");
    run_curl(
        &url,
        &[&["--header", "Content-Type: application/json", "--data", "{}"], options].concat(),
    )
}

async fn connect_with_authority(network: &Network, url: &str) -> Client {
    let pem = fs::read_to_string(network.directory.path().join("ca.pem")).unwrap();
    let trust_roots = TrustRoots::from_pem(&pem).unwrap();
    Client::connect(&[url], ClientSettings { trust_roots, ..Default::default() }).await.unwrap()
}

async fn settle_transfer(network: &Network, client: &Client) {
    let outputs = vec![network.build_output(1, ClaimMode::Automatic)];
    let receipt =
        client.withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs).await.unwrap();
    client.wait_for_settlement(&receipt).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_serves_tls_and_follows_its_certificate_files() {
    let network = Network::start().await;
    let (url, directory) = (enable_tls(&network, GATEWAY), network.directory.path());
    let call_trusting = |authority_file: &str, options: &[&str]| {
        let path = directory.join(authority_file);
        call_api(&url, &[&["--cacert", path.to_str().unwrap()], options].concat())
    };
    for (options, status_line) in [
        (&["--http2"][..], "http/2 200"),
        (&["--http1.1"], "http/1.1 200"),
        (&["--http2", "--tls-max", "1.2"], "http/2 200"),
    ] {
        assert!(call_trusting("ca.pem", options).unwrap().head.starts_with(status_line));
    }
    call_api(&url.replace("https:", "http:"), &[]).unwrap_err();
    let client = connect_with_authority(&network, &url).await;
    settle_transfer(&network, &client).await;

    let command = format!("balance {} --chain 1 --json --url {url}", network.bob.get_address());
    run(directory, &format!("{command} --ca-file ca.pem")).expect_json();
    run(directory, &command).expect_error(2, "INVALID_ARGUMENT", "UnknownIssuer");
    run(directory, &format!("{command} --ca-file key.pem")).expect_error(
        2,
        "INVALID_ARGUMENT",
        "key.pem",
    );
    let output =
        build_command(directory, &command).env("SSL_CERT_FILE", "ca.pem").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    let renewed = Identity::generate("second");
    write_file(&network, "renewed-ca.pem", &renewed.authority_pem);
    let saved_on_windows = format!("\u{feff}{}\n", renewed.certificate_pem).replace('\n', "\r\n");
    write_file(&network, "certificate.pem", &saved_on_windows);
    let has_reload_failed =
        || sum_series(&network.cluster, &[GATEWAY], "buttonwood_api_tls_reload_failed") == 1.0;
    wait_until("the gateway finds that the key does not match", has_reload_failed);
    assert_eq!(call_trusting("ca.pem", &[]).unwrap().status, 200);
    write_file(&network, "key.pem", &renewed.key_pem);
    wait_until("the new certificate is served", || call_trusting("renewed-ca.pem", &[]).is_ok());
    assert!(!has_reload_failed());
    call_trusting("ca.pem", &[]).unwrap_err();
    // This client trusts only the first authority, so its connection has survived the renewal.
    settle_transfer(&network, &client).await;
    network.check_balances(2, 2).await;

    network.cluster.kill_node(GATEWAY).unwrap();
    write_file(&network, "key.pem", &Identity::generate("third").key_pem);
    let outcome = run(directory, &format!("node --json --config nodes/{GATEWAY}/node.toml"));
    outcome.expect_error(5, "CONFIG_INVALID_VALUE", "tls_key_file does not suit");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_follows_a_replica_to_its_sequencer_over_tls() {
    let network = Network::start().await;
    let group = GroupId::Chain(ChainId(0));
    let urls = Vec::from_iter(list_replicas(group).map(|node| (node, enable_tls(&network, node))));
    let sequencer = network.cluster.find_leader(group, TIMEOUT).await.unwrap();
    let (_, follower_url) = urls.iter().find(|(node, _)| *node != sequencer).unwrap();
    let client = connect_with_authority(&network, follower_url).await;
    let outputs = vec![network.build_output(1, ClaimMode::Manual)];
    client.withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs).await.unwrap();
    network.check_balances(1, 0).await;
}

/// Linux gives the loopback interface all of 127.0.0.0/8, so each of those addresses is a client.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn limits_hold_one_address_and_spare_the_others() {
    let network = Network::start().await;
    let settings = GatewaySettings {
        max_connections_per_client: 3,
        requests_per_second_per_client: 1,
        shared_requests_per_second: 0,
        trusted_proxies: vec!["127.0.1.0/24".to_owned()],
        ..Default::default()
    };
    restart_with_settings(&network, GATEWAY, settings);
    let url = get_url(&network, GATEWAY);
    let call_from = |source: &str, forwarded_for: &str| {
        call_api(
            &url,
            &["--interface", source, "--header", &format!("X-Forwarded-For: {forwarded_for}")],
        )
    };

    let mut held = Vec::new();
    for source in ["127.0.0.2", "127.0.1.1"].repeat(3) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(format!("{source}:0").parse().unwrap()).unwrap();
        held.push(socket.connect(url["http://".len()..].parse().unwrap()).await.unwrap());
    }
    call_from("127.0.0.2", "").unwrap_err();
    assert_eq!(call_from("127.0.0.3", "").unwrap().status, 200);
    assert_eq!(call_from("127.0.1.1", "").unwrap().status, 200);
    drop(held);
    wait_until("the address may connect again", || call_from("127.0.0.2", "").is_ok());

    // Each call has a new connection. An untrusted peer's header is ignored.
    for (source, prefix, client) in
        [("127.0.0.4", "192.0.2.", "127.0.0.4"), ("127.0.1.1", "2001:db8::", "2001:db8::")]
    {
        let mut call_count = 0;
        wait_until("a request is refused", || {
            call_count += 1;
            call_from(source, &format!("{prefix}{}", call_count % 250)).is_ok_and(|response| {
                response.status == 429 && response.body.contains(&format!("client {client}"))
            })
        });
        assert!(call_count > 10, "the burst is 10 requests, but request {call_count} was refused");
    }
    assert_eq!(call_from("127.0.0.5", "").unwrap().status, 200);
    assert_eq!(call_from("127.0.1.1", "2001:db8:1::1").unwrap().status, 200);
    for limit in ["max_connections_per_client", "requests_per_second_per_client"] {
        let series = format!("buttonwood_api_refusals_total{{limit=\"{limit}\"}}");
        assert!(sum_series(&network.cluster, &[GATEWAY], &series) > 0.0, "{limit}");
    }
}

#[tokio::test]
async fn only_listed_origins_pass_cors() {
    const ORIGIN: &str = "https://wallet.example";
    let network = Network::start().await;
    let allowed_origins = vec![format!("{ORIGIN}/")];
    restart_with_settings(
        &network,
        GATEWAY,
        GatewaySettings { allowed_origins, ..Default::default() },
    );
    let preflight = [
        "--request",
        "OPTIONS",
        "--header",
        "Access-Control-Request-Method: POST",
        "--header",
        "Access-Control-Request-Headers: content-type,connect-protocol-version",
    ];
    let fetch_head = |node, origin, options: &[&str]| {
        let origin = format!("Origin: {origin}");
        call_api(&get_url(&network, node), &[options, &["--header", &origin]].concat())
            .unwrap()
            .head
    };
    let malformed = ["--data", "malformed"];
    for options in [&preflight[..], &[], &malformed] {
        let head = fetch_head(GATEWAY, ORIGIN, options);
        assert!(head.contains(&format!("access-control-allow-origin: {ORIGIN}\r\n")), "{head}");
        assert!(!fetch_head(GATEWAY, "https://other.example", options).contains("allow-origin"));
        assert!(!fetch_head(NodeId::Gateway(0), ORIGIN, options).contains("allow-origin"));
    }
    let head = fetch_head(GATEWAY, ORIGIN, &preflight);
    assert!(head.contains("allow-headers: content-type,connect-protocol-version"), "{head}");
}

/// Returns a connection whose request the server has begun to handle, and whose body is not yet sent.
fn begin_call(address: &str) -> TcpStream {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let head = "POST /buttonwood.v1.Buttonwood/GetNetworkInfo HTTP/1.1\r\nHost: gateway\r\n\
        Content-Type: application/json\r\nContent-Length: 2\r\nExpect: 100-continue\r\n\r\n";
    socket.write_all(head.as_bytes()).unwrap();
    let mut response = [0; 25];
    socket.read_exact(&mut response).unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn sigterm_closes_the_port_and_lets_calls_in_flight_finish() {
    const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
    let network = Network::start().await;
    let url = get_url(&network, GATEWAY);
    let address = &url["http://".len()..];
    let (mut call, _stalled_call) = (begin_call(address), begin_call(address));

    let process_id = network.cluster.get_process_id(GATEWAY).unwrap();
    let signalled_at = Instant::now();
    kill_process(Pid::from_raw(process_id as i32).unwrap(), Signal::TERM).unwrap();
    wait_until("the port is closed", || TcpStream::connect(address).is_err());
    let mut response = String::new();
    let result = call.write_all(b"{}").and_then(|()| call.read_to_string(&mut response));
    // On a busy machine the drain can time out first.
    let has_timed_out = signalled_at.elapsed() >= DRAIN_TIMEOUT;
    assert!(response.starts_with("HTTP/1.1 200") || has_timed_out, "{result:?}: {response}");

    let mut exit = None;
    wait_until("the gateway exits despite the stalled call", || {
        exit = network.cluster.check_nodes().err();
        exit.is_some()
    });
    let message = exit.unwrap().to_string();
    assert!(message.starts_with("gateway-1 exited (exit status: 0)"), "{message}");
    assert!(
        signalled_at.elapsed() >= DRAIN_TIMEOUT,
        "the gateway did not wait for the stalled call"
    );
}
