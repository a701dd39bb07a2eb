//! Commands that run on an earlier copy of a directory, or on an earlier request.

use std::fs;

use buttonwood_deployment::create_key_file;

use super::admission::install_admission;
use super::placement::{APPLY, CONTROLLER};
use super::rotation::add_key;
use crate::harness::{run, wait_until};
use crate::hosts::{CHAIN_COUNT, HOSTS, Hosts, get_wallet};

const MEMBER_HOSTS: [&str; 3] = ["127.0.0.21", "127.0.0.22", "127.0.0.23"];

#[test]
fn an_admitted_chain_acknowledges_nothing_while_an_early_copy_could_start_it_again() {
    let mut hosts = Hosts::start();
    hosts.admit_member_at(MEMBER_HOSTS);
    hosts.run_operator(&format!("pause-chain {CHAIN_COUNT}")).expect_json();
    MEMBER_HOSTS.into_iter().for_each(|host| hosts.start_member_host(host));
    let _initialization = hosts.run_until("member init", "");
    create_key_file(&hosts.get_path("authority.key"), get_wallet(3).get_key()).unwrap();
    let options = format!("--key authority.key --chain {CHAIN_COUNT} --deployment deployment");
    let commands = ["token create --index 0 --amount 5base", "policy set --minimum 0:0=5base"];
    for command in commands {
        let arguments = format!("{command} {options} --json --timeout-seconds 3");
        wait_until("the sequencer refuses the change", || {
            let outcome = run(hosts.directory.path(), &arguments);
            assert_ne!(outcome.exit_code, Some(0), "{outcome:?}");
            outcome.stdout.contains("waiting for its first certificate")
        });
    }
    hosts.run_operator(&format!("resume-chain {CHAIN_COUNT}")).expect_json();
    for command in commands {
        hosts.run(&format!("{command} {options}")).expect_json();
    }
}

#[test]
fn a_copy_from_before_a_rotation_publishes_no_bundle_without_the_new_key() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.copy_files("deployment", "stale");
    let rotation = add_key(&hosts, "aggregator");
    HOSTS.into_iter().for_each(|host| hosts.update_bundle(host));
    hosts.run_operator(&rotation).expect_json();
    for command in [CONTROLLER, APPLY, APPLY] {
        hosts.run_until(&format!("{command} --deployment stale"), "lack the current key");
    }
    hosts.run(APPLY).expect_json();
}

#[test]
fn an_outdated_copy_is_refused_however_often_a_command_is_repeated() {
    let mut hosts = Hosts::start();
    hosts.copy_files("deployment", "stale");
    hosts.stop_host("a1");
    hosts.run("deploy replace-host a1 --name a3 --address 127.0.0.9").expect_json();
    hosts.start_new_host("a3");
    hosts.run("deploy wait").expect_json();
    // A node answers a burst of 8 pulls, and then one a second.
    for command in
        ["deploy replace-host a1 --name a4 --address 127.0.0.10", "operator rotate-key operator"]
    {
        for _ in 0..12 {
            let outcome = hosts.run(&format!("{command} --deployment stale"));
            outcome.expect_error(3, "CHANGE_REFUSED", "older or a second copy");
        }
    }
}

#[test]
fn a_members_chain_is_not_moved_in_without_its_current_key() {
    let mut hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.admit_member_at(MEMBER_HOSTS);
    hosts.copy_files("member", "stale");
    let arguments = format!("add-key chain-{CHAIN_COUNT} --key-file next.key --deployment member");
    let report = hosts.run(&arguments).expect_json();
    MEMBER_HOSTS.into_iter().for_each(|host| hosts.start_member_host(host));
    hosts.run("member init").expect_json();
    let key = report["public_key"].as_str().unwrap();
    hosts.run_operator(&format!("rotate-key chain-{CHAIN_COUNT} --public-key {key}")).expect_json();
    hosts.edit_topology(|text| format!("hosted_members = ['stale']\n{text}"));
    hosts.run(APPLY).expect_error(3, "CHANGE_REFUSED", "lack the current key");
}

#[test]
fn an_earlier_request_gives_no_record_to_a_replaced_credential() {
    let hosts = Hosts::start();
    hosts.admit_member_at(MEMBER_HOSTS);
    let replace_replica = |directory: &str| {
        hosts.run_operator(&format!(
            "replace-replica {CHAIN_COUNT} {directory}/request.toml --output-file admission.bin"
        ))
    };
    for host in ["127.0.0.24", "127.0.0.25"] {
        hosts.copy_files("member", &format!("before-{host}"));
        let (port, public_port) = (hosts.first_port + 38, hosts.first_port + 39);
        hosts
            .run(&format!("member replace 1 --replica {host}:{port},{host}:{public_port}"))
            .expect_json();
        for _ in 0..2 {
            replace_replica("member").expect_json();
        }
        install_admission(&hosts, "admission.bin").expect_json();
    }
    for directory in ["before-127.0.0.24", "before-127.0.0.25"] {
        replace_replica(directory).expect_error(3, "CHANGE_REFUSED", "has been replaced");
    }

    // An earlier release's replacement leaves only the saved request as a record of the credential.
    fs::remove_dir_all(hosts.get_path("deployment/operator/retired-credentials")).unwrap();
    for entry in fs::read_dir(hosts.get_path("deployment/operator/requests")).unwrap() {
        fs::write(entry.unwrap().path(), "[").unwrap();
    }
    replace_replica("before-127.0.0.24").expect_error(5, "CONFIG_MALFORMED", "operator/requests");
}

#[test]
fn member_init_finds_an_aggregator_whose_replicas_have_all_moved_since_the_admission() {
    let mut hosts = Hosts::start();
    hosts.admit_member_at(MEMBER_HOSTS);
    MEMBER_HOSTS.into_iter().for_each(|host| hosts.start_member_host(host));
    hosts.run("member init").expect_json();
    for (old_host, new_host, index) in [("a1", "a3", 9), ("b1", "b3", 10), ("c1", "c3", 11)] {
        hosts.run("deploy wait").expect_json();
        hosts.stop_host(old_host);
        hosts
            .run(&format!(
                "deploy replace-host {old_host} --name {new_host} --address 127.0.0.{index}"
            ))
            .expect_json();
        hosts.start_new_host(new_host);
    }
    hosts.run("member init").expect_json();
}
