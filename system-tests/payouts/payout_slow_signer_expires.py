"""docs/wallet-keys.md: a payout takes a `--signer`, which has `--timeout-seconds` (60 s) for each signature. This one
needs 7 s, as a remote custody service does. To end within the harness's timeout, it is slow only for its first 70
signatures. With --control the signer needs no time."""

import subprocess

from harness.client import RECIPIENTS
from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary

ROW_COUNT = 100
SIGNER = (
    f"echo >> signatures.log; [ $(wc -l < signatures.log) -gt 70 ] || sleep {0 if IS_CONTROL else 7}; "
    'openssl dgst -sha256 -sign p256.pem "$BUTTONWOOD_PAYLOAD/message.bin"'
)


def test_slow_signer(network: Devnet) -> Verdict:
    network.create(1)
    for command in ("ecparam -name prime256v1 -genkey -noout -out p256.pem", "pkey -in p256.pem -pubout -out p256.pub"):
        subprocess.run(["openssl", *command.split()], cwd=network.directory, check=True)
    address = network.run_checked("create-wallet", "p256.wallet", "--holder", "p256.pub")["address"]
    network.fund_wallet(address, 0, 0, 1000)
    network.write_payout_file("payout.csv", [(0, recipient, "DEV0", 1) for recipient in RECIPIENTS[:ROW_COUNT]])
    options = ("--key", "p256.wallet", "--signer", SIGNER, "--chain", 0, "--file", "payout.csv", "--name", "january")
    result = network.run_command("transfer", *options, max_seconds=570)
    signature_count = len((network.directory / "signatures.log").read_text())
    statuses = network.count_statuses("payout.january.results.csv")
    actual = f"{result.describe_outcome()}, {statuses}, after {signature_count} signatures"
    return result.exit_code == 0, format_summary(f"{ROW_COUNT} settled rows", actual)


run_test(test_slow_signer, Devnet)
