"""OPS-5, OPS-17: `member init` fails for a running chain once the aggregator's leader has a new address.

The operator replaces that host after the admission. In the control the new machine keeps the address.
"""

import shutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary
from harness.waiting import wait_until
from harness.workspace import describe_error

HOSTS = ["a", "b", "c"]


def test_member_init_after_host_replacement(network: Deployment) -> Verdict:
    network.create(hosts=HOSTS, settings="[settings.aggregator.replication]\npreferred_leader = 0")
    network.command_timeout_seconds = 30
    chain = network.admit_member(machines=["m1", "m2", "m3"])[0]
    host = network.find_planned_host("aggregator-replica-0")
    network.stop_host(host)
    shutil.rmtree(network.get_host_path(host), ignore_errors=True)
    address = network.get_address(host if IS_CONTROL else "new")
    network.run_checked(
        "deploy", "replace-host", host, "--name", "new", "--address", address, "--listen-address", address
    )
    network.copy_bundle("new")
    network.start_host("new")

    def is_new_host_leading():
        rows = network.run_command("deploy", "status")[1].get("hosts", [])
        return any(row["host"] == "new" and row["leads_aggregator"] for row in rows)

    wait_until(is_new_host_leading, 60, "the aggregator's preferred leader")
    if not network.run_transfer(0, chain):
        raise HarnessError("the member's chain does not settle")
    exit_code, result = network.run_command("member", "init", timeout_seconds=8)
    return exit_code == 0, format_summary(
        "`member init` to exit with 0", f"exit code {exit_code} ({describe_error(result)[:160]})"
    )


run_test(test_member_init_after_host_replacement, Deployment)
