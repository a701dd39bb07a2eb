"""UPG-2: commands that release 0.2.0 answers without the aggregator now exit 4 after their timeout.

The aggregator's replicas get SIGSTOP. The control leaves them running.
"""

import os
import signal
from pathlib import Path

from devnet import ALICE_KEY, Devnet, HarnessError, collect_result, run_main


def list_process_ids(devnet, name_prefix):
    tasks = Path(f"/proc/{devnet.status['supervisor_pid']}/task")
    children = [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]
    process_ids = [pid for pid in children if f"/{name_prefix}" in Path(f"/proc/{pid}/cmdline").read_text()]
    if len(process_ids) != 3:
        raise HarnessError(f"expected 3 processes named {name_prefix}, found {process_ids}")
    return process_ids


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("paid.csv", [(1, recipient, "DEV0", 10)])
        signer = ["transfer", "--key", ALICE_KEY, "--chain", 0]
        commands = {
            "token list": ["token", "list"],
            "policy show": ["policy", "show", "--chain", 1],
            "rerun of a finished payout": [*signer, "--file", "paid.csv", "--name", "paid"],
        }
        for command in commands.values():
            devnet.run_checked(*command)
        commands["policy set --refuse"] = ["policy", "set", "--chain", 0, "--key", ALICE_KEY, "--refuse", "DEV1"]
        process_ids = [] if is_control else list_process_ids(devnet, "aggregator-")
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            processes = {name: devnet.start_command("--timeout-seconds", 15, *it) for name, it in commands.items()}
            results = {name: collect_result(process) for name, process in processes.items()}
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
        failed = {name: result.exit_code for name, result in results.items() if result.exit_code != 0}
        return not failed, f"expected each command to exit 0, got the exit codes {failed}"


run_main(run_test, __doc__)
