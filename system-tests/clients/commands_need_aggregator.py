"""UPG-2: commands that release 0.2.0 answers without the aggregator now exit 4 after their timeout.

The aggregator's replicas get SIGSTOP. The control leaves them running.
"""

import os
import signal

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import collect_result


def test_commands_need_aggregator(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("paid.csv", [(1, recipient, "DEV0", 10)])
    signer = ["transfer", "--key", ALICE_KEY, "--chain", 0]
    commands: dict[str, list] = {
        "token list": ["token", "list"],
        "policy show": ["policy", "show", "--chain", 1],
        "rerun of a finished payout": [*signer, "--file", "paid.csv", "--name", "paid"],
    }
    for command in commands.values():
        network.run_checked(*command)
    commands["policy set --refuse"] = ["policy", "set", "--chain", 0, "--key", ALICE_KEY, "--refuse", "DEV1"]
    process_ids = [] if IS_CONTROL else network.list_replica_process_ids("aggregator")
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        processes = {name: network.start_command("--timeout-seconds", 15, *it) for name, it in commands.items()}
        results = {name: collect_result(process) for name, process in processes.items()}
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    failed = {name: result.exit_code for name, result in results.items() if result.exit_code != 0}
    return not failed, f"expected each command to exit 0, got the exit codes {failed}"


run_test(test_commands_need_aggregator, Devnet)
