"""API-18, BRF-2: at the 10 s cadence, one SubmitBatch within the limits waits 10 s for each 1,000 operations.

An idle, healthy chain gets 5,000 independent withdrawals. With --control it gets 1,000.
"""

import http.client
import json
import time
from collections import Counter

from harness import AUTOMATIC, Cluster, Wallet, encode_base64, encode_withdrawal, run_main

TOKEN = (0, 0)
MAX_WAIT_SECONDS = 16


def check_promise(is_control):
    payer, operation_count = Wallet("payer"), 1000 if is_control else 5000
    with Cluster(2, [(0, payer, TOKEN, 10**9)], '[settings.chain]\nepoch_cadence = "fixed"\n') as cluster:
        action = encode_withdrawal([(1, payer.address, TOKEN, 1, AUTOMATIC)])
        cluster.submit_operations([payer.sign_operation(cluster.network_id, 0, action)])
        operations = [
            {"encoded": encode_base64(payer.sign_operation(cluster.network_id, 0, action))}
            for _ in range(operation_count)
        ]
        connection, started_at = http.client.HTTPConnection(cluster.gateways[0], timeout=90), time.monotonic()
        body = json.dumps({"operations": operations, "encodedOnly": True})
        connection.request("POST", "/buttonwood.v1.Buttonwood/SubmitBatch", body, {"content-type": "application/json"})
        response = connection.getresponse()
        duration = time.monotonic() - started_at
        codes = Counter(it.get("error", {}).get("code", "receipt") for it in json.loads(response.read())["results"])
    holds = duration <= MAX_WAIT_SECONDS + 2
    return holds, f"expected an answer within {MAX_WAIT_SECONDS} s; got {dict(codes)} after {duration:.0f} s"


if __name__ == "__main__":
    run_main(check_promise)
