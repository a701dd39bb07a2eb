"""During a routine rotation of the operator's key, the repeat of an executed transfer exits with code 2.

Gateway 1 serves the self-signed TLS that a deployment has by default. Between the registry's change and
its receipt of the newly signed record, it offers the new registry with the old signature, and
`Client::connect` makes that a final INVALID_ARGUMENT. There is no fault. The control changes a quota instead.
"""

import threading
from collections import Counter

from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict

ROTATION_COUNT = 10
CLIENT_COUNT = 4


def test_repeat_during_operator_rotation(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.run_checked("devnet", "down")
    with open(network.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
        config.write("\n[gateway]\nself_signed_tls = true\n")
    network.start()
    url = network.status["gateways"][1].replace("http:", "https:")
    command = ["--url", url, "--network", network.network_id, "transfer", "--key", ALICE_KEY]
    command += ["--chain", 0, "--to", recipient, "--token", "DEV0", "--amount", 1, "--id", "ab" * 16]
    network.run_checked(*command)
    results, is_finished = [], threading.Event()

    def repeat_transfer():
        while not is_finished.is_set():
            results.append(network.run_command(*command))

    threads = [threading.Thread(target=repeat_transfer, daemon=True) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    for index in range(ROTATION_COUNT):
        change = ["set-quota", 0, "--exits-per-second", 1000 + index] if IS_CONTROL else ["rotate-key", "operator"]
        network.run_checked("operator", *change)
        is_finished.wait(0.5)
    is_finished.set()
    for thread in threads:
        thread.join()
    final_results = [result for result in results if result.exit_code in (2, 3)]
    print(*(result.report for result in final_results[:1]))
    outcomes = dict(Counter(result.describe_outcome() for result in results))
    return not final_results, f"expected exit code 0 or 4 for each repeat of an executed transfer, got {outcomes}"


run_test(test_repeat_during_operator_rotation, Devnet)
