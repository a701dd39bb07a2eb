"""One stalled destination keeps `transfer` from claiming its exit on a healthy destination.

The output to chain 1 is below that chain's minimum, so the command has to claim it. The replicas of
chain 2 get SIGSTOP. The control pays the same outputs from a payout file, with the same fault.
"""

import os
import signal
from pathlib import Path

from devnet import ALICE_KEY, Devnet, HarnessError, run_main


def list_replica_process_ids(devnet, chain):
    tasks = Path(f"/proc/{devnet.status['supervisor_pid']}/task")
    children = [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]
    name = f"/chain-{chain}-replica-"
    return [pid for pid in children if name in Path(f"/proc/{pid}/cmdline").read_text()]


def run_test(is_control):
    with Devnet(chain_count=3) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--minimum", "DEV0=10")
        process_ids = list_replica_process_ids(devnet, chain=2)
        if len(process_ids) != 3:
            raise HarnessError(f"expected 3 replicas of chain 2, found {process_ids}")
        devnet.write_payout_file("payouts.csv", [(chain, recipient, "DEV0", 1) for chain in (1, 2)])
        outputs = ["--output", f"1,{recipient},DEV0,1", "--output", f"2,{recipient},DEV0,1"]
        outputs += ["--id", "1" * 32]
        if not is_control:
            # No withdrawal is sent to a stalled chain, so the run below repeats this one.
            devnet.run_checked("transfer", "--key", ALICE_KEY, "--chain", 0, *outputs, "--no-wait")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        result = devnet.run_command(
            "--timeout-seconds", 20, "transfer", "--key", ALICE_KEY, "--chain", 0,
            *(["--file", "payouts.csv"] if is_control else outputs),
        )  # fmt: skip
        print(result.report.get("error"))
        credit = devnet.get_balance(1, recipient, "DEV0")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        return credit == 10**6, (
            f"expected 1000000 base units credited on the healthy chain 1, got {credit} and {result.describe_outcome()}"
        )


run_main(run_test, __doc__)
