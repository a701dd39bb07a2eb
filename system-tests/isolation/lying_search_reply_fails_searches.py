"""P5, API-16, OPS-15: one member's reply fails every client's search, even after the operator has closed its chain.

By default the member answers ListSenders with one match at height 0, so the client discards the whole page, with the
honest chains' matches. With --cursor, it returns the same cursor for ever, so no search ends or reaches a later chain.
With --control, it answers with an error.
"""

import struct
import sys

from harness.devnet import Devnet
from harness.lying_replica import OK, admit_lying_member, start_replicas
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

LIST_SENDERS = 16
ZERO_HEIGHT_PAGE = struct.pack("<I", 1) + bytes(20 + 8) + b"\0"
REPEATED_CURSOR_PAGE = struct.pack("<I", 0) + b"\1" + bytes(20)


def answer_call(variant, _):
    if variant == LIST_SENDERS and not IS_CONTROL:
        return OK + bytes([variant]) + (REPEATED_CURSOR_PAGE if "--cursor" in sys.argv else ZERO_HEIGHT_PAGE)


def test_search(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    transfer_id = network.withdraw(1, [Output(0, network.wallets[0].address, "1:0", 5)]).transfer_id
    member, config_files = admit_lying_member(network)
    processes = start_replicas(config_files, answer_call)
    try:
        network.run_checked("operator", "close-chain", member)
        exit_code, result = network.run_command("find-transfer", transfer_id, "--timeout-seconds=4")
    finally:
        for process in processes:
            process.kill()
    log(result.get("error"), result.get("unanswered_chains"))
    match_count = len(result.get("transfers", []))
    return (exit_code, match_count) == (0, 1), (
        f"expected `find-transfer` to exit with 0 and 1 match beside a closed chain; got {exit_code} and {match_count}"
    )


run_test(test_search, Devnet)
