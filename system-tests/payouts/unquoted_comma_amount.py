"""CLI-16: with `--decimal-separator comma`, an unquoted 80,1042 under `amount,invoice` pays 80.

With --control the amount is 80,104, which is refused as ambiguous.
"""

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_payout(network: Deployment) -> Verdict:
    network.token_decimals = 4
    network.create()
    text, base_units = ("80,104", 801_040) if IS_CONTROL else ("80,1042", 801_042)
    (network.directory / "payout.csv").write_text(
        f"destination,recipient,token,amount,invoice\n1,{network.wallets[1].address},GOLD,{text}\n"
    )
    options = (
        "--key",
        "wallet-0.key",
        "--chain",
        0,
        "--decimal-separator",
        "comma",
        "--deployment",
        network.deployment,
    )
    exit_code, result = network.run_command("transfer", "--file", "payout.csv", *options)
    log(result)
    paid_units = network.get_balance(1, 1) - INITIAL_BALANCE
    holds = paid_units == base_units or (paid_units == 0 and "ambiguous" in str(result))
    return (
        holds,
        f"expected a refusal as ambiguous or {base_units} base units for {text}; got exit code {exit_code} and {paid_units} base units",
    )


run_test(test_payout, Deployment)
