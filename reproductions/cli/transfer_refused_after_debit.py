"""`transfer` exits 3, refused for good, for a payment that is debited and is later credited.

The relayers are stopped, so the first run exits 4 and advises a repeat with `--id`. The destination
blocks the source before that repeat, and unblocks it afterwards. The control blocks nothing.
"""

import os
import signal

import psutil
from devnet import ALICE_KEY, Devnet, HarnessError, run_main, wait_until


def list_relayers(devnet):
    prefix = str(devnet.directory / ".devnet/nodes/relayer-")
    processes = psutil.process_iter(["cmdline"])
    return [it for it in processes if any(word.startswith(prefix) for word in it.info["cmdline"] or [])]


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        transfer = [
            "transfer", "--key", ALICE_KEY, "--chain", 0, "--destination", 1, "--to", recipient,
            "--token", "DEV0", "--amount", 5, "--id", "ab" * 16,
        ]  # fmt: skip
        set_policy = ["policy", "set", "--chain", 1, "--key", ALICE_KEY]
        relayers = list_relayers(devnet)
        try:
            for relayer in relayers:
                os.kill(relayer.pid, signal.SIGSTOP)
            first = devnet.run_command("--timeout-seconds", 4, *transfer)
            if first.exit_code != 4 or "debited" not in first.report["error"]["message"]:
                raise HarnessError(f"expected exit code 4 after the debit, got {first}")
            if not is_control:
                devnet.run_checked(*set_policy, "--block", 0)
        finally:
            for relayer in relayers:
                os.kill(relayer.pid, signal.SIGCONT)
        repeat = devnet.run_command(*transfer)
        print(first.report, repeat.report, sep="\n")
        devnet.run_checked(*set_policy, "--unblock", 0)
        balance = wait_until(lambda: devnet.get_balance(1, recipient, "DEV0"), "the credit", 60, 0.5)
        return repeat.exit_code != 3, (
            f"expected exit code 0 or 4 for a debited payment, got {repeat.describe_outcome()}, "
            f"and the recipient then held {balance} base units"
        )


run_main(run_test, __doc__)
