"""SEC-14, SEC-16: while one gateway is down, a revoked API key is not reported as UNAUTHENTICATED.

With --control every gateway runs.
"""

import subprocess
import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

TIMEOUT_SECONDS = 12


def test_revoked_key(network: Deployment) -> Verdict:
    keys_file, key_file = network.directory / "api-keys.txt", network.directory / "bank.api-key"
    network.run_checked("add-api-key", "regulator", "--auditor", "--keys-file", keys_file)
    revoked_text = keys_file.read_text()
    key_file.touch(mode=0o600)
    key_file.write_text(network.run_checked("add-api-key", "bank", "--chains", 0, "--keys-file", keys_file)["api_key"])
    network.create(is_supervised=False, settings=f'[settings.gateway]\napi_keys_file = "{keys_file}"\n')
    options = ("--deployment", network.deployment, "--api-key-file", key_file)
    if not IS_CONTROL:
        network.get_node("gateway-2").stop()
    address = network.wallets[0].address
    balance = ("balance", "--chain", 0, address, *options)
    network.run_checked(*balance)
    stream = network.start_logged_command("stream.log", "stream", "credits", "--chain", 0, *options)
    time.sleep(3)
    log("stream before the revocation:", stream.poll(), network.read_log("stream.log")[-300:])
    keys_file.with_suffix(".new").write_text(revoked_text)
    keys_file.with_suffix(".new").rename(keys_file)
    time.sleep(3)
    outcomes = []
    payment = ("transfer", "--key", "wallet-0.key", "--chain", 0, "--to", address, "--token", "0:0", "--amount", 1)
    for command in (balance, balance, (*payment, *options)):
        started_at = time.monotonic()
        exit_code, report = network.run_command(*command, timeout_seconds=TIMEOUT_SECONDS)
        outcomes.append((exit_code, report.get("error", {}).get("code"), round(time.monotonic() - started_at, 1)))
    try:
        stream.wait(45)
    except subprocess.TimeoutExpired:
        pass
    log("stream:", stream.poll(), network.read_log("stream.log")[-600:])
    holds = all(code == "UNAUTHENTICATED" and seconds < TIMEOUT_SECONDS for _, code, seconds in outcomes)
    return (
        holds,
        f"expected UNAUTHENTICATED before the timeout; got {outcomes}, and exit code {stream.poll()} of stream",
    )


run_test(test_revoked_key, Deployment)
