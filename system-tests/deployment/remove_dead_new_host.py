"""OPS-7: a host dies during the `deploy apply` that adds it, and the next topology removes it.

In the control the host dies after that command has ended.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary, log
from harness.waiting import wait_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c"]


def test_remove_dead_new_host(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 4
    network.create(hosts=HOSTS)
    network.command_timeout_seconds = 30
    network.write_topology([*HOSTS, "d"])
    command = network.start_logged_command("apply.log", "deploy", "apply", "topology.toml", "--timeout-seconds", 15)
    wait_until(lambda: "waiting for every host" in network.read_log("apply.log"), 30, "the new bundle")
    network.copy_bundle("d")
    network.start_host("d")
    wait_until(lambda: "\nmoved " in network.read_log("apply.log"), 60, "the first batch of moves")
    if IS_CONTROL:
        command.wait()
    network.stop_host("d")
    log(f"host d died with {network.list_planned_nodes('d')}; `deploy apply` exited with {command.wait()}")
    network.write_topology(HOSTS)
    for _ in range(3):
        exit_code, result = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=15)
        if exit_code == 0:
            break
    wait_code, _ = network.run_command("deploy", "wait", timeout_seconds=10)
    return exit_code == 0, format_summary(
        "`deploy apply` to remove the dead host and exit with 0",
        f"exit code {exit_code} ({describe_error(result)[:60]}); `deploy wait` exits with {wait_code}",
    )


run_test(test_remove_dead_new_host, Deployment)
