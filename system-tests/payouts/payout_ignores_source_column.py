"""CLI-11, CLI-16: a payout pays rows whose `source` column names another chain than --chain, without a warning.

The file has one row for each of two source chains, and is run once with each --chain. Every row is then paid twice.
With --control each run has a file with only its own row.
"""

from harness.deployment import INITIAL_BALANCE, Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

AMOUNTS = (100, 200)


def test_payout(network: Deployment) -> Verdict:
    network.create(chain_count=3)
    rows = [
        f"{source},2,{network.wallets[4 + source].address},GOLD,{amount}\n" for source, amount in enumerate(AMOUNTS)
    ]
    exit_codes = []
    for source, row in enumerate(rows):
        text = "source,destination,recipient,token,amount\n" + (row if IS_CONTROL else "".join(rows))
        (network.directory / "payouts.csv").write_text(text)
        options = ("--deployment", network.deployment, "--key", "wallet-0.key", "--chain", source)
        exit_code, result = network.run_command("transfer", "--file", "payouts.csv", *options)
        log(f"--chain {source}:", exit_code, result)
        exit_codes.append(exit_code)
    credits = tuple(network.get_balance(2, 4 + source) - INITIAL_BALANCE for source in range(len(AMOUNTS)))
    return credits in (
        AMOUNTS,
        (0, 0),
    ), f"expected the credits {AMOUNTS}, or a refusal; got {credits} with the exit codes {exit_codes}"


run_test(test_payout, Deployment)
