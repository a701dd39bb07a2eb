"""API keys: a chain's key reads every later certificate of a source that has paid it, and any replica's status.

`GetCertificate` and `GetReplicaStatus` deny both to that key. `--control` asks without `exit_root_height` and
`replica_scope`.
"""

import base64
import http.client
import json
import time

from harness.api import METHOD_PREFIX, Json, describe_outcome, parse_response
from harness.client import RECIPIENTS
from harness.devnet import Devnet
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log, summarize_violations


def call_with_key(address: str, key: str, method: str, request: Json) -> Json:
    connection = http.client.HTTPConnection(address, timeout=20)
    headers = {"content-type": "application/json", "authorization": f"Bearer {key}"}
    connection.request("POST", METHOD_PREFIX + method, json.dumps(request), headers)
    response = connection.getresponse()
    return parse_response(response.status, response.read().decode())


def test_certificates(network: Devnet) -> Verdict:
    keys_file = network.directory / "api-keys.txt"
    report = network.run_checked("add-api-key", "bank-b", "--chains", 1, "--keys-file", keys_file)
    key = next(value for value in report.values() if str(value).startswith("bwk_"))
    network.create_unsupervised(3, {"gateway-1": f'[gateway]\napi_keys_file = "{keys_file}"\n'})
    address = network.get_node("gateway-1").public_address
    network.withdraw(0, [Output(1, RECIPIENTS[0], "0:0", 5)])
    heights = []
    for output_count in (3, 7, 2):
        operation = network.sign_operation(network.wallets[0], 0, [Output(2, RECIPIENTS[1], "0:0", 5)] * output_count)
        heights.append(int(network.submit_operation(operation)["receipt"]["certificate"]["header"]["height"]))
    time.sleep(8)
    violations = []
    for height in heights:
        request: Json = {"chain": 0, "height": height}
        assert describe_outcome(call_with_key(address, key, "GetCertificate", request)) == "ACCESS_DENIED"
        certificate = network.call_checked("GetCertificate", request)["encoded"]
        request = {"source": 0, "position": 0, **({} if IS_CONTROL else {"exitRootHeight": height})}
        proof = call_with_key(address, key, "GetClaimProof", request)
        assert "error" not in proof or proof["error"]["code"] == "ACCESS_DENIED", proof
        if base64.b64decode(certificate) in base64.b64decode(proof.get("exitTreeProof", "")):
            violations.append(f"the certificate at height {height}")
    request = {"chain": 0, "replicaIndex": 0}
    assert describe_outcome(call_with_key(address, key, "GetReplicaStatus", request)) == "ACCESS_DENIED"
    request = {} if IS_CONTROL else {"replicaScope": "REPLICA_SCOPE_ALL_CHAINS"}
    status = call_with_key(address, key, "GetNetworkStatus", request)
    log("chain 0 in GetNetworkStatus:", json.dumps(status["chains"][0].get("replicas"))[:600])
    violations = ["the replicas' status"] * bool(status["chains"][0].get("replicas")) + violations
    return summarize_violations(violations, "nothing that chain 1's key is denied", f"{len(violations)} in all")


run_test(test_certificates, Devnet)
