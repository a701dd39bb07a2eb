"""OPS-15: the example chain debits a withdrawal to a closed chain, and the hub certifies it.

With --control the same withdrawal is sent from a chain with replicas, which refuses it.
"""

import subprocess
import time
from pathlib import Path

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until


def test_withdrawal(network: Deployment) -> Verdict:
    network.create()
    member = ("--deployment", network.directory / "member")
    network.run_checked("member", "request", "--ledger-hash", "0" * 64, *member)
    chain = network.run_operator("admit-chain", "member/request.toml", "--output-file", "admission.bin")["chain"]
    network.run_checked("member", "install", "admission.bin", "--network", network.network_id, *member)
    command: list = [
        Path(network.binary).with_name("buttonwood-example-chain"), "--url", f"http://{network.gateways[0]}",
        "--network", network.network_id, "--chain", str(chain), "--key-file", next(network.directory.glob("member/keys/*.key")),
        "--data-directory", network.directory / "example-data",
    ]  # fmt: skip

    def run_example(*arguments):
        return subprocess.run([*command, *arguments], cwd=network.directory, capture_output=True, text=True, timeout=70)

    network.processes.append(subprocess.Popen([*command, "run"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    network.submit_operation(network.sign_withdrawal(0, chain, 5000))["receipt"]
    if not poll_until(lambda: "5000" in run_example("balance", TOKEN).stdout, 20):
        raise HarnessError(f"the example chain has no balance of 5000: {run_example('balance', TOKEN)}")
    network.run_operator("close-chain", 1)
    time.sleep(3)
    if IS_CONTROL:
        error = network.submit_operation(network.sign_withdrawal(0, 1, 2000)).get("error")
        return bool(error), f"expected a refusal before any debit; got {error}"
    result = run_example(
        "withdraw", "--id", f"{1:032x}", "--destination", "1", "--to", network.wallets[1].address, "--token", TOKEN,
        "--base-units", "2000", "--output-file", "exit.proof",
    )  # fmt: skip
    log("withdraw:", result.stdout, result.stderr)
    balance = run_example("balance", TOKEN).stdout.strip()
    return (
        "5000" in balance,
        f"expected a refusal and the balance 5000; got exit code {result.returncode} and the balance {balance}",
    )


run_test(test_withdrawal, Deployment)
