"""A payout debits rows that the last policy it has read refuses, if the destination then stops answering.

The file has DEV0 rows and then DEV1 rows for chain 2, under a small quota. Chain 2 refuses DEV1 after the first debit. Over 10 s later,
when the run has read that policy, chain 2's replicas are suspended. The control suspends nothing.
"""

import os
import signal
import time
from pathlib import Path

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main


def list_chain_process_ids(devnet, chain):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command = path.read_text()
        except OSError:
            continue
        if f"{devnet.directory}/.devnet/nodes/chain-{chain}-" in command:
            process_ids.append(int(path.parent.name))
    if len(process_ids) != 3:
        raise HarnessError(f"expected 3 replicas of chain {chain}, got {process_ids}")
    return process_ids


def run_test(is_control):
    with Devnet(chain_count=3) as devnet:
        recipient, sender = devnet.create_wallet("recipient.key"), devnet.create_wallet("sender.key")
        devnet.fund_wallet(sender, 0, 0, 600)
        devnet.fund_wallet(sender, 0, 1, 100)
        process_ids = list_chain_process_ids(devnet, 2)
        devnet.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
        devnet.write_payout_file("rows.csv", [(2, recipient, "DEV0", 1)] * 600 + [(2, recipient, "DEV1", 1)] * 100)
        process = devnet.start_command(
            "transfer", "--key", "sender.key", "--chain", 0, "--file", "rows.csv", "--no-wait"
        )
        while devnet.get_balance(0, sender, "DEV0") == 600_000_000 and process.poll() is None:
            time.sleep(0.1)
        devnet.run_checked("policy", "set", "--chain", 2, "--key", ALICE_KEY, "--refuse", "DEV1")
        time.sleep(15)
        if devnet.get_balance(0, sender, "DEV0") == 0:
            raise HarnessError("the DEV0 rows were paid before the suspension")
        suspended_ids = [] if is_control else process_ids
        try:
            for process_id in suspended_ids:
                os.kill(process_id, signal.SIGSTOP)
            result = collect_result(process)
        finally:
            for process_id in suspended_ids:
                os.kill(process_id, signal.SIGCONT)
        time.sleep(8)
        debit_count = 100 - devnet.get_balance(0, sender, "DEV1") // 1_000_000
        credit_count = devnet.get_balance(2, recipient, "DEV1") // 1_000_000
        print(result.report)
        return debit_count == 0, (
            f"expected no debit of the refused token, got {debit_count} debits, {credit_count} credits and {result.describe_outcome()}"
        )


run_main(run_test, __doc__)
