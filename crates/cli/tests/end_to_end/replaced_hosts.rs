//! Hosts that a recovery has replaced return, and reach each other.

use buttonwood_client::{Client, ClientSettings};

use crate::harness::{run, wait_until};
use crate::hosts::{HOSTS, Hosts, Load};

const NEW_HOSTS: [&str; 4] = ["a3", "b3", "c3", "a4"];

fn wait_until_fenced(hosts: &Hosts, urls: &[String]) {
    for url in urls {
        wait_until("the replaced node refuses calls", || {
            let arguments = format!("token list --url {url} --json --timeout-seconds 1");
            let outcome = run(hosts.directory.path(), &arguments);
            outcome.exit_code == Some(4) && outcome.stdout.contains("was replaced")
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_hosts_confirm_no_transfer_after_a_recovery() {
    let mut hosts = Hosts::start();
    let old_urls = hosts.open_deployment().list_gateway_urls();
    hosts.run("deploy backup --output-directory backup").expect_json();
    HOSTS.into_iter().for_each(|host| hosts.stop_host(host));
    for ((old_host, new_host), index) in HOSTS.into_iter().zip(NEW_HOSTS).zip(10..) {
        let arguments = format!("{old_host} --name {new_host} --address 127.0.0.{index}");
        hosts.run(&format!("deploy replace-host {arguments}")).expect_json();
    }
    let key =
        hosts.run("add-key aggregator --key-file next.key --deployment deployment").expect_json();
    for host in NEW_HOSTS {
        hosts.copy_bundle(host);
        let arguments = format!("--bundle {host}/bundle --data-directory {host}/data");
        hosts.run(&format!("host restore backup {arguments}")).expect_json();
        hosts.start_host(host);
    }
    let key = key["public_key"].as_str().unwrap();
    hosts
        .run(&format!("operator accept-loss --public-key {key} --deployment deployment"))
        .expect_json();

    HOSTS.into_iter().for_each(|host| hosts.start_host(host));
    wait_until_fenced(&hosts, &old_urls);
    let urls = [old_urls.clone(), hosts.open_deployment().list_gateway_urls()].concat();
    let client = Client::connect(&urls, ClientSettings::default()).await.unwrap();
    Load::start(&client).stop_and_check_balances(&hosts.connect_client().await).await;

    // The fence outlasts a restart at which no replacement runs.
    NEW_HOSTS.into_iter().chain(HOSTS).for_each(|host| hosts.stop_host(host));
    HOSTS.into_iter().for_each(|host| hosts.start_host(host));
    wait_until_fenced(&hosts, &old_urls);
}
