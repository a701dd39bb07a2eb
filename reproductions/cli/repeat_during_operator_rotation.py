"""During a routine rotation of the operator's key, the repeat of an executed transfer exits with code 2.

Gateway 1 serves the self-signed TLS that a deployment has by default. Between the registry's change and
its receipt of the newly signed record, it offers the new registry with the old signature, and
`Client::connect` makes that a final INVALID_ARGUMENT. There is no fault. The control changes a quota instead.
"""

import threading
from collections import Counter

from devnet import ALICE_KEY, Devnet, run_main

ROTATION_COUNT = 10
CLIENT_COUNT = 4


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.run_checked("devnet", "down")
        with open(devnet.directory / ".devnet/nodes/gateway-1/node.toml", "a") as config:
            config.write("\n[gateway]\nself_signed_tls = true\n")
        devnet.start_nodes()
        url = devnet.status["gateways"][1].replace("http:", "https:")
        command = ["--url", url, "--network", devnet.status["network"], "transfer", "--key", ALICE_KEY]
        command += ["--chain", 0, "--to", recipient, "--token", "DEV0", "--amount", 1, "--id", "ab" * 16]
        devnet.run_checked(*command)
        results, is_finished = [], threading.Event()

        def repeat_transfer():
            while not is_finished.is_set():
                results.append(devnet.run_command(*command))

        threads = [threading.Thread(target=repeat_transfer, daemon=True) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for index in range(ROTATION_COUNT):
            change = ["set-quota", 0, "--exits-per-second", 1000 + index] if is_control else ["rotate-key", "operator"]
            devnet.run_checked("operator", *change)
            is_finished.wait(0.5)
        is_finished.set()
        for thread in threads:
            thread.join()
        final_results = [result for result in results if result.exit_code in (2, 3)]
        print(*(result.report for result in final_results[:1]))
        outcomes = dict(Counter(result.describe_outcome() for result in results))
        return not final_results, f"expected exit code 0 or 4 for each repeat of an executed transfer, got {outcomes}"


run_main(run_test, __doc__)
