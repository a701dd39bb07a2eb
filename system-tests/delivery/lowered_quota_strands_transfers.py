"""BRF-2, P5: at the fixed cadence, lowering a quota leaves an honest chain's accepted automatic transfers uncredited.

The sequencer has admitted 300 outputs into its draft under the old quota. The operator lowers the burst to 200 before the
slot ends, so the whole epoch is over quota. With --control, the operator waits for the receipts first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.api import build_transfer_request
from harness.client import TOKEN
from harness.deployment import Deployment
from harness.partitions import generate_separate_hosts
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

WITHDRAWAL_COUNT = 30


def test_lowered_quota(network: Deployment) -> Verdict:
    generate_separate_hosts(network, "fixed")
    network.start()
    output = Output(1, network.wallets[0].address, TOKEN, 1)
    network.withdraw(0, [output])  # It returns at the start of a slot.
    with ThreadPoolExecutor(WITHDRAWAL_COUNT) as executor:
        futures = [executor.submit(network.withdraw, 0, [output] * 10) for _ in range(WITHDRAWAL_COUNT)]
        executor.shutdown() if IS_CONTROL else time.sleep(2)
        network.retry_operator("set-quota", 0, "--exits-per-second=10", "--burst-seconds=20")
    operations = [future.result() for future in futures]
    time.sleep(35)
    statuses = [network.call_checked("GetTransferStatus", build_transfer_request(it)) for it in operations]
    causes = [status["waitingFor"] for status in statuses if status["stage"] != "STAGE_SETTLED"]
    exit_code, _ = network.run_command("status", "--check", "--deployment=deployment")
    return not causes, (
        f"expected {WITHDRAWAL_COUNT} automatic transfers to settle; 35 s after their receipts {len(causes)} wait for "
        f"{set(causes)}, and `status --check` exits with {exit_code}"
    )


run_test(test_lowered_quota, Deployment)
