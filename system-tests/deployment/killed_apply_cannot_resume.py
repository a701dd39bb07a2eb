"""OPS-7, OPS-12: `deploy apply` gets Ctrl-C while it moves the aggregator's leader. There is no other fault.

In the control it is interrupted earlier, during the copy.
"""

import signal

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c", "d"]
POOLS = "checker_count = 2\nrelayer_count = 2\ngateway_count = 4"


def test_killed_apply_cannot_resume(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create(hosts=HOSTS, top_level=POOLS)
    network.command_timeout_seconds = 30
    source = next(row["host"] for row in network.run_checked("deploy", "status")["hosts"] if row["leads_aggregator"])
    network.write_topology(
        HOSTS, top_level=POOLS, host_keys={source: {"roles": ["checker", "relayer", "gateway", "chain"]}}
    )
    records_path = network.deployment / "network" / "node-records.bin"
    first_records = records_path.read_bytes()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit an ignored SIGINT.
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml")
    if IS_CONTROL:
        wait_until(lambda: any(network.deployment.glob("hosts/*/incoming")), 40, "the copy", 0.001)
    else:
        wait_until(lambda: records_path.read_bytes() != first_records, 40, "the new record", 0.001)
    command.send_signal(signal.SIGINT)
    log(f"`deploy apply` ended with {command.wait()}")
    for _ in range(3):
        exit_code, result = network.run_command("deploy", "apply", "topology.toml")
        if exit_code == 0:
            break
    pause_code, _ = network.run_command("operator", "pause-chain", 1, "--deployment", "deployment", timeout_seconds=10)
    if exit_code != 0:
        network.run_command("operator", "publish", "--deployment", "deployment", timeout_seconds=10)
        log(
            f"workaround: after `operator publish`, exit code {network.run_command('deploy', 'apply', 'topology.toml')[0]}"
        )
    return exit_code == 0, format_summary(
        "the repeated `deploy apply` to exit with 0",
        f"exit code {exit_code} ({describe_error(result)[:160]}); `operator pause-chain` exits with {pause_code}",
    )


run_test(test_killed_apply_cannot_resume, Deployment)
