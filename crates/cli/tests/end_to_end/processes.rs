//! The demo and the devnet, which must leave no process behind. Finds processes through `/proc`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use buttonwood_deployment::{Deployment, list_replicas};
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::harness::{Outcome, build_command, run, wait_until};

/// Two chains, the aggregator, and two each of checkers, relayers and gateways.
const DEVNET_NODE_COUNT: usize = 15;

/// Returns the live processes that have a path below `directory` among their arguments.
fn list_processes(directory: &Path) -> Vec<Pid> {
    let directory = directory.to_str().unwrap();
    let entries = fs::read_dir("/proc").unwrap().filter_map(Result::ok);
    let processes = entries.filter_map(|entry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let arguments = fs::read_to_string(entry.path().join("cmdline")).ok()?;
        arguments.split('\0').any(|argument| argument.starts_with(directory)).then_some(pid)
    });
    processes.collect()
}

/// An exiting process loses its arguments before its last thread releases its locks and ports.
fn has_exited(pid: &Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.ok().is_none_or(|text| text.contains("State:\tZ") && text.contains("Threads:\t1\n"))
}

pub fn create_directory() -> TempDir {
    tempfile::tempdir_in(std::env::temp_dir().canonicalize().unwrap()).unwrap()
}

#[test]
fn demo_passes_and_cleans_up() {
    let directory = create_directory();
    let text = run(directory.path(), "demo").expect_text();
    assert!(text.contains("got SIGKILL") && text.contains("Every check held"), "{text}");
    assert_eq!(list_processes(directory.path()), []);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn interrupted_demo_fails_and_cleans_up() {
    let directory = create_directory();
    let mut demo = build_command(directory.path(), "demo")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    wait_until("a node runs", || !list_processes(directory.path()).is_empty());
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(130));
    assert_eq!(list_processes(directory.path()), []);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

/// Stops the devnet in its directory, even if the test fails.
pub struct Devnet(pub TempDir);

impl Devnet {
    pub fn run(&self, arguments: &str) -> Outcome {
        run(self.0.path(), &format!("{arguments} --json"))
    }

    fn list_processes(&self) -> Vec<Pid> {
        list_processes(self.0.path())
    }

    /// Waits until `processes` have exited, and no other process of the devnet is left.
    #[track_caller]
    fn wait_for_exit(&self, description: &str, processes: &[Pid]) {
        wait_until(description, || {
            processes.iter().all(has_exited) && self.list_processes().is_empty()
        });
    }

    fn find_node(&self, node: NodeId) -> Option<Pid> {
        list_processes(&self.0.path().join(format!(".devnet/nodes/{node}"))).pop()
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        self.run("devnet down");
    }
}

#[test]
fn devnet_keeps_its_data_restarts_nodes_and_leaves_no_orphan() {
    let devnet = Devnet(create_directory());
    devnet.run("devnet status").expect_error(1, "DEVNET_NOT_FOUND", "devnet up");
    let first = devnet.run("devnet up --chains 2").expect_json();
    assert_eq!(devnet.list_processes().len(), DEVNET_NODE_COUNT + 1);
    assert_eq!(devnet.run("devnet up").expect_json(), first);
    devnet.run("devnet up --chains 3").expect_error(2, "DEVNET_MISMATCH", "has 2 chains");
    devnet.run("devnet up --foreground").expect_error(4, "DEVNET_BUSY", ".devnet");
    let bob = first["wallets"][1]["address"].as_str().unwrap();
    let withdrawal =
        format!("withdraw --key .devnet/wallets/alice.key --chain 0 --output 1,{bob},0:0,5");
    let get_balance = || {
        let report = devnet.run(&format!("balance --chain 1 --token 0:0 {bob}")).expect_json();
        report["balances"][0]["amount"].clone()
    };
    devnet.run(&withdrawal).expect_json();

    let node = NodeId::Replica { group: GroupId::Chain(ChainId(1)), index: 1 };
    let killed = devnet.find_node(node).unwrap();
    kill_process(killed, Signal::KILL).unwrap();
    wait_until("the node is restarted", || devnet.find_node(node).is_some_and(|pid| pid != killed));
    wait_until("every node answers", || {
        let nodes = devnet.run("devnet status").expect_json()["nodes"].take();
        assert_eq!(nodes.as_array().unwrap().len(), DEVNET_NODE_COUNT);
        !nodes.to_string().contains("unreachable")
    });

    assert_eq!(devnet.run("devnet down").expect_json()["was_running"], true);
    assert_eq!(devnet.list_processes(), []);
    assert_eq!(devnet.run("devnet down").expect_json()["was_running"], false);
    devnet.run("devnet status").expect_error(1, "DEVNET_STOPPED", "devnet up");
    devnet.run(&withdrawal).expect_error(1, "DEVNET_STOPPED", "--url");

    let second = devnet.run("devnet up --chains 2").expect_json();
    assert_eq!(second["network"], first["network"]);
    assert_eq!(get_balance(), "5");
    devnet.run(&withdrawal).expect_json();
    assert_eq!(get_balance(), "10");

    kill_process(devnet.find_node(node).unwrap(), Signal::STOP).unwrap();
    let supervisor = Pid::from_raw(second["supervisor_pid"].as_i64().unwrap() as i32).unwrap();
    let processes = devnet.list_processes();
    kill_process(supervisor, Signal::KILL).unwrap();
    devnet.wait_for_exit("the killed supervisor's nodes are gone", &processes);
    check_interrupted_start(&devnet);
}

fn check_interrupted_start(devnet: &Devnet) {
    // The aggregator's replicas reach each other only through a listener that never answers, so
    // `up` is still waiting when the signal arrives.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let deployment = Deployment::open(&devnet.0.path().join(".devnet")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for replica in list_replicas(GroupId::Aggregator) {
        let overrides =
            list_replicas(GroupId::Aggregator).map(|peer| (peer, address.clone())).collect();
        deployment.edit_config(replica, |config| config.address_overrides = overrides).unwrap();
    }
    for (signal, exit_code) in [(Signal::INT, Some(130)), (Signal::KILL, None)] {
        let mut launcher = build_command(devnet.0.path(), "devnet up").spawn().unwrap();
        wait_until("every node runs", || {
            assert_eq!(launcher.try_wait().unwrap(), None, "`devnet up` exited before {signal:?}");
            devnet.list_processes().len() == DEVNET_NODE_COUNT + 1
        });
        let processes = devnet.list_processes();
        kill_process(Pid::from_child(&launcher), signal).unwrap();
        assert_eq!(launcher.wait().unwrap().code(), exit_code);
        devnet.wait_for_exit("every process is gone", &processes);
    }
}

#[test]
fn devnet_up_starts_the_nodes_if_the_supervisor_that_it_waits_for_exits() {
    let devnet = Devnet(create_directory());
    let first = devnet.run("devnet up --chains 2").expect_json();
    let supervisor = Pid::from_raw(first["supervisor_pid"].as_i64().unwrap() as i32).unwrap();
    // This is the state of the supervisor of a killed `up`, just before its exit.
    kill_process(supervisor, Signal::STOP).unwrap();
    wait_until("the nodes are gone", {
        let mut nodes = Vec::new();
        let devnet = &devnet;
        move || {
            for node in list_processes(&devnet.0.path().join(".devnet/nodes")) {
                kill_process(node, Signal::KILL).ok();
                nodes.push(node);
            }
            nodes.iter().all(has_exited)
        }
    });
    let mut command = build_command(devnet.0.path(), "devnet up");
    let mut launcher = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut notices = BufReader::new(launcher.stderr.take().unwrap()).lines();
    let notice = notices.next();
    kill_process(supervisor, Signal::KILL).unwrap();
    assert!(launcher.wait().unwrap().success(), "{notice:?}");
    assert_eq!(devnet.list_processes().len(), DEVNET_NODE_COUNT + 1);
}
