"""API-2, REC-12: after `accept-loss` has returned, a member's surviving chain still serves a credit from after the cut.

The operator's hosts lose every disk and recover. The member's hosts keep running, but are partitioned from the operator's
until `accept-loss` has returned. All reads follow the partition's end. With --control there is no partition.
"""

import subprocess
import threading
import time

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, MEMBER_GROUP_ID, Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX
from harness.protocol import MANUAL
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNT, READ_SECONDS = 900_000, 40


def test_recovery(network: Deployment) -> Verdict:
    network.create()
    chain, _ = network.admit_member()
    network.send_transfers(0, chain, 1)
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.submit_operation(network.sign_withdrawal(0, chain, AMOUNT, MANUAL))["receipt"]
    proof = network.call_checked("GetClaimProof", {"source": 0, "position": 1})["proof"]
    log("the claim after the cut gets", network.claim_exit(proof))
    calls: dict[str, tuple[dict, str]] = {
        "GetBalances": ({"chain": chain, "wallets": [network.wallets[1].address], "token": TOKEN}, f"'{AMOUNT + 1}'"),
        "ListHistory": ({"chain": chain, "wallet": network.wallets[1].address}, f"'{AMOUNT}'"),
        "IsClaimed": ({"destination": chain, "source": 0, "position": 1}, "True"),
        "Claim": ({"proof": proof}, "'receipt'"),
    }
    for method, (request, marker) in calls.items():
        assert marker in str(network.call_checked(method, request)), f"{method} does not show the credit"

    member_addresses = f"{ADDRESS_PREFIX}11-{ADDRESS_PREFIX}13"
    rules = f"""table inet faults {{
        chain output {{ type filter hook output priority 0;
            meta skgid {MEMBER_GROUP_ID} ip daddr {ADDRESS_PREFIX}1-{ADDRESS_PREFIX}3 meta mark set 7
            meta skgid != {MEMBER_GROUP_ID} ip daddr {member_addresses} tcp dport 7000 meta mark set 7
        }}
        chain input {{ type filter hook input priority 0; meta mark 7 drop; }}
    }}\n"""
    if not IS_CONTROL:
        run_nft(rules)
    log("accept-loss:", network.run_operator("accept-loss", "--public-key", network.restore_network("backup")))
    returned_at, stale_seconds = time.time(), {}
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table inet faults"], check=True)

    def poll_method(method, target, label):
        while (sent_at := time.time()) < returned_at + READ_SECONDS:
            response = network.call(method, calls[method][0], target, timeout_seconds=5)
            if "error" not in response and calls[method][1] in str(response):
                stale_seconds[f"{method} on a {label}"] = round(sent_at - returned_at, 2)
            time.sleep(0.05)

    targets = [
        (network.gateways[0], "gateway"),
        *((f"{ADDRESS_PREFIX}{suffix}:10000", "replica") for suffix in (11, 12, 13)),
    ]
    threads = [threading.Thread(target=poll_method, args=(method, *target)) for method in calls for target in targets]
    for thread in threads:
        thread.start()
    log("the sender is debited by", INITIAL_BALANCE - network.get_balance(0, 0))
    for thread in threads:
        thread.join()
    log(
        "the final balance is",
        network.get_balance_or_error(chain, 1, 10),
        "and the claim gets",
        network.claim_exit(proof),
    )
    return (
        not stale_seconds,
        f"expected no response with the lost credit after accept-loss; got it until these seconds after: {stale_seconds}",
    )


run_test(test_recovery, Deployment)
