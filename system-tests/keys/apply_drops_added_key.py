"""OPS-7, SEC-8: `add-key` exits 0 while `deploy apply` changes a setting, which then removes that key from a node.

In the control `add-key` runs after `deploy apply`.
"""

import time
import tomllib

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.waiting import wait_until

HOSTS = ["a", "b", "c"]


def test_apply_drops_added_key(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.write_topology(HOSTS, settings="[settings.chain]\nmin_epoch_interval_ms = 20")
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
    if IS_CONTROL:
        command.wait()
    else:
        # Once host a has restarted, the command reads the files of host b, and then waits for at least 1 s.
        wait_until(lambda: "chain-0-replica-0 stopped" in network.read_supervisor_log("a"), 40, "the restart of host a")
        time.sleep(0.7)
    exit_code, result = network.run_command(
        "add-key", "chain-0", "--key-file", "next.key", "--deployment", "deployment"
    )
    if command.wait() != 0:
        raise HarnessError(f"`deploy apply` failed: {network.read_log('apply.log')}")
    if exit_code != 0:
        return not IS_CONTROL, format_summary("a refusal or the key on 3 replicas", f"exit code {exit_code}")
    configs = [tomllib.loads(path.read_text()) for path in network.deployment.glob("hosts/*/nodes/chain-0-*/node.toml")]
    replica_count = sum(result["public_key"] in " ".join(config["signing_key_files"]) for config in configs)
    return replica_count == 3, format_summary(
        "a refusal or the key on 3 replicas", f"exit code 0 and the key on {replica_count} replicas"
    )


run_test(test_apply_drops_added_key, Deployment)
