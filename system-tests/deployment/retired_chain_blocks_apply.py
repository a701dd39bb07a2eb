"""OPS-7, REC-8: `deploy wait` and `deploy apply` work after a recovery from a backup that omits a retired chain.

With --control the backup has that chain, through `--member-chain`.
With --check-status it tests `status --check --replicas` instead (MON-4).
"""

import sys

from harness.archive_site import ArchivedDeployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import describe_error

RETIRED_CHAIN = 2


def retire_chain(network: ArchivedDeployment) -> None:
    """Runs the steps of docs/retirement.md."""
    options = ("--chain", RETIRED_CHAIN, "--deployment", network.deployment)
    network.run_operator("drain-chain", RETIRED_CHAIN, "--successor", 0)
    network.run_checked("sweep", "--key", "wallet-0.key", *options)
    network.run_operator("close-chain", RETIRED_CHAIN)
    network.run_checked("export-retirement", "--output-file", "retirement", *options)
    network.run_checked("deploy", "backup", "--output-directory", "closed")
    network.run_operator(
        "retire-chain", RETIRED_CHAIN, "--retirement-file", "retirement", "--backup-directory", "closed"
    )


def test_apply_after_recovery(network: ArchivedDeployment) -> Verdict:
    network.has_controller = True
    network.create(3)
    network.send_transfers(0, RETIRED_CHAIN, 1)
    retire_chain(network)
    options = ("--member-chain", RETIRED_CHAIN) if IS_CONTROL else ()
    network.run_checked("deploy", "backup", "--output-directory", "daily", *options)
    network.destroy_disks()
    network.run_operator("accept-loss", "--public-key", network.restore_hosts("daily", (0, 8)))
    results = {"wait": network.run_command("deploy", "wait", timeout_seconds=20)}
    if "--check-status" in sys.argv:
        exit_code = network.run_command("status", "--check", "--replicas", "--deployment", network.deployment).exit_code
        return exit_code == 0, f"expected exit code 0 of `status --check --replicas`; got exit code {exit_code}"
    network.write_topology(network.hosts, "[settings.chain.replication]\nmin_flush_interval_ms = 9000\n")
    results["apply of a setting"] = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    configs = network.list_config_files("chain-0-replica-*")
    log("replicas of chain 0 with the setting:", sum("9000" in path.read_text() for path in configs))
    network.write_topology(
        [*network.hosts[1:], "host-3"], "[settings.chain.replication]\nmin_flush_interval_ms = 9000\n"
    )
    network.run_command("deploy", "apply", "topology.toml", timeout_seconds=3)
    network.copy_bundle("host-3")
    network.start_host("host-3")
    results["apply of a host"] = network.run_command("deploy", "apply", "topology.toml", timeout_seconds=20)
    log("nodes left on the removed host:", network.list_planned_nodes("host-0"))
    failures = {name: describe_error(result.report) for name, result in results.items() if result.exit_code != 0}
    return not failures, f"expected exit code 0 of each command; got the failures {failures}"


run_test(test_apply_after_recovery, ArchivedDeployment)
