"""REC-7, REC-12: the steps of docs/recovery.md, run twice from one backup, leave the proofs of the second loss valid.

Step 2 puts the copy of `deployment` back, and step 3 reuses the existing file next.key. Both recoveries then install
the same aggregator key. With --control the second recovery uses another key file.
"""

import shutil

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.hosts import HOSTS
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT = 900_000


def run_documented_steps(network: Deployment, key_file):
    network.stop_hosts()
    shutil.rmtree(network.directory / "machines")
    shutil.rmtree(network.deployment)
    shutil.copytree(network.directory / "deployment-copy", network.deployment)
    command = ("add-key", "aggregator", "--deployment", network.deployment, "--key-file")
    exit_code, result = network.run_command(*command, key_file)
    if exit_code != 0 and "name a new file" in str(result):
        log("the operator names a new key file, as told:", result)
        key_file = "new.key"
    result = network.run_checked(*command, key_file)
    for name in HOSTS:
        network.copy_bundle(name)
        log(name, "host restore exits with", network.restore_host(name, "backup")[0])
        network.start_host(name)
    log("accept-loss:", network.run_operator("accept-loss", "--public-key", result["public_key"]))
    network.run_checked("deploy", "wait")


def test_recoveries(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    shutil.copytree(network.deployment, network.directory / "deployment-copy")
    run_documented_steps(network, "next.key")
    network.submit_operation(network.sign_withdrawal(0, 1, AMOUNT, MANUAL))["receipt"]
    lost_proof = network.call_checked("GetClaimProof", {"source": 0, "position": 0})["proof"]
    run_documented_steps(network, "other.key" if IS_CONTROL else "next.key")

    claim = network.call_until_final("Claim", {"proof": lost_proof})
    result = claim.get("results", [claim])[0]
    outcome = "a receipt" if "receipt" in result else result["error"]["code"]
    created_amount = network.get_balance(0, 0) + network.get_balance(1, 1) - 2 * INITIAL_BALANCE
    exit_code, report = network.reconcile_supply()
    log("reconcile exits with", exit_code, report.get("supply"))
    return (
        created_amount == 0,
        f"expected UNCERTIFIED_PROOF and 0 created units; got {outcome} and {created_amount} created units",
    )


run_test(test_recoveries, Deployment)
