//! The `operator`, `member`, `add-key` and `status` commands on running networks.

mod admission;
mod devnet;
mod forged_records;
mod interruptions;
mod partial_membership;
mod placement;
mod registry;
mod repairs;
mod rotation;
mod stale_files;
mod status;
mod upgrade;

use std::collections::BTreeMap;
use std::process::Command;

use serde_json::Value;

use crate::harness::{Outcome, run, wait_until};
use crate::hosts::{HOSTS, Hosts};

impl Hosts {
    fn run_operator(&self, arguments: &str) -> Outcome {
        self.run(&format!("operator --deployment deployment {arguments}"))
    }

    fn run_client(&self, arguments: &str) -> Outcome {
        let urls = self.open_deployment().list_gateway_urls().join(",");
        self.run(&format!("{arguments} --url {urls}"))
    }

    /// Runs a change twice, and checks that only the first run made a registry version.
    #[track_caller]
    fn apply_change(&self, arguments: &str) -> Value {
        let version = self.run_operator("registry").expect_json()["registry_version"].take();
        let expected = Value::from(version.as_u64().unwrap() + 1);
        let reports = [(); 2].map(|()| self.run_operator(arguments).expect_json());
        assert!(reports.iter().all(|report| report["registry_version"] == expected), "{reports:?}");
        reports[0].clone()
    }

    /// Copies `source` over `destination` as a file transfer tool does: each file is replaced whole,
    /// and a node's configuration comes after the files that it names.
    fn copy_files(&self, source: &str, destination: &str) {
        let (source, destination) = (self.get_path(source), self.get_path(destination));
        let listing = Command::new("find").args([".", "-type", "f"]).current_dir(&source).output();
        let listing = String::from_utf8(listing.unwrap().stdout).unwrap();
        let mut names = Vec::from_iter(listing.lines());
        names.sort_by_key(|name| name.ends_with("node.toml"));
        for name in names {
            let (path, temporary) = (destination.join(name), self.get_path("copy.tmp"));
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::copy(source.join(name), &temporary).unwrap();
            std::fs::rename(temporary, path).unwrap();
        }
    }

    fn update_bundle(&self, host: &str) {
        self.copy_files(&format!("deployment/hosts/{host}"), &format!("{host}/bundle"));
    }

    /// Lets `add-checker` time out while `host` lacks the checker's files, and then copies them there.
    fn install_checker(&self, checker: usize, host: &str) {
        let command = format!(
            "operator --deployment deployment add-checker {checker} --host {host} --json \
             --timeout-seconds 3"
        );
        let directory = self.get_path(&format!("deployment/hosts/{host}/nodes/checker-{checker}"));
        wait_until("the checker's files are written", || {
            let outcome = run(self.directory.path(), &command);
            let is_waiting_for_checker = outcome.stdout.contains("to run from");
            outcome.expect_error(4, "NOT_READY", "");
            is_waiting_for_checker && directory.exists()
        });
        self.update_bundle(host);
    }

    /// By node name, for the operator's hosts.
    fn get_process_ids(&self) -> BTreeMap<String, Value> {
        let nodes = HOSTS.into_iter().flat_map(|host| self.get_processes(host));
        let ids = BTreeMap::from_iter(nodes.map(|(name, node)| (name, node["pid"].clone())));
        assert!(!ids.is_empty() && ids.values().all(Value::is_u64), "{ids:?}");
        ids
    }

    fn restart_all_hosts(&mut self) {
        HOSTS.into_iter().for_each(|host| self.restart_host(host));
    }
}

/// Returns the kinds of the problems of `chain` in a report of `status`.
fn list_problem_kinds(status: &Value, chain: usize) -> Vec<&str> {
    let problems = status["chains"][chain]["problems"].as_array().unwrap();
    problems.iter().map(|problem| problem["kind"].as_str().unwrap()).collect()
}
