"""REP-6: one flipped bit in the log of a replica that has rejoined from an empty disk makes it `diverged` for good.

Both peers and its `history` file are intact. Each round wipes a follower, waits until it is ready and kills it at once,
flips one bit in the first record of its log that has the history's id, and restarts it. `--control` flips a bit in the last write instead.
`--late` kills it 2 s later, and flips a bit in both such records.
`--identity` zeroes the second half of `identity` in place instead, or with `--control` all of it.
"""

import os
import re
import shutil
import signal
import sys
import time

from harness.deployment import LARGE_BALANCE, Deployment
from harness.loads import ExitLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until


def test_flipped_history_record_diverges(network: Deployment) -> Verdict:
    network.create(is_supervised=False, initial_balance=LARGE_BALANCE)
    network.send_transfers(0, 1, 5)
    node, failures = network.wait_for_leader("chain-0")[2], []
    if "--load" in sys.argv:
        ExitLoad(network, 1, 0, 5000)
    data = node.data_directory

    def is_ready() -> bool:
        return node.fetch_monitoring_page("/readyz")[0] == 200

    for offset in [0] if "--identity" in sys.argv else [0] * 4:
        network.signal_nodes([node], signal.SIGKILL)
        shutil.rmtree(data)
        node.start()
        if not poll_until(is_ready, 30, 0.02):
            raise HarnessError(f"{node} did not catch up on an empty disk")
        time.sleep(2 if "--late" in sys.argv else 0.05)
        network.signal_nodes([node], signal.SIGKILL)
        path = data / "identity" if "--identity" in sys.argv else min(data.glob("log/*.log"))
        contents = path.read_bytes()
        with path.open("r+b") as file:
            if "--identity" in sys.argv:
                offset = 0 if IS_CONTROL else len(contents) // 2
                os.pwrite(file.fileno(), bytes(len(contents) - offset), offset)
            else:
                history_id = (data / "history").read_bytes()[4:12]
                offsets = [match.start() for match in re.finditer(re.escape(history_id), contents)]
                log(f"history id {history_id[::-1].hex()} is at the offsets {offsets}")
                offsets = [len(contents.rstrip(b"\0")) - 4000] if IS_CONTROL else offsets
                for offset in offsets if "--late" in sys.argv else offsets[:1]:
                    os.pwrite(file.fileno(), bytes([contents[offset] ^ 1]), offset)
        node.start()
        if not poll_until(is_ready, 8):
            failures.append(offset)
        log(
            path.name,
            offset,
            node.fetch_monitoring_page("/readyz")[1][:120].strip(),
            network.list_crashes()[-1:],
        )
    return not failures, f"expected {node} to become ready after each damage; it did not for the offsets {failures}"


run_test(test_flipped_history_record_diverges, Deployment)
