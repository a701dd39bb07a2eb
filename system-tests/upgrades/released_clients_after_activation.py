"""H129: on an upgraded network with the payments of protocol version 2, clients of 0.3.0 fail or answer rightly.

Each question goes to the current client and to 0.3.0's: its command line as a new process, its command line with the
registry from before `upgrade-chains`, and its TypeScript SDK, which stays connected. An earlier client's answer must
be part of the current one's, and its error must not claim an outcome. With --control no chain is upgraded.
"""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.client import TOKEN
from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import wait_until
from harness.workspace import get_binary, get_release_directory, get_released_binary

HARNESS_DIRECTORY = Path(__file__).parents[1] / "harness"
PROXY_PORT = 18000
TARGET = ("--deployment", "deployment")
RETIRED_CHAIN = 2
SENDER, RECIPIENT, BLOCKED_RECIPIENT, PAYER = 1, 2, 3, 4
# They say that the client is too old, or that a payment was returned, and nothing else.
HARMLESS_FINAL_CODES = {"UPGRADE_REQUIRED", "TRANSFER_RETURNED"}
# These are opaque, or say that a part of the answer has failed.
IGNORED_FIELDS = {"status_error", "page_token", "next_page_token", "checkedPageToken", "pageToken", "$unknown"}


class SdkDriver:
    def __init__(self, network: Deployment, checkout: Path):
        arguments = [str(checkout / "sdk/typescript/dist/src/index.js"), f"http://{network.gateways[0]}"]
        arguments += [network.network_id, network.wallets[PAYER].seed.hex()]
        self.process = subprocess.Popen(
            ["node", HARNESS_DIRECTORY / "sdk_driver.mjs", *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        network.processes.append(self.process)
        self.read_answer()

    def read_answer(self):
        assert self.process.stdout
        return json.loads(self.process.stdout.readline())

    def make_calls(self, calls):
        print(json.dumps(calls), file=self.process.stdin, flush=True)
        return self.read_answer()


def find_difference(old, new, path=""):
    """Returns the first part of `old` that `new` contradicts. `new` may have more fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        names = [name for name in old.keys() - IGNORED_FIELDS if old[name] is not None or not old.get("status_error")]
        pairs = [(old[name], new.get(name), f"{path}.{name}") for name in names]
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        pairs = [(*pair, f"{path}[{index}]") for index, pair in enumerate(zip(old, new, strict=True))]
    else:
        return None if old == new else f"{path} is {str(old)[:300]} instead of {str(new)[:300]}"
    return next(filter(None, (find_difference(*pair) for pair in pairs)), None)


def find_wrong_answer(old, new):
    """Both have `result` or `items`, or an `error` after any `items`."""
    if "error" not in old:
        return find_difference(old, new)
    error, items = old["error"], old.get("items", [])
    # The Rust SDK reports an unknown final code as INVALID_ARGUMENT, and starts the message with it.
    codes = {error["code"], error.get("message", "").partition(":")[0]}
    if not error["retriable"] and not codes & {*HARMLESS_FINAL_CODES, new.get("error", {}).get("code")}:
        return f"the final error {error}"
    return find_difference(items, new.get("items", [])[: len(items)])


def is_unanswered(answer):
    return answer.get("error", {}).get("retriable", False)


def ask_command(network: Deployment, binary, url, arguments):
    options = ["--json", "--timeout-seconds", 3, "--url", url, "--network", network.network_id]
    stdout, _ = network.start_process([binary, *options, *arguments]).communicate(timeout=100)
    items = [json.loads(line) for line in stdout.splitlines()]
    for item in items if arguments[0] == "balance" else ():
        item.pop("height", None)
    error = items.pop()["error"] if items and "error" in items[-1] else None
    return {"items": items, **({"error": error} if error else {})}


def create_wallets(network: Deployment):
    """Returns the options that sign for a P-256, an Ethereum and a threshold wallet."""
    for curve in ("prime256v1", "secp256k1"):
        script = f"openssl ecparam -name {curve} -genkey -noout -out {curve}.pem"
        script += f" && openssl pkey -in {curve}.pem -pubout -out {curve}.pub"
        subprocess.run(script, shell=True, check=True, cwd=network.directory)
    p256 = ("--signer", "openssl dgst -sha256 -sign prime256v1.pem $BUTTONWOOD_PAYLOAD/message.bin")
    ethereum = ("--signer", "openssl pkeyutl -sign -inkey secp256k1.pem -in $BUTTONWOOD_PAYLOAD/typed-data.digest")
    holders = [("--holder", f"{curve}.pub") for curve in ("prime256v1", "secp256k1")]
    wallets = {"p256": holders[0], "ethereum": holders[1], "threshold": ("--threshold", 2, *holders[0], *holders[1])}
    for (name, options), signers in zip(wallets.items(), (p256, ethereum, p256 + ethereum), strict=True):
        yield network.run_checked("create-wallet", name, *options)["address"], ("--key", name, *signers)


def retire_chain(network: Deployment):
    """Sweeps chain 2 to chain 1, and has chain 0 refund what it has sent there."""
    network.run_operator("drain-chain", 2, "--successor", 1)
    authority = ("--chain", 2, "--key", "wallet-0.key")
    network.run_checked("sweep", *TARGET, *authority)
    wait_until(lambda: network.get_balance(1, SENDER) == 2 * INITIAL_BALANCE, 30, "the sweep's credits")
    network.run_operator("close-chain", 2)
    network.run_checked("export-retirement", *TARGET, "--chain", 2, "--output-file", "2.retirement")
    network.run_operator("retire-chain", 2, "--retirement-file", "2.retirement", "--force")


def make_payments(network: Deployment):
    """Makes one payment of each kind from chain 0. Returns the sender and transfer id of each."""
    payments: list[tuple[str, str]] = []
    recipient, blocked_recipient = (network.wallets[index].address for index in (RECIPIENT, BLOCKED_RECIPIENT))
    default_sender = (network.wallets[SENDER].address, ("--key", f"wallet-{SENDER}.key"))

    def pay(address, *options, sender=default_sender, exit_code=0):
        transfer_id = f"{len(payments) + 1:032x}"
        arguments = (*sender[1], "--chain", 0, "--id", transfer_id, "--to", address, "--token", TOKEN)
        amount = 2 ** len(payments) if sender == default_sender else 1
        result = network.run_command("transfer", *TARGET, *arguments, "--amount", amount, *options)
        assert result.exit_code == exit_code, result
        payments.append((sender[0], transfer_id))

    pay(recipient, "--destination", 1)
    pay(recipient, "--destination", 1, "--manual")
    if not IS_CONTROL:
        authority = ("--chain", 1, "--key", "wallet-0.key")
        network.run_checked("wallet-state", "set", *TARGET, *authority, blocked_recipient, "blocked")
        pay(blocked_recipient, "--destination", 1, "--returnable", exit_code=9)
        pay(recipient, "--destination", 1, "--lifetime", 600)
        pay(recipient, "--destination", 1, "--reference", "INV-1")
        pay(recipient, "--reference", "INV-2")
        for sender in create_wallets(network):
            pay(sender[0])
            pay(recipient, "--destination", 1, sender=sender)
        pay(recipient, "--destination", 2, "--manual")
        retire_chain(network)
    pay(recipient, "--destination", 1)
    return payments


def list_questions(network: Deployment, payments):
    """Returns the arguments of commands, and the calls of the SDK."""
    commands: list[tuple[object, ...]] = [("token", "list"), ("policy", "show", "--chain", 1)]
    calls: list[tuple[object, ...]] = []
    for sender, transfer_id in payments:
        commands.append(("transfer-status", "--chain", 0, "--sender", sender, "--id", transfer_id))
        status = network.run_checked(*commands[-1], *TARGET)
        commands.append(("find-transfer", transfer_id))
        calls.append(("getTransferStatus", {"source": 0, "sender": sender, "transferId": transfer_id}))
        for output in status.get("outputs", []):
            position = ("--source", 0, "--position", output["position"])
            commands += [("is-claimed", *position), ("is-claimed", *position, "--destination", output["destination"])]
            exit_id = {"source": 0, "position": f"{output['position']}n", "destination": output["destination"]}
            calls.append(("getClaim", exit_id))
            # A claim would change the answers about an unclaimed exit, and a retired chain answers none.
            if output["stage"] != "exit_certified" and output["destination"] != RETIRED_CHAIN:
                commands.append(("claim", *position))
                calls.append(("claimExit", exit_id))
    for chain in (0, 1):
        last_height = network.run_checked("certificate", *TARGET, "--chain", chain)["height"]
        for kind in ("exits", "credits"):
            commands.append(("stream", kind, "--chain", chain, "--from-height", 1, "--to-height", last_height))
            calls.append(("readTransfers", kind, {"chain": chain, "fromHeight": "1n"}, f"{last_height}n"))
        calls.append(("readDeposits", {"chain": chain, "fromHeight": "1n"}, f"{last_height}n"))
        for wallet in network.wallets[SENDER : BLOCKED_RECIPIENT + 1]:
            commands += [(name, "--chain", chain, wallet.address) for name in ("balance", "history", "unclaimed")]
            commands.append(("unclaimed", "--chain", chain, wallet.address, "--role", "sender"))
            request = {"chain": chain, "wallet": wallet.address}
            calls += [("getBalance", chain, wallet.address, TOKEN), ("listHistory", request)]
            calls += [("listUnclaimedTransfers", {**request, "role": role}) for role in (1, 2)]
    return commands, calls


def check_earlier_payments(network: Deployment, urls, sdk: SdkDriver):
    """An earlier client's payment with a final error never executes, and none pays a payout again."""
    violations, binary, recipient = [], get_released_binary("0.3.0"), network.wallets[5].address
    (network.directory / "payout.csv").write_text(f"destination,recipient,token,amount\n1,{recipient},GOLD,1000\n")
    signer = ("--key", f"wallet-{PAYER}.key", "--chain", 0)
    payout = ("transfer", *signer, "--file", "payout.csv", "--name")
    network.run_checked(*payout, "first", *TARGET)
    answers = {}
    for url in urls:
        for name in ("first", "second"):
            log(f"the payout {name}:", str(ask_command(network, binary, url, (*payout, name)))[:300])
        transfer_id = os.urandom(16).hex()
        payment = ("--destination", 1, "--to", recipient, "--token", TOKEN, "--amount", 1, "--id", transfer_id)
        answers[transfer_id] = ask_command(network, binary, url, ("transfer", *signer, *payment))
    transfer_id = os.urandom(16).hex()
    output = {"destination": 1, "recipient": recipient, "token": TOKEN, "amount": "1n", "claimMode": "automatic"}
    [answers[transfer_id]] = sdk.make_calls([("pay", 0, {"kind": "withdraw", "outputs": [output]}, transfer_id)])
    paid_count = 0
    for transfer_id, answer in answers.items():
        arguments = ("--chain", 0, "--sender", network.wallets[PAYER].address, "--id", transfer_id)
        is_paid = network.run_checked("transfer-status", *TARGET, *arguments)["stage"] != "unknown"
        paid_count += is_paid
        log(f"is_paid = {is_paid}, error = {answer.get('error')}")
        if is_paid == ("error" in answer) and not is_unanswered(answer):
            violations.append(f"is_paid = {is_paid}, but the answer was {answer}")
    debited = INITIAL_BALANCE - network.get_balance(0, PAYER)
    return violations + [f"the payer has paid {debited}"] * (debited != 1000 + paid_count)


def check_earlier_audits(network: Deployment):
    """Valid exports must not be reported as a discrepancy, or with other sums."""
    network.run_checked("export", *TARGET, "--all-chains", "--output-directory", "exports")
    arguments = ("reconcile", "exports", "--network", network.network_id)
    expected = network.run_checked(*arguments)
    exit_code, report = network.run_command(*arguments, binary=get_released_binary("0.3.0"))
    if exit_code == 0:
        return list(filter(None, [find_difference(report["supply"], expected["supply"])]))
    return [] if "version 2" in report["error"]["message"] else [f"`reconcile` reported {report}"]


def test_clients(network: Deployment) -> Verdict:
    network.binary = old_binary = get_released_binary("0.3.0")
    network.create(chain_count=3)
    network.binary = get_binary()
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    urls = [f"http://{network.gateways[0]}", f"http://127.0.0.1:{PROXY_PORT}"]
    proxy = ["node", HARNESS_DIRECTORY / "stale_registry_proxy.mjs", PROXY_PORT, urls[0]]
    network.start_process(proxy, network.directory / "proxy.log")
    wait_until(lambda: "listening" in network.read_log("proxy.log"), 20, "the proxy")
    network.run_checked("token", "list", "--url", urls[1], "--network", network.network_id, binary=old_binary)
    old_sdk = SdkDriver(network, get_release_directory("0.3.0") / "source")
    if not IS_CONTROL:
        network.run_operator("upgrade-chains", "--all")
    new_sdk = SdkDriver(network, Path(os.environ["BUTTONWOOD_CHECKOUT"]))

    violations = check_earlier_payments(network, urls, old_sdk)
    commands, calls = list_questions(network, make_payments(network))
    answers = list(zip(calls, old_sdk.make_calls(calls), new_sdk.make_calls(calls), strict=True))

    def ask_both(command):
        expected = ask_command(network, network.binary, urls[0], command)
        return [((url, *command), ask_command(network, old_binary, url, command), expected) for url in urls]

    with ThreadPoolExecutor(8) as pool:
        answers += [answer for pair in pool.map(ask_both, commands) for answer in pair]
    for question, old, new in answers:
        wrong_answer = find_wrong_answer(old, new)
        log(f"VIOLATION {wrong_answer}" if wrong_answer else "ok", *question, str(old.get("error", ""))[:200])
        violations += [f"{question}: {wrong_answer}"] * bool(wrong_answer)
    violations += [f"{question}: the current client failed" for question, _, new in answers if is_unanswered(new)]
    violations += check_earlier_audits(network)
    failed_count = sum("error" in old for _, old, _ in answers)
    if failed_count == len(answers) or (IS_CONTROL and failed_count):
        violations.append("the wrong number of calls has failed")
    summary = f"{violations[:3] or 'that'}, with {failed_count} errors in {len(answers)} calls"
    return not violations, f"expected no wrong answer; got {summary}"


run_test(test_clients, Deployment)
