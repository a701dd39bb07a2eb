//! Runs a trace from two load machines against three hosts, all on the loopback interface.

#![cfg(target_os = "linux")]

#[allow(dead_code)]
mod support;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use buttonwood_deployment::{Deployment, LoopbackPorts, PortRange};
use support::Workspace;

const HOST_COUNT: u16 = 3;
/// Of each kind, for each host.
const PORT_COUNT: u16 = 16;

/// Kills its process when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Returns the first of `PORT_COUNT` consecutive free ports.
fn allocate_ports(ports: &mut LoopbackPorts) -> u16 {
    let mut allocated = Vec::<u16>::new();
    loop {
        let address = ports.allocate_address().unwrap();
        allocated.push(address.rsplit_once(':').unwrap().1.parse().unwrap());
        let last_ports = allocated.last_chunk::<{ PORT_COUNT as usize }>();
        if let Some(last) = last_ports.filter(|last| last.is_sorted_by(|a, b| a + 1 == *b)) {
            return last[0];
        }
    }
}

fn build_topology(ports: &mut LoopbackPorts) -> String {
    let hosts = (1..=HOST_COUNT).map(|index| {
        let [port, public_port, monitoring_port] = [(); 3].map(|()| allocate_ports(ports));
        format!(
            "[[hosts]]\nname = 'host{index}'\nzone = 'zone{index}'\naddress = '127.0.0.{index}'\n\
             listen_address = '127.0.0.{index}'\nfirst_port = {port}\n\
             first_public_port = {public_port}\nfirst_monitoring_port = {monitoring_port}\n"
        )
    });
    format!("chain_count = 4\n{}", String::from_iter(hosts))
}

/// Makes the replicas serve TLS, as they do by default on any address but a loopback one.
fn enable_replica_tls(workspace: &Workspace) {
    let deployment = Deployment::open(&workspace.get_path("network")).unwrap();
    for node in deployment.list_nodes().into_iter().filter(|node| node.get_chain().is_some()) {
        let path = deployment.get_config_path(node);
        let config = std::fs::read_to_string(&path).unwrap();
        if !config.contains("self_signed_tls") {
            std::fs::write(path, config + "\n[gateway]\nself_signed_tls = true\n").unwrap();
        }
    }
}

fn start_host(workspace: &Workspace, index: u16) -> Process {
    let arguments =
        format!("host run --bundle network/hosts/host{index} --data-directory data{index}");
    start_buttonwood(workspace, &arguments)
}

fn start_buttonwood(workspace: &Workspace, arguments: &str) -> Process {
    let binary = Path::new(env!("CARGO_BIN_EXE_buttonwood-bench")).with_file_name("buttonwood");
    let mut command = Command::new(binary);
    command.args(arguments.split(' ')).current_dir(workspace.get_path(""));
    Process(command.stdout(Stdio::null()).spawn().unwrap())
}

