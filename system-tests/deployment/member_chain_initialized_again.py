"""API-13, REP-11: `deploy apply` initializes a member's chain again, from a copy of its directory that predates `member init`.

The chain is paused from its admission, so it commits an operation at certified height 0. Its hosts are then down while the
operator applies `hosted_members`. With --control that names the member's latest directory.
If the chain refuses operations at height 0, it is paused again after its first certificate instead.
"""

import shutil
import signal
import time

from harness.deployment import Deployment
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

TRANSFER_ID = "ab" * 16


def test_stale_copy(network: Deployment) -> Verdict:
    network.has_controller = True
    network.create()
    member, addresses = network.directory / "member", [f"{ADDRESS_PREFIX}{suffix}" for suffix in (11, 12, 13)]
    network.run_checked(
        "member",
        "request",
        *(f"--replica={it}:7000,{it}:10000" for it in addresses),
        "--token-authority",
        network.wallets[0].address,
    )
    chain = network.run_operator("admit-chain", "member/request.toml", "--output-file", "member.bin")["chain"]
    network.run_operator("pause-chain", chain)
    network.run_checked("member", "install", "member.bin", "--network", network.network_id)
    shutil.copytree(member, network.directory / "copy")
    hosts = [f"at-{address}" for address in addresses]
    for name in hosts:
        network.copy_bundle(name, member)
        network.start_host(name)
    log("member init:", network.run_command("member", "init", "--timeout-seconds", 8))
    options = (
        "--key",
        "wallet-0.key",
        "--chain",
        chain,
        "--id",
        TRANSFER_ID,
        "--deployment",
        network.deployment,
        "--timeout-seconds",
        4,
    )
    creation = ("token", "create", *options, "--index", 0, "--amount", "5base")
    first_result = network.run_command(*creation)
    log("token create:", first_result)

    def get_stage():
        response = network.call_until_final(
            "GetTransferStatus", {"source": chain, "sender": network.wallets[0].address, "transferId": TRANSFER_ID}, 15
        )
        return response.get("stage", response)

    if "first certificate" in str(first_result) and get_stage() == "STAGE_UNKNOWN":
        network.run_operator("resume-chain", chain)
        network.run_checked("member", "init")
        network.run_operator("pause-chain", chain)
        log("token create after the first certificate:", network.run_command(*creation))
    if get_stage() != "STAGE_COMMITTED":
        raise HarnessError(f"the operation is at {get_stage()}, expected STAGE_COMMITTED")
    network.stop_hosts(hosts, signal.SIGTERM)
    time.sleep(20)  # A gateway resends a call to its chain for up to 16 s.
    topology = network.directory / "topology.toml"
    topology.write_text(f'hosted_members = ["{"member" if IS_CONTROL else "copy"}"]\n' + topology.read_text())
    exit_code, result = network.run_command("deploy", "apply", "topology.toml", "--timeout-seconds", 15)
    log("deploy apply:", exit_code, result)
    for name in hosts:
        network.start_host(name)
    network.run_operator("resume-chain", chain)
    poll_until(lambda: get_stage() == "STAGE_SETTLED", 15)
    stage = get_stage()
    return (
        stage == "STAGE_SETTLED",
        "expected STAGE_SETTLED for the committed operation; "
        f"got {stage}, and exit code {exit_code} from `deploy apply`",
    )


run_test(test_stale_copy, Deployment)
