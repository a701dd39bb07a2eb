"""API-13, UPG-1: the upgrade from 0.2.0 discards a paused chain's COMMITTED operations, if 0.2.0 has run a recovery during the pause.

The clock of the aggregator's leader is 20 s ahead during that recovery. With --right-clocks it is not.
With --control the hosts restart on 0.2.0 instead of upgrading.
"""

import os
import struct
import sys
import time

from harness.api import encode_operation
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until
from harness.workspace import get_binary, get_released_binary

HAS_RIGHT_CLOCKS = "--right-clocks" in sys.argv
PAUSED_CHAINS, AMOUNT, OFFSET_SECONDS = range(1, 9 if HAS_RIGHT_CLOCKS else 2), 700, 20


def install_clock_files(network: Deployment):
    library, start_host = build_preload_library(network.directory), network.start_host

    def start_host_with_clock_file(name, prefix=()):
        path = network.directory / f"clock-{name}"
        path.write_bytes(bytes(16))
        os.environ.update(LD_PRELOAD=library, CLOCK_OFFSET_FILE=str(path))
        start_host(name)
        del os.environ["LD_PRELOAD"]

    network.start_host = start_host_with_clock_file


def find_aggregator_leader_host(network: Deployment):
    hosts = network.run_command("deploy", "status")[1]["hosts"]
    paths = network.directory.glob("machines/*/logs/aggregator-*/node.log")
    halted = [path for path in paths if '"halted"' in path.read_text()]
    return next((host["host"] for host in hosts if host["leads_aggregator"]), halted and halted[0].parents[2].name)


def test_upgrade(network: Deployment) -> Verdict:
    network.binary = get_released_binary("0.2.0")
    if not HAS_RIGHT_CLOCKS:
        install_clock_files(network)
    network.create(chain_count=1 + len(PAUSED_CHAINS))
    for chain in PAUSED_CHAINS:
        network.run_operator("pause-chain", chain)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    public_key = network.restore_network("backup")
    leader_host = poll_until(lambda: find_aggregator_leader_host(network), 30)
    if not HAS_RIGHT_CLOCKS:
        with (network.directory / f"clock-{leader_host}").open("r+b") as clock_file:
            clock_file.write(struct.pack("<qq", 0, OFFSET_SECONDS))
    time.sleep(2)
    log(network.run_operator("accept-loss", "--public-key", public_key))
    network.run_checked("deploy", "wait")
    time.sleep(1)
    operations = [network.sign_withdrawal(chain, 0, AMOUNT) for chain in PAUSED_CHAINS]
    for operation in operations:
        network.call("Submit", encode_operation(operation), timeout_seconds=0.1)

    def list_stages():
        requests = [{"source": it.chain, "sender": it.sender, "transferId": it.transfer_id} for it in operations]
        results = [network.call_until_final("GetTransferStatus", request, 5) for request in requests]
        return [result.get("stage") or result["error"]["code"] for result in results]

    if not poll_until(lambda: set(list_stages()) == {"STAGE_COMMITTED"}, 15):
        raise HarnessError(f"expected STAGE_COMMITTED before the upgrade, got {list_stages()}")
    network.run_checked("deploy", "wait")
    if not IS_CONTROL:
        network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    network.run_operator("publish")
    log("after the restart:", list_stages())
    for chain in PAUSED_CHAINS:
        network.run_operator("resume-chain", chain)
    poll_until(lambda: set(list_stages()) == {"STAGE_SETTLED"}, 10)
    credit, expected_credit = network.get_balance(0, 1) - INITIAL_BALANCE, AMOUNT * len(operations)
    return (
        credit == expected_credit,
        f"expected the COMMITTED operations to credit {expected_credit}; got {credit} and {list_stages()}",
    )


run_test(test_upgrade, Deployment)
