"""At the fixed cadence, a chain with an outflow limit takes withdrawals late after an outage. --control sets no limit."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

OUTAGE_SECONDS, MAX_DELAY_SECONDS = 90, 12


def test_outage(network: Deployment) -> Verdict:
    network.create(is_supervised=False, settings='[settings.chain]\nepoch_cadence = "fixed"\n')
    with ThreadPoolExecutor(20) as executor:
        if not IS_CONTROL:
            network.run_operator("set-outflow-limit", 0, TOKEN, "--capacity", 100000, "--refill-per-second", 1000)
        network.submit_operation(network.sign_withdrawal(0, 1, 1))
        delays_seconds = []
        for prefix in ("checker", "aggregator"):
            for node in (nodes := network.list_nodes(prefix)):
                node.stop()
            for _ in range(OUTAGE_SECONDS // 10):
                executor.submit(network.submit_operation, network.sign_withdrawal(0, 1, 1), 5)
                time.sleep(10)
            time.sleep(3)
            for node in nodes:
                node.start()
            network.wait_for_leader("aggregator")
            start_time = time.monotonic()
            result = network.submit_operation(network.sign_withdrawal(0, 1, 1), 90)
            delays_seconds.append(round(time.monotonic() - start_time, 1))
            log(prefix, delays_seconds[-1], result.get("error"))
    return max(delays_seconds) <= MAX_DELAY_SECONDS, f"expected a receipt within one slot; got {delays_seconds} s"


run_test(test_outage, Deployment)
