"""S208, SEC-15: while a gateway has API keys, a replica's port answers no request without a key.

Only gateway-0 has keys. It is killed, and gateway-1 restarts, so that one forgets its answer.
The last line also says whether gateway-1 itself serves the same data. With --control gateway-1 does not restart.
"""

import time

from harness.api import Json, describe_outcome
from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import wait_until

CHAIN = 1
"""Its replicas ask gateway-1 first."""
MAX_ANSWER_AGE_SECONDS = 5


def test_replica_port(network: Devnet) -> Verdict:
    keys_file = network.directory / "api-keys.txt"
    network.run_checked("add-api-key", "regulator", "--auditor", "--keys-file", keys_file)
    network.create_unsupervised(2, {"gateway-0": f'\n[gateway]\napi_keys_file = "{keys_file}"\n'})
    keyed_gateway, keyless_gateway = network.list_nodes("gateway")
    request: Json = {"chain": CHAIN, "wallets": [network.wallets[0].address]}

    def read_from_replica() -> Json:
        leader = network.wait_for_leader(f"chain-{CHAIN}")[0]
        return network.call_until_final("GetBalances", request, target=leader.public_address)

    wait_until(lambda: describe_outcome(read_from_replica()) == "UNAUTHENTICATED", 30, "the replica's port to close")
    keyed_gateway.stop()
    if not IS_CONTROL:
        keyless_gateway.stop()
        keyless_gateway.start()
    gateway_result = network.call_checked("GetBalances", request, target=keyless_gateway.public_address)
    time.sleep(MAX_ANSWER_AGE_SECONDS + 1)
    result = read_from_replica()
    if "error" in result:
        return True, format_summary("an error", describe_outcome(result))
    is_same = result["wallets"] == gateway_result["wallets"]
    return False, format_summary("an error", f"balances, which the keyless gateway also serves: {is_same}")


run_test(test_replica_port, Devnet)