#[test]
fn two_load_machines_check_a_cluster_with_spam_and_an_operators_fault() {
    let (workspace, mut ports) = (Workspace::new(), LoopbackPorts::new(PortRange::Temporary));
    let generate = "generate --scenario peak --scale 0.013 --rate 100 --duration-s 8";
    workspace.run_command(&format!("{generate} --output-directory trace"), 0);
    workspace.run_command(&format!("{generate} --seed 1 --output-directory other"), 0);
    let header = "time_ms,action,target,duration_ms,argument";
    let prepare = format!(
        "prepare --trace trace --topology topology.toml --deployment network --coordinator-host \
         127.0.0.1 --coordinator-first-port {}",
        allocate_ports(&mut ports)
    );
    workspace.write_file("topology.toml", &build_topology(&mut ports));
    workspace.write_file("trace/faults.csv", &format!("{header}\n0,kill_chain,1,1000,\n"));
    assert!(workspace.run_command(&prepare, 2).contains("needs a local cluster"));
    let spam = "0,start_spam,3,2000,exits_per_minute=6000";
    workspace.write_file("trace/faults.csv", &format!("{header}\n{spam}\n"));
    workspace.run_command(&prepare, 0);
    enable_replica_tls(&workspace);
    let mut hosts = Vec::from_iter((1..=HOST_COUNT).map(|index| start_host(&workspace, index)));

    let address = ports.allocate_address().unwrap();
    let run = "run --trace trace --deployment network --output-directory";
    let mut command =
        workspace.build_command(&format!("{run} result --listen {address} --load-machines 2"));
    let mut coordinator = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let start = |arguments: &str| {
        let mut command = workspace.build_command(&format!("{arguments} --coordinator {address}"));
        Process(command.spawn().unwrap())
    };
    let monitor = start("monitor");
    let refusal = workspace.run_command(&format!("join --trace other --coordinator {address}"), 2);
    assert!(refusal.contains("trace differs"), "{refusal}");
    let load_machine = start("join --trace trace");
    let stderr = BufReader::new(coordinator.0.stderr.take().unwrap());
    let mut lines = stderr.lines().map(Result::unwrap).inspect(|line| eprintln!("{line}"));
    assert!(lines.any(|line| line.contains("replaying the trace")));
    workspace.run_command(&format!("mark-fault --coordinator {address} start host2-killed"), 0);
    hosts.remove(1);
    hosts.push(start_host(&workspace, 2));
    workspace.run_command(&format!("mark-fault --coordinator {address} end host2-killed"), 0);
    lines.for_each(drop);
    for mut process in [coordinator, load_machine, monitor] {
        assert!(process.0.wait().unwrap().success());
    }

    let report: serde_json::Value =
        serde_json::from_str(&workspace.read_file("result/report.json")).unwrap();
    let row_count = workspace.read_file("trace/transfers.csv").lines().count() as u64 - 1;
    let get_count = |outcome: &str| report["outcome_counts"][outcome].as_u64().unwrap();
    assert_eq!(get_count("settled") + get_count("unclaimed"), row_count);
    assert_eq!(report["certified_spam_exit_count"], 200);
    assert!(
        report["faults"].as_array().unwrap().iter().any(|fault| fault["row"] == "host2-killed")
    );
    assert!(report["election_count"].as_u64().unwrap() > 0);
    assert!(report["direct_reply_count"].as_u64().unwrap() > 0, "{}", report["error_counts"]);
    assert!(report["clock_margin_us"].as_u64().unwrap() > 0);
    assert_eq!(report["hosts"].as_array().unwrap().len(), 3);
    assert!(report["cpu_seconds"]["aggregator"].as_f64().unwrap() > 0.0);
    workspace.run_command("check-history result", 0);
}

#[test]
fn a_run_follows_a_replaced_host_and_a_rotation_of_the_operators_key() {
    let (workspace, mut ports) = (Workspace::new(), LoopbackPorts::new(PortRange::Temporary));
    let generate = "generate --scenario peak --scale 0.013 --rate 100 --duration-s 2";
    workspace.run_command(&format!("{generate} --output-directory trace"), 0);
    workspace.write_file("topology.toml", &build_topology(&mut ports));
    workspace.run_command("prepare --trace trace --topology topology.toml --deployment network", 0);
    let mut hosts = Vec::from_iter((1..=HOST_COUNT).map(|index| start_host(&workspace, index)));
    let mut command =
        workspace.build_command("run --trace trace --deployment network --output-directory result");
    let mut coordinator = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let stderr = BufReader::new(coordinator.0.stderr.take().unwrap());
    let mut lines = stderr.lines().map(Result::unwrap).inspect(|line| eprintln!("{line}"));
    assert!(lines.any(|line| line.contains("replaying the trace")));

    // The recovery check waits for the dead host's replicas, so it cannot end before both changes.
    hosts.remove(1);
    for arguments in [
        "operator rotate-key operator",
        "deploy replace-host host2 --name host4 --address 127.0.0.4 --listen-address 127.0.0.4",
    ] {
        let mut process =
            start_buttonwood(&workspace, &format!("{arguments} --deployment network"));
        assert!(process.0.wait().unwrap().success(), "{arguments}");
    }
    hosts.push(start_host(&workspace, 4));
    lines.for_each(drop);
    assert!(coordinator.0.wait().unwrap().success());
}

#[test]
fn network_that_was_backed_up_under_load_recovers_from_the_loss_of_every_disk() {
    let workspace = Workspace::new();
    let load = "--scenario peak --scale 0.02 --rate 200 --duration-s 20";
    workspace
        .run_command(&format!("recovery-drill {load} --host-count 4 --output-directory drill"), 0);
    let report: serde_json::Value =
        serde_json::from_str(&workspace.read_file("drill/drill.json")).unwrap();
    assert!(report["kept_exit_count"].as_u64().unwrap() > 0, "{report}");
    assert!(
        report["lost_from"].as_str().unwrap() < report["lost_until"].as_str().unwrap(),
        "{report}"
    );
}
