"""REC-4, REC-11: `deploy backup` exits 0 with a chain's copy from one replica that is behind its two unreachable peers.

The hub has its own hosts, and the chain is paused. While one replica is cut off, its peers commit a withdrawal and a claim policy.
Their hosts are then down during the backup, and return with their disks. With --control they keep running.
"""

import subprocess
import time

from harness.api import encode_operation
from harness.deployment import Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log

CHAIN = 0


def test_backup(network: Deployment) -> Verdict:
    hosts = [f"host-{index}" for index in range(6)]
    roles = {
        name: {"roles": ["chain"] if index > 2 else ["aggregator", "checker", "relayer", "gateway"]}
        for index, name in enumerate(hosts)
    }
    network.create(hosts=hosts, host_keys=roles)
    network.send_transfers(1, CHAIN, 1)
    for chain in range(2):
        network.run_operator("pause-chain", chain)
    time.sleep(2)
    statuses = network.get_replica_statuses(CHAIN)
    index = next(index for index, status in enumerate(statuses) if "follower" in status["role"])
    lagging_host = network.get_node(f"chain-{CHAIN}-replica-{index}").host
    peer_hosts = [name for name in hosts[3:] if name != lagging_host]
    address = f"{ADDRESS_PREFIX}{hosts.index(lagging_host) + 1}"
    rules = f"table ip cut {{ chain output {{ type filter hook output priority 0; ip daddr {address} meta l4proto tcp reject with tcp reset; }}\n}}\n"
    run_nft(rules)

    withdrawal = network.sign_withdrawal(CHAIN, 1, 700)
    network.call("Submit", encode_operation(withdrawal), timeout_seconds=1)
    request = {"source": CHAIN, "sender": withdrawal.sender, "transferId": withdrawal.transfer_id}

    def get_stage() -> str | None:
        return network.call_until_final("GetTransferStatus", request).get("stage")

    if get_stage() != "STAGE_COMMITTED":
        raise HarnessError("expected STAGE_COMMITTED")
    network.run_checked(
        "policy", "set", "--chain", CHAIN, "--key", "wallet-0.key", "--minimum", "GOLD=2", "--deployment", "deployment"
    )
    if not IS_CONTROL:
        network.stop_hosts(peer_hosts, 9)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    time.sleep(2)
    log(result := network.run_command("deploy", "backup", "--output-directory", "backup", "--timeout-seconds", 15))
    if result[0]:
        return not IS_CONTROL, f"`deploy backup` exited with {result[0]}"
    for name in peer_hosts * (not IS_CONTROL):
        network.start_host(name)
    network.run_checked("deploy", "wait")
    log("with all hosts back:", get_stage())
    network.recover_network("backup", hosts)
    for chain in range(2):
        network.run_operator("resume-chain", chain)
    time.sleep(2)
    got = (get_stage(), network.call_checked("GetClaimPolicy", {"chain": CHAIN}).get("version"))
    expected = ("STAGE_SETTLED", "1")
    return got == expected, f"expected (stage, policy version) = {expected}; got {got}"


run_test(test_backup, Deployment)
