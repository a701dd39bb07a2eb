"""A restored, rebuilt or recovered chain runs whatever features it has used, and no old signed message takes effect again.

Chain 1 uses each feature, and loses its three replicas. The argument names the procedure that brings it back: restore, log, exports
or recovery. It then runs 100 epochs, gets every signed message again, and uses each feature again. With --control it only restarts.
"""

import sys
from collections.abc import Callable

from harness.api import Json, describe_outcome, encode_base64, encode_operation
from harness.archive_site import ArchivedDeployment
from harness.client import TOKEN
from harness.flagged_operations import FlaggedOutput, encode_withdrawal, list_stages, submit_action
from harness.protocol import MANUAL, Output, encode_policy
from harness.raw_action_signing import BLOCKED, OPEN, encode_set_wallet, sign_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until, wait_until

PROCEDURE, CHAIN, RETIRED_CHAIN, EPOCH_COUNT, CAPACITY = sys.argv[1], 1, 2, 100, 100_000
AUTHORITY, BLOCKED_WALLET, PAYOUT_WALLET, REFUSED_WALLET, RECIPIENT = range(3, 8)
OPTIONS = ("--chain", CHAIN, "--deployment", "deployment")
AUTHORITY_KEY = ("--key", f"wallet-{AUTHORITY}.key")

Check = Callable[[], bool]
"""Returns whether a feature's state has survived, and the feature still works."""


class Scenario(ArchivedDeployment):
    def __init__(self) -> None:
        super().__init__()
        self.messages: list[tuple[str, Json]] = []
        """The method and request of each signed message that is sent again."""

    def send_message(self, method: str, request: Json) -> Json:
        self.messages.append((method, request))
        return self.call_until_final(method, request)

    def set_policy(self, version: int, blocked_sources: list[int]) -> None:
        policy = encode_policy(version, blocked_sources=blocked_sources)
        update = self.wallets[AUTHORITY].sign_policy(bytes.fromhex(self.network_id), CHAIN, policy)
        if "error" in (result := self.send_message("SetClaimPolicy", {"update": encode_base64(update)})):
            raise HarnessError(f"policy version {version} got {result}")

    def set_wallet_state(self, state: int) -> None:
        action = encode_set_wallet(self.wallets[BLOCKED_WALLET].address, state)
        if "error" in (
            result := self.send_message("Submit", sign_action(self, self.wallets[AUTHORITY], CHAIN, action))
        ):
            raise HarnessError(f"wallet state {state} got {result}")

    def pay(self, wallet: int, amount: int) -> str:
        output = Output(0, self.wallets[RECIPIENT].address, TOKEN, amount)
        operation = self.sign_operation(self.wallets[wallet], CHAIN, [output], lifetime_ms=300_000)
        return describe_outcome(self.send_message("Submit", encode_operation(operation)))

    def run_payment(self, *options: object) -> bool:
        payment = ("--destination", 0, "--to", self.wallets[RECIPIENT].address, "--token", TOKEN, "--amount", 1)
        return self.run_command("transfer", *OPTIONS, *payment, *options).exit_code == 0

    def list_balances(self) -> list[int]:
        return [self.get_balance(chain, wallet) for chain in (0, CHAIN) for wallet in range(len(self.wallets))]


def use_twice(use_feature: Check) -> Check:
    if not use_feature():
        raise HarnessError("a feature has failed before the procedure")
    return use_feature


def use_replaced_authority(network: Scenario) -> Check:
    network.run_operator("replace-token-authority", CHAIN, network.wallets[AUTHORITY].address)
    request = sign_action(network, network.wallets[0], CHAIN, encode_set_wallet(network.wallets[0].address, BLOCKED))
    network.messages.append(("Submit", request))
    return lambda: network.wallets[AUTHORITY].address in str(network.run_checked("token", "rules", *OPTIONS))


def use_reference(network: Scenario) -> Check:
    return use_twice(lambda: network.run_payment("--key", "wallet-0.key", "--reference", "invoice 7"))


def use_guard(network: Scenario) -> Check:
    rows = "".join(f"{chain},{network.wallets[RECIPIENT].address},{TOKEN},3\n" for chain in (0, CHAIN))
    (network.directory / "payout.csv").write_text(f"destination,recipient,token,amount\n{rows}")
    command = ("transfer", *OPTIONS, "--key", f"wallet-{PAYOUT_WALLET}.key", "--file", "payout.csv", "--name", "a")
    expected_balance = network.initial_balance - 6
    return use_twice(
        lambda: (
            network.run_command(*command).exit_code == 0
            and network.get_balance(CHAIN, PAYOUT_WALLET) == expected_balance
        )
    )


def use_other_wallet_keys(network: Scenario) -> Check:
    holders = [it for index in (0, 1) for it in ("--holder", f"ed25519:{network.wallets[index].public_key.hex()}")]
    address = network.run_checked("create-wallet", "shared.wallet", "--threshold", 2, *holders)["address"]
    network.withdraw(CHAIN, [Output(CHAIN, address, TOKEN, 10, "")])
    signers = ("--signer-key", "wallet-0.key", "--signer-key", "wallet-1.key")
    return use_twice(lambda: network.run_payment("--key", "shared.wallet", *signers))


def use_wallet_state(network: Scenario) -> Check:
    network.set_wallet_state(BLOCKED)
    return use_twice(lambda: network.pay(BLOCKED_WALLET, 1) == "WALLET_BLOCKED")


