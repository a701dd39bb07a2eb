"""MON-4: a slow aggregator makes `status` show an honest chain as `refused`, with the cause of a chain that forks.

Chain 0 is under a light load. The aggregator is repeatedly paused for `PAUSE_SECONDS`, which reorders pipelined headers.
`--control` pauses nothing.
"""

import signal
import threading
import time

from harness.deployment import LARGE_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

PAUSE_SECONDS = 0.7
RUN_SECONDS = 40


def test_honest_chain_shown_refused(network: Deployment) -> Verdict:
    network.create(is_supervised=False, initial_balance=LARGE_BALANCE)
    end = time.time() + RUN_SECONDS

    def send_transfers():
        while time.time() < end:
            threading.Thread(
                target=network.submit_operation, args=[network.sign_withdrawal(0, 1, 1)], daemon=True
            ).start()
            time.sleep(0.01)

    def pause_replicas():
        while not IS_CONTROL and time.time() < end:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                network.signal_nodes(network.list_nodes("aggregator"), signal_number)
                time.sleep(PAUSE_SECONDS)

    for target in (send_transfers, pause_replicas):
        threading.Thread(target=target, daemon=True).start()
    check_count, causes = 0, []
    while time.time() < end:
        exit_code, status = network.run_command("status", "--check", "--deployment", network.deployment)
        check_count += 1
        causes += [
            (exit_code, it["cause"])
            for chain in status["chains"]
            for it in chain["problems"]
            if it["kind"] == "refused"
        ]
    log(causes[:3])
    return (
        not causes,
        f"expected no honest chain to be `refused`, got that in {len(causes)} of {check_count} runs of `status --check`",
    )


run_test(test_honest_chain_shown_refused, Deployment)
