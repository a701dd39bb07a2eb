"""UPG-1: what release a53b9efc has stored opens, whole, in the executable under test.

The argument names the stored data: `disks` (every host stops), `backup`, `archive` or `export`.
With --control release a53b9efc opens it again.
"""

import sys
import time

from harness.archive_site import ArchivedDeployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.workspace import describe_error, get_binary, get_released_binary

MODE = sys.argv[1]
OUTFLOW_LIMIT = (0, "GOLD", "--capacity", 1000, "--refill-per-second", 10)
TOP_LEVEL = "protocol_version = 1" if "--protocol-version-1" in sys.argv else ""


def list_panics(network: ArchivedDeployment) -> list[str]:
    lines = [line for path in network.list_log_files() for line in path.read_text(errors="replace").splitlines()]
    return [line[:400] for line in lines if "panic" in line and line.startswith("{")]


def test_upgrade(network: ArchivedDeployment) -> Verdict:
    network.binary = get_released_binary("a53b9efc")
    if MODE == "archive":
        network.create_with_archive(2, top_level=TOP_LEVEL)
    else:
        network.create(2, top_level=TOP_LEVEL)
    if MODE == "export":
        network.run_operator("set-outflow-limit", *OUTFLOW_LIMIT)
    network.send_transfers(0, 1, 5)
    expected_balance = network.get_balance(1, 1)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.run_checked("export", "--all-chains", "--output-directory", "exports", "--deployment", "deployment")
    if MODE == "archive":
        network.wait_for_archived_cut()
        network.destroy_disks()
    network.binary = network.binary if IS_CONTROL else get_binary()
    if MODE == "backup":
        result = network.run_command("deploy", "verify-backup", "backup", "--network", network.network_id)
    elif MODE == "export":
        result = network.run_command("reconcile", "exports", "--network", network.network_id)
    elif MODE == "archive":
        result = network.assemble_backup("assembled")
    else:
        network.restart_hosts()
        result = network.run_command("deploy", "wait", timeout_seconds=60)
        time.sleep(4)
        balance = network.get_balance_or_error(1, 1, 5)
        log("balance:", balance, "expected:", expected_balance, "transfer:", network.run_transfer(timeout_seconds=10))
        log("panics:", list_panics(network)[:1])
        if balance != expected_balance:
            return False, f"expected the balance {expected_balance}; got {balance}"
    details = describe_error(result.report) if result.exit_code else "no error"
    log(result.stderr[-600:])
    return result.exit_code == 0, f"expected exit code 0; got {result.exit_code}, {details}"


run_test(test_upgrade, ArchivedDeployment)