def use_return(network: Scenario) -> Check:
    def return_payment() -> bool:
        output = FlaggedOutput(CHAIN, network.wallets[BLOCKED_WALLET].address, TOKEN, 1, is_returnable=True)
        signed = submit_action(network, 0, encode_withdrawal([output]))
        network.messages.append(("Submit", signed.submit_request))
        return bool(poll_until(lambda: list_stages(network, signed) == ["STAGE_RETURNED"], 60))

    return use_twice(return_payment)


def use_outflow_limit(network: Scenario) -> Check:
    network.run_operator("set-outflow-limit", CHAIN, TOKEN, "--capacity", CAPACITY, "--refill-per-second", 1)
    return use_twice(lambda: network.pay(0, CAPACITY + 1) == "OUTFLOW_LIMIT_EXCEEDED")


def use_refusal(network: Scenario) -> Check:
    """The refused transfer would succeed now, because its wallet has been funded."""
    amount, address = network.initial_balance + 1, network.wallets[REFUSED_WALLET].address
    output = Output(CHAIN, network.wallets[RECIPIENT].address, TOKEN, amount, "")
    operation = network.sign_operation(network.wallets[REFUSED_WALLET], CHAIN, [output], lifetime_ms=300_000)
    if describe_outcome(network.send_message("Submit", encode_operation(operation))) != "INSUFFICIENT_BALANCE":
        raise HarnessError("the overdraft was not refused")
    network.withdraw(CHAIN, [Output(CHAIN, address, TOKEN, 1, "")])
    return lambda: network.get_balance(CHAIN, REFUSED_WALLET) == amount


def use_refund(network: Scenario) -> Check:
    output = Output(RETIRED_CHAIN, network.wallets[RECIPIENT].address, TOKEN, 9, MANUAL)
    network.send_message("Submit", encode_operation(network.sign_operation(network.wallets[2], CHAIN, [output])))
    network.run_operator("close-chain", RETIRED_CHAIN)
    options = ("--chain", RETIRED_CHAIN, "--deployment", "deployment")
    network.run_checked("export-retirement", *options, "--output-file", "retirement")
    network.run_operator(
        "retire-chain", RETIRED_CHAIN, "--retirement-file", "retirement", "--force", "--strand-balances"
    )
    wait_until(lambda: network.get_balance(CHAIN, 2) == network.initial_balance, 60, "the refund")
    command = ("refund", "retirement", "--deployment", "deployment")
    return lambda: (
        network.run_command(*command).exit_code == 0 and (network.get_balance(CHAIN, 2) == network.initial_balance)
    )


def use_policy(network: Scenario) -> Check:
    for version in (1, 2, 3):
        network.set_policy(version, [RETIRED_CHAIN] * (version % 2))
    return lambda: bool(network.run_checked("policy", "show", *OPTIONS)["blocked_sources"] == [RETIRED_CHAIN])


FEATURES = (
    use_replaced_authority,
    use_reference,
    use_guard,
    use_other_wallet_keys,
    use_wallet_state,
    use_return,
    use_outflow_limit,
    use_refund,
    use_policy,
    use_refusal,
)


def run_procedure(network: Scenario) -> None:
    """Except for a restore, the chain loses messages with which its authority has lifted a block and set it again."""
    if PROCEDURE != "recovery":
        network.run_operator("pause-chain", CHAIN)
    network.run_checked("deploy", "backup", "--output-directory", "backup", "--member-chain", RETIRED_CHAIN)
    network.run_checked("export", *OPTIONS, "--output-file", "export")
    if PROCEDURE != "restore":
        network.set_policy(4, [])
        network.set_policy(5, [RETIRED_CHAIN])
    if PROCEDURE == "recovery":
        network.set_wallet_state(OPEN)
        network.set_wallet_state(BLOCKED)
    if IS_CONTROL:
        network.restart_hosts()
    elif PROCEDURE == "recovery":
        network.recover_network("backup")
    else:
        network.stop_chain(CHAIN)
        file = f"backup/chain-{CHAIN}.backup"
        if PROCEDURE != "restore":
            source = ("--backup", file) if PROCEDURE == "log" else ("--export", "export")
            if network.rebuild_chain(CHAIN, file := "rebuilt", *source).exit_code != 0:
                raise HarnessError("`rebuild` has failed")
        network.restore_chain(CHAIN, file)
    if PROCEDURE != "recovery":
        network.run_operator("resume-chain", CHAIN)
    network.run_checked("deploy", "wait")
    if PROCEDURE == "exports":
        network.run_checked("policy", "set", *OPTIONS, *AUTHORITY_KEY, "--accept-listed", "--block", RETIRED_CHAIN)


def test_procedure(network: Scenario) -> Verdict:
    network.create(3)
    checks = {use_feature.__name__.removeprefix("use_"): use_feature(network) for use_feature in FEATURES}
    run_procedure(network)
    network.send_transfers(CHAIN, 0, EPOCH_COUNT)

    def read_state() -> object:
        request = {"chain": CHAIN, "wallets": [wallet.address for wallet in network.wallets]}
        states = str(network.call_checked("GetWalletStates", request)).count("BLOCKED")
        return network.list_balances(), states, network.call_checked("GetClaimPolicy", {"chain": CHAIN})

    expected_state, failures = read_state(), []
    for index, (method, request) in enumerate(network.messages):
        result = network.call(method, request)
        if (state := read_state()) != expected_state:
            log(f"message {index} got {str(result)[:300]}")
            failures.append(f"the repeat of {method} {index}")
            expected_state = state
    failures += [name for name, check in checks.items() if not check()]
    if any("panicked at" in node.read_log() for node in network.list_replicas(f"chain-{CHAIN}")):
        failures.append("a panic")
    return not failures, f"expected {len(checks)} features to hold after {PROCEDURE}; got failures: {failures}"


run_test(test_procedure, Scenario)
