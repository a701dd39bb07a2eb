"""OPS-7, SEC-8: `add-key` exits 0 while `deploy apply` changes a setting, which then removes that key from a node.

In the control `add-key` runs after `deploy apply`.
"""

import time
import tomllib

from cluster import HarnessError, run_scenario, wait_until

HOSTS = ["a", "b", "c"]


def check_added_key(cluster, is_control):
    cluster.start_network(HOSTS)
    cluster.write_topology(HOSTS, tables="[settings.chain]\nmin_epoch_interval_ms = 20")
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml")
    if is_control:
        command.wait()
    else:
        # Once host a has restarted, the command reads the files of host b, and then waits for at least 1 s.
        wait_until(
            lambda: "chain-0-replica-0 stopped" in cluster.read_log("supervisor-a.log"), 40, "the restart of host a"
        )
        time.sleep(0.7)
    exit_code, result = cluster.run_command(
        "add-key", "chain-0", "--key-file", "next.key", "--deployment", "deployment"
    )
    if command.wait() != 0:
        raise HarnessError(f"`deploy apply` failed: {cluster.read_log('apply.log')}")
    if exit_code != 0:
        return is_control, "a refusal or the key on 3 replicas", f"exit code {exit_code}"
    configs = [tomllib.loads(path.read_text()) for path in cluster.deployment.glob("hosts/*/nodes/chain-0-*/node.toml")]
    replica_count = sum(result["public_key"] in " ".join(config["signing_key_files"]) for config in configs)
    return (
        replica_count != 3,
        "a refusal or the key on 3 replicas",
        f"exit code 0 and the key on {replica_count} replicas",
    )


run_scenario(check_added_key)
