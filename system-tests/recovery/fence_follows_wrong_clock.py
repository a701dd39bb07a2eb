"""OPS-19, RET-5: no single wall clock sets the signing fence of a recovery.

The clock of the aggregator's leader is an hour behind during the recovery, and a client without a key replays the operation that opened a wallet.
With --ahead it is an hour ahead, and the authority blocks a wallet after the recovery. With --control every clock is right.
With --replica-down the host of another aggregator replica stops after the restore, and only then does the clock jump.
`accept-loss` then needs --force.
"""

import os
import signal
import struct
import sys
import time

from harness.api import Json, describe_outcome
from harness.deployment import Deployment
from harness.preload import build_preload_library
from harness.raw_action_signing import BLOCKED, OPEN, encode_set_wallet, sign_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

IS_AHEAD = "--ahead" in sys.argv
IS_REPLICA_DOWN = "--replica-down" in sys.argv
OFFSET_SECONDS = 0 if IS_CONTROL else 3600 if IS_AHEAD else -3600


def test_fence(network: Deployment) -> Verdict:
    library = build_preload_library(network.directory)
    network.create()
    address = network.wallets[2].address

    def set_wallet_state(state: int) -> Json:
        request = sign_action(network, network.wallets[0], 1, encode_set_wallet(address, state))
        network.call_checked("Submit", request)
        return request

    def get_wallet_state() -> str:
        return str(network.call_checked("GetWalletStates", {"chain": 1, "wallets": [address]}))

    set_wallet_state(OPEN if IS_AHEAD else BLOCKED)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    old_operation = set_wallet_state(OPEN)
    set_wallet_state(BLOCKED)

    leader, _, third = network.wait_for_leader("aggregator")
    network.stop_hosts(signal_number=signal.SIGKILL)
    public_key = network.add_key("aggregator")
    offset_file = network.directory / "clock-offsets"
    offset_file.write_bytes(struct.pack("<qq", 0, 0 if IS_REPLICA_DOWN else OFFSET_SECONDS))
    for host in network.hosts:
        network.delete_data(host)
        network.copy_bundle(host)
        if network.restore_host(host, "backup").exit_code != 0:
            raise HarnessError(f"`host restore` failed on {host}")
        if host == leader.host:
            os.environ.update(LD_PRELOAD=library, CLOCK_OFFSET_FILE=str(offset_file))
        network.start_host(host)
        os.environ.pop("LD_PRELOAD", None)
    while (current := network.wait_for_leader("aggregator")[0]) is not leader:
        network.restart_hosts([current.host], signal.SIGKILL)
        time.sleep(3)
    if IS_REPLICA_DOWN:
        # Restored replicas elect no leader until all three have started.
        time.sleep(3)
        network.stop_hosts([third.host], signal.SIGKILL)
        with offset_file.open("r+b") as file:
            file.write(struct.pack("<qq", 0, OFFSET_SECONDS))
        time.sleep(3)
    force_options = ["--force"] if IS_REPLICA_DOWN else []
    log("accept-loss:", network.run_operator("accept-loss", "--public-key", public_key, *force_options))
    # The operator corrects the clock.
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    network.send_transfers(1, 0, 1)

    options = ("--chain", 1, "--key", "wallet-0.key", "--deployment", network.deployment)
    result = network.run_command("wallet-state", "set", address, "blocked", *options, timeout_seconds=30)
    outcome = describe_outcome(network.call_until_final("Submit", old_operation, 10))
    state = get_wallet_state()
    return (
        result.exit_code == 0 and "BLOCKED" in state,
        f"expected exit code 0 and a blocked wallet; got {result.describe_outcome()}, {outcome} for the replay, and {state}",
    )


run_test(test_fence, Deployment)
