"""OPS-7, OPS-12: `deploy apply` gets Ctrl-C while it moves the aggregator's leader. There is no other fault.

In the control it is interrupted earlier, during the copy.
"""

import signal

from cluster import get_error_message, log_message, run_scenario, wait_until

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 4"


def check_repeated_apply(cluster, is_control):
    cluster.start_network(HOSTS, top_level=POOLS)
    source = next(
        row["host"] for row in cluster.require_success("deploy", "status")["hosts"] if row["leads_aggregator"]
    )
    cluster.write_topology(
        HOSTS, top_level=POOLS, host_keys={source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    )
    records_path = cluster.deployment / "network" / "node-records.bin"
    first_records = records_path.read_bytes()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored SIGINT.
    command = cluster.start_command("apply.log", "deploy", "apply", "topology.toml")
    if is_control:
        wait_until(lambda: any(cluster.deployment.glob("hosts/*/incoming")), 40, "the copy", 0.001)
    else:
        wait_until(lambda: records_path.read_bytes() != first_records, 40, "the new record", 0.001)
    command.send_signal(signal.SIGINT)
    log_message(f"`deploy apply` ended with {command.wait()}")
    for _ in range(3):
        exit_code, result = cluster.run_command("deploy", "apply", "topology.toml")
        if exit_code == 0:
            break
    pause_code, _ = cluster.run_command("operator", "pause-chain", 1, "--deployment", "deployment", timeout_seconds=10)
    if exit_code != 0:
        cluster.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=10)
        log_message(
            f"workaround: after `operator publish`, exit code {cluster.run_command('deploy', 'apply', 'topology.toml')[0]}"
        )
    return (
        exit_code != 0,
        "the repeated `deploy apply` to exit with 0",
        f"exit code {exit_code} ({get_error_message(result)[:160]}); `operator pause-chain` exits with {pause_code}",
    )


run_scenario(check_repeated_apply)
