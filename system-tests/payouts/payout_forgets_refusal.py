"""A payout debits rows that the last policy it has read refuses, if the destination then stops answering.

The file has DEV0 rows and then DEV1 rows for chain 2, under a small quota. Chain 2 refuses DEV1 after the first debit. Over 10 s later,
when the run has read that policy, chain 2's replicas are suspended. The control suspends nothing.
"""

import os
import signal
import time
from pathlib import Path

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict
from harness.workspace import collect_result


def list_chain_process_ids(network: Devnet, chain):
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command = path.read_text()
        except OSError:
            continue
        if f"{network.directory}/.devnet/nodes/chain-{chain}-" in command:
            process_ids.append(int(path.parent.name))
    if len(process_ids) != 3:
        raise HarnessError(f"expected 3 replicas of chain {chain}, got {process_ids}")
    return process_ids


def test_payout_forgets_refusal(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient, sender = network.create_wallet("recipient.key"), network.create_wallet("sender.key")
    network.fund_wallet(sender, 0, 0, 600)
    network.fund_wallet(sender, 0, 1, 100)
    process_ids = list_chain_process_ids(network, 2)
    network.run_checked("operator", "set-quota", 0, "--exits-per-second", 10, "--burst-seconds", 1)
    network.write_payout_file("rows.csv", [(2, recipient, "DEV0", 1)] * 600 + [(2, recipient, "DEV1", 1)] * 100)
    process = network.start_command("transfer", "--key", "sender.key", "--chain", 0, "--file", "rows.csv", "--no-wait")
    while network.query_balance(0, sender, "DEV0") == 600_000_000 and process.poll() is None:
        time.sleep(0.1)
    network.run_checked("policy", "set", "--chain", 2, "--key", ALICE_KEY, "--refuse", "DEV1")
    time.sleep(15)
    if network.query_balance(0, sender, "DEV0") == 0:
        raise HarnessError("the DEV0 rows were paid before the suspension")
    suspended_ids = [] if IS_CONTROL else process_ids
    try:
        for process_id in suspended_ids:
            os.kill(process_id, signal.SIGSTOP)
        result = collect_result(process)
    finally:
        for process_id in suspended_ids:
            os.kill(process_id, signal.SIGCONT)
    time.sleep(8)
    debit_count = 100 - network.query_balance(0, sender, "DEV1") // 1_000_000
    credit_count = network.query_balance(2, recipient, "DEV1") // 1_000_000
    print(result.report)
    return debit_count == 0, (
        f"expected no debit of the refused token, got {debit_count} debits, {credit_count} credits and {result.describe_outcome()}"
    )


run_test(test_payout_forgets_refusal, Devnet)
