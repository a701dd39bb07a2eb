"""P5, ISO-1, ISO-2: a member's reply of under 64 MiB takes gigabytes of a gateway's memory, and stalls its other calls.

The member answers ReadEpochs for its own chain with another reply variant: a list of 10-byte errors. The gateway decodes it
before it compares the variant. With --control, the reply has the same size but holds one byte string.
"""

import multiprocessing
import os
import re
import struct
import time
from pathlib import Path

from harness import IS_CONTROL, log, run_test
from lying_replica import OK, READ_EPOCHS, SUBMIT_CLAIM, UNAVAILABLE_ERROR, admit_member, start_replicas

GET_GENESIS_CHUNK = 10
REPLY_BYTES = 63 << 20
LOAD_SECONDS = int(os.environ.get("LOAD_SECONDS", 15))
MAX_GROWTH_MIB = 1024


def build_reply():
    if IS_CONTROL:
        return OK + struct.pack("<BII", GET_GENESIS_CHUNK, 1, REPLY_BYTES) + bytes(REPLY_BYTES)
    count = REPLY_BYTES // len(UNAVAILABLE_ERROR)
    return OK + struct.pack("<BI", SUBMIT_CLAIM, count) + UNAVAILABLE_ERROR * count


def test_reply(network):
    network.start(2)
    member, config_files = admit_member(network)
    reply = build_reply()
    processes = start_replicas(config_files, lambda variant, _: reply if variant == READ_EPOCHS else None)
    gateway = network.processes["gateway-0"]

    def read_peak_mib():
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{gateway.pid}/status").read_text())[1]) >> 10

    def repeat_read():
        while True:
            network.call_api("ReadEpochs", {"chain": member, "fromHeight": 1, "protocolVersion": 2})

    def measure_transfers(seconds):
        deadline, durations = time.monotonic() + seconds, []
        while (start := time.monotonic()) < deadline:
            network.withdraw(0, [(1, network.alice.address, "0:0", 1)])
            durations.append(time.monotonic() - start)
        durations.sort()
        return f"{len(durations)} withdrawals, median {durations[len(durations) // 2]:.2f} s, longest {durations[-1]:.2f} s"

    try:
        log("before:", measure_transfers(3))
        initial_mib = read_peak_mib()
        processes.append(multiprocessing.Process(target=repeat_read, daemon=True))
        processes[-1].start()
        log("during:", measure_transfers(LOAD_SECONDS))
        growth_mib = read_peak_mib() - initial_mib
    finally:
        for process in processes:
            process.kill()
    return growth_mib > MAX_GROWTH_MIB, (
        f"expected one call at a time, with a reply of 63 MiB, to add under {MAX_GROWTH_MIB} MiB to the gateway; "
        f"its peak RSS grew from {initial_mib} MiB by {growth_mib} MiB"
    )


run_test(test_reply)
