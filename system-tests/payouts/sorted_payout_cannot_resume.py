"""A started payout is refused once its file is sorted, if its first column is an unnamed row index, as pandas writes.

Chain 2 is stopped during the first run, which pays the other rows. The control does not sort the file.
"""

import os
import signal

import psutil

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict


def write_file(network: Devnet, rows):
    lines = [",destination,recipient,token,amount", *(",".join(map(str, row)) for row in rows)]
    (network.directory / "payout.csv").write_text("\n".join(lines) + "\n")


def test_sorted_payout_cannot_resume(network: Devnet) -> Verdict:
    network.create(chain_count=3)
    recipient = network.create_wallet("recipient.key")
    rows = [(index, index % 3, recipient, "DEV0", 50 - index) for index in range(6)]
    write_file(network, rows)
    payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payout.csv", "--name", "january"]
    payout += ["--ignore-column", ""]
    prefix = str(network.directory / ".devnet/nodes/chain-2-")
    children = psutil.Process(network.status["supervisor_pid"]).children()
    replicas = [child for child in children if any(word.startswith(prefix) for word in child.cmdline())]
    try:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGSTOP)
        first = network.run_command("--timeout-seconds", 3, *payout)
    finally:
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)
    if first.exit_code != 4 or first.report["settled_count"] != 4:
        raise HarnessError(f"expected exit code 4 with 4 settled rows, got {first}")
    write_file(network, rows if IS_CONTROL else sorted(rows, key=lambda row: row[4]))
    repeat = network.run_command(*payout)
    print(repeat.report)
    return (
        repeat.exit_code == 0,
        f"expected the repeat to pay the 2 remaining rows, got {repeat.describe_outcome()}",
    )


run_test(test_sorted_payout_cannot_resume, Devnet)
