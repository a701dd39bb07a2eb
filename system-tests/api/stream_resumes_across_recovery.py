"""`stream credits` hides a recovery, and its own advice then omits a certified credit.

The stream has printed a credit that the recovery voids. It ends with exit code 4 and "resume with
--from-height H". The script follows that advice. The new history has a credit below H, which is never
printed, and nothing says that the printed one is void. The control restarts the network without a recovery.
"""

import json
import re
import time

from harness.devnet import Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict

LAST_HEIGHT = 70


def test_stream_resumes_across_recovery(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")

    def advance_chain(height):
        while network.run_checked("certificate", "--chain", 1)["height"] < height:
            network.fund_wallet(recipient, chain=1, issuer=1, amount=1)

    def start_stream(from_height):
        options = ["--chain", 1, "--from-height", from_height, "--to-height", LAST_HEIGHT]
        return network.start_command("--timeout-seconds", 40, "stream", "credits", *options)

    def collect_lines(process):
        return [json.loads(line) for line in process.communicate(timeout=120)[0].splitlines()]

    network.run_checked("deploy", "backup", "--deployment", ".devnet", "--output-directory", "backup")
    stream = start_stream(1)
    network.fund_wallet(recipient, chain=1, issuer=0, amount=111)
    advance_chain(50)
    time.sleep(1)
    network.restart(loses_disks=not IS_CONTROL)
    network.fund_wallet(recipient, chain=1, issuer=0, amount=222)
    advance_chain(LAST_HEIGHT)

    lines = collect_lines(stream)
    if error := lines[-1].get("error"):
        print(f"exit code {stream.returncode}: {error}")
        advice = re.search(r"resume with --from-height (\d+)", error["message"])
        if not error["retriable"] or not advice:
            return True, f"expected a final error or every credit, got {error['code']}"
        lines = lines[:-1] + collect_lines(start_stream(advice[1]))
    if any("error" in line for line in lines):
        raise HarnessError(f"the resumed stream failed: {lines}")
    printed, certified = ([line["amount"] for line in it] for it in (lines, collect_lines(start_stream(1))))
    return printed == certified, f"expected the certified credits {certified} or a final error, got {printed}"


run_test(test_stream_resumes_across_recovery, Devnet)
