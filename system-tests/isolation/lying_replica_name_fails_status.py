"""P5, MON-4: one member's replica makes `buttonwood status` fail for the whole network.

The replica reports its own name with the replica index 3. The gateway passes that on, and the client cannot parse it, so it
discards the whole response. With --control, the index is 0.
"""

import struct
import time

from harness.devnet import Devnet
from harness.lying_replica import OK, admit_lying_member, start_replicas
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

GET_REPLICA_STATUS = 19


def test_status(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    member, config_files = admit_lying_member(network)
    node = struct.pack("<BBIB", 1, 1, member, 0 if IS_CONTROL else 3)
    # Not a sequencer, an empty role, participating, no problems, and zero heights and hash.
    status = OK + bytes([GET_REPLICA_STATUS]) + node + b"\0" + bytes(4) + b"\1\0\0\0" + bytes(8 + 32 + 8)
    processes = start_replicas(config_files, lambda variant, _: status if variant == GET_REPLICA_STATUS else None)

    def run_status(*options):
        exit_code, result = network.run_command("status", "--timeout-seconds=3", *options)
        log("status", *options, "exits with", exit_code, result.get("error") or f"{len(result['chains'])} chains")
        return exit_code

    try:
        time.sleep(14)  # The member certifies nothing, so a plain `status` then asks its replicas.
        exit_codes = [run_status(), run_status("--chain", 0)]
        network.run_checked("operator", "close-chain", member)
        exit_codes += [run_status(), run_status("--replicas"), run_status("--chain", 0)]
    finally:
        for process in processes:
            process.kill()
    return not any(exit_codes), (
        f"expected each `status` to exit with 0; got {exit_codes}, the last three after close-chain"
    )


run_test(test_status, Devnet)
