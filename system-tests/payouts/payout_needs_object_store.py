"""OBJ-4: a new payout needs the object store after a key rotation, if the source's quota was ever small.

Its look-up reads certificates until one is over 6 minutes old, and those have moved to the store. With --control the
quota was never small. --defaults keeps the default storage settings, and sends transfers for 9 minutes.
"""

import sys
import time

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.protocol import AUTOMATIC, Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 4096\n"
    "min_flush_interval_ms = 500\noffload_delay_ms = 1000\nmin_segment_bytes = 4096\n"
)
USES_DEFAULTS = "--defaults" in sys.argv


def test_payout(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    settings = "" if USES_DEFAULTS else SETTINGS
    network.create(chain_count=2, settings=settings + store.build_topology_table(network.directory, 2))
    for exits_per_second in (200 if IS_CONTROL else 20, 20_000):
        network.run_operator("set-quota", 0, "--exits-per-second", exits_per_second, "--burst-seconds", 2)
    public_key = network.add_key("aggregator")
    for name in ("host-0", "host-1", "host-2"):
        network.copy_bundle(name)
    network.run_operator("rotate-key", "aggregator", "--public-key", public_key)
    outputs = [Output(1, network.wallets[3].address, TOKEN, index + 1, AUTOMATIC) for index in range(100)]
    end_time = time.time() + (540 if USES_DEFAULTS else 30)
    while time.time() < end_time:
        network.submit_operation(network.sign_operation(network.wallets[2], 0, outputs))
        time.sleep(0.02)
    log("objects of chain 0:", sum("/chain-0/" in path for path in list(store.objects)))
    store.mode = "unavailable"
    network.send_transfers(0, 1, 3)
    log("single transfers settle without the store")
    (network.directory / "rows.csv").write_text(
        f"destination,recipient,token,amount\n1,{network.wallets[5].address},GOLD,7\n"
    )
    payout = ["transfer", "--key", "wallet-4.key", "--chain", 0, "--file", "rows.csv", "--name", "january"]
    payout += ["--url", f"http://{network.gateways[0]}", "--network", network.network_id]
    exit_code, result = network.run_command(*payout)
    log(exit_code, result)
    store.mode = "healthy"
    log("with the store back:", network.run_command(*payout)[0])
    return exit_code == 0, f"expected exit code 0 from a new payout, got {exit_code}: {result.get('error')}"


run_test(test_payout, Deployment)
