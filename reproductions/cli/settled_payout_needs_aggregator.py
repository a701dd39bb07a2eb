"""A payout whose rows have all settled gets no report while the aggregator is down. The control pauses no node."""

import os
import signal
import time
from pathlib import Path

from devnet import ALICE_KEY, Devnet, run_main


def list_aggregator_process_ids(devnet):
    commands = {int(path.parent.name): path.read_bytes() for path in Path("/proc").glob("[0-9]*/cmdline")}
    return [key for key, text in commands.items() if b"aggregator-" in text and bytes(devnet.directory) in text]


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", "1base")] * 5)
        if os.environ.get("SMALL"):
            devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 20, "--burst-seconds", 2)
        if os.environ.get("ROTATE"):
            key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
            devnet.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
            time.sleep(2)
        payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name", "january"]
        devnet.run_checked(*payout)
        process_ids = [] if is_control else list_aggregator_process_ids(devnet)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(float(os.environ.get("DELAY_SECONDS", 3)))
        start_time = time.time()
        result = devnet.run_command(*payout, "--timeout-seconds", 15)
        print(time.time() - start_time, result.report)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        return result.exit_code == 0, f"expected exit code 0, got {result.describe_outcome()}"


run_main(run_test, __doc__)
