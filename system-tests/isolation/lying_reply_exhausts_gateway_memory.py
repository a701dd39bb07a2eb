"""P5, ISO-1, ISO-2: a member's reply of under 64 MiB takes gigabytes of a gateway's memory, and stalls its other calls.

The member answers ReadEpochs for its own chain with another reply variant: a list of 10-byte errors. The gateway decodes it
before it compares the variant. With --control, the reply has the same size but holds one byte string.
"""

import multiprocessing
import os
import struct
import time

from harness.devnet import Devnet
from harness.lying_replica import OK, READ_EPOCHS, SUBMIT_CLAIM, UNAVAILABLE_ERROR, admit_lying_member, start_replicas
from harness.protocol import Output
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

GET_GENESIS_CHUNK = 10
REPLY_BYTES = 63 << 20
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", 15))
MAX_GROWTH_MIB = 1024


def build_reply():
    if IS_CONTROL:
        return OK + struct.pack("<BII", GET_GENESIS_CHUNK, 1, REPLY_BYTES) + bytes(REPLY_BYTES)
    count = REPLY_BYTES // len(UNAVAILABLE_ERROR)
    return OK + struct.pack("<BI", SUBMIT_CLAIM, count) + UNAVAILABLE_ERROR * count


def test_reply(network: Devnet) -> Verdict:
    network.create_unsupervised(2)
    member, config_files = admit_lying_member(network)
    reply = build_reply()
    processes = start_replicas(config_files, lambda variant, _: reply if variant == READ_EPOCHS else None)
    gateway = network.get_node("gateway-0")

    def repeat_read():
        while True:
            network.call("ReadEpochs", {"chain": member, "fromHeight": 1, "protocolVersion": 2})

    def measure_transfers(seconds):
        deadline, durations = time.monotonic() + seconds, []
        while (start := time.monotonic()) < deadline:
            network.withdraw(0, [Output(1, network.wallets[0].address, "0:0", 1)])
            durations.append(time.monotonic() - start)
        durations.sort()
        return f"{len(durations)} withdrawals, median {durations[len(durations) // 2]:.2f} s, longest {durations[-1]:.2f} s"

    try:
        log("before:", measure_transfers(3))
        initial_mib = gateway.read_memory_mib()
        processes.append(multiprocessing.Process(target=repeat_read, daemon=True))
        processes[-1].start()
        log("during:", measure_transfers(LOAD_SECONDS))
        growth_mib = gateway.read_memory_mib() - initial_mib
    finally:
        for process in processes:
            process.kill()
    return growth_mib <= MAX_GROWTH_MIB, (
        f"expected one call at a time, with a reply of 63 MiB, to add under {MAX_GROWTH_MIB} MiB to the gateway; "
        f"its peak RSS grew from {initial_mib} MiB by {growth_mib} MiB"
    )


run_test(test_reply, Devnet)
