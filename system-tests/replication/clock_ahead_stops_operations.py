"""OPS-4: one aggregator clock that is ahead, and one dead replica, stop the operations of every chain.

A follower's wall clock steps 10 minutes ahead, and the leader is killed. With --control the clock stays correct.
"""

import signal
import struct
import time

from harness.deployment import Deployment
from harness.preload import build_preload_library
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_clock(network: Deployment) -> Verdict:
    network.generate()
    library = build_preload_library(network.directory)
    for node in network.list_nodes("aggregator"):
        (network.directory / f"{node}.offsets").write_bytes(bytes(16))
        node.environment = {
            "LD_PRELOAD": library,
            "CLOCK_OFFSET_FILE": str(network.directory / f"{node}.offsets"),
        }
    network.start(is_supervised=False)
    leader, follower, _ = network.wait_for_leader("aggregator")
    with (network.directory / f"{follower}.offsets").open("r+b") as file:
        file.write(struct.pack("<qq", 0, 0 if IS_CONTROL else 600))
    time.sleep(3)
    network.send_transfers(0, 1, 2)
    network.signal_nodes([leader], signal.SIGKILL)
    time.sleep(8)
    exit_codes = []
    for source in (0, 1):
        payment = (
            "--chain",
            source,
            "--destination",
            1 - source,
            "--to",
            network.wallets[2].address,
            "--token",
            "GOLD",
            "--amount",
            1,
        )
        exit_code, result = network.run_command(
            "transfer", "--key", "wallet-0.key", *payment, "--deployment", network.deployment, "--timeout-seconds", 20
        )
        log(f"chain {source}:", result.get("error", "settled"))
        exit_codes.append(exit_code)
    log("problems:", network.list_problems())
    return exit_codes == [0, 0], f"expected `transfer` to exit with 0 on both chains within 20 s each; got {exit_codes}"


run_test(test_clock, Deployment)
