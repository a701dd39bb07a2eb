"""An honest example chain with an outflow limit stays stopped after an outage, for as long as an earlier outage lasted.

Each of two `withdraw` commands is killed while the checkers are down, and is repeated after the outage. The first
is certified with a lag of 240 s. The second has a lag of 65 s, so the aggregator delays it for 115 s, and with it every
later epoch. With --control the chain has no limit.
"""

import signal
import time
from pathlib import Path

from harness.client import TOKEN
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import wait_until

OUTAGES_SECONDS, MAX_DELAY_SECONDS = (240, 65), 30


def test_outages(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    chain, key_file = network.admit_external_chain("member")
    network.run_operator("upgrade-chains", chain)
    journal, checkers = network.directory / "journal", network.list_nodes("checker")
    command: list[object] = [
        Path(network.binary).with_name("buttonwood-example-chain"), "--url", f"http://{network.gateways[0]}",
        "--network", network.network_id, "--chain", chain, "--key-file", key_file, "--data-directory", journal,
    ]  # fmt: skip

    def run_example_chain(*arguments: object) -> bool:
        process = network.start_process([*command, *arguments])
        _, stderr = process.communicate(timeout=200)
        if process.returncode:
            log("the example chain:", stderr.strip()[:400])
        return process.returncode == 0

    network.submit_operation(network.sign_withdrawal(0, chain, 1000))["receipt"]
    process = network.start_process([*command, "run"])
    if not IS_CONTROL:
        network.run_operator("set-outflow-limit", chain, TOKEN, "--capacity", 1000, "--refill-per-second", 10)
    wait_until((journal / "certificate-1").exists, 30, "the first certificate")
    process.kill()
    process.wait()
    if not run_example_chain("balance", TOKEN):
        raise HarnessError("the example chain did not start")
    delays_seconds = []
    for index, outage_seconds in enumerate(OUTAGES_SECONDS, 1):
        payment = ("--destination", 1, "--to", network.wallets[1].address, "--token", TOKEN, "--base-units", 1)
        arguments = ("withdraw", "--id", f"{index:032x}", *payment, "--output-file", f"{index}.proof")
        next_input = journal / f"input-{len(list(journal.glob('certificate-*'))) + 1}"
        for checker in checkers:
            checker.stop(signal.SIGKILL)
        process = network.start_process([*command, *arguments])
        wait_until(next_input.exists, 30, "the withdrawal's input")
        process.kill()
        process.wait()
        time.sleep(outage_seconds)
        for checker in checkers:
            checker.start()
        network.send_transfers(0, 1, 1)
        start_time = time.monotonic()
        while not run_example_chain(*arguments) and time.monotonic() < start_time + OUTAGES_SECONDS[0]:
            log("problems:", network.list_problems())
        delays_seconds.append(round(time.monotonic() - start_time))
        log(f"after an outage of {outage_seconds} s, the repeat took {delays_seconds[-1]} s")
    return (
        max(delays_seconds) <= MAX_DELAY_SECONDS,
        f"expected each withdrawal within {MAX_DELAY_SECONDS} s of its outage's end; got {delays_seconds} s",
    )


run_test(test_outages, Deployment)
