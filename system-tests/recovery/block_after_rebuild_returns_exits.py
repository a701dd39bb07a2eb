"""A202, docs/returns.md: restoring a rebuilt chain's policy in two commands returns no exit that both policies accept.

Chain 1 is rebuilt from an export while 20 returnable exits of a listed token wait for it. Its authority first blocks
chain 2, and accepts the listed tokens 5 s later. With --control one command does both.
"""

import shutil
import time
from collections import Counter

from harness.devnet import ALICE_KEY, Devnet
from harness.flagged_operations import FlaggedOutput, encode_withdrawal, list_stages, submit_action
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until

EXIT_COUNT, POLICY_DELAY_SECONDS = 20, 5


def test_rebuild_with_waiting_exits(network: Devnet) -> Verdict:
    network.create_unsupervised(3)
    replicas = network.list_replicas("chain-1")
    # The pause only makes the export end at the certified header.
    network.run_operator("pause-chain", 1)
    network.run_checked("export", "--chain", 1, "--output-file", "chain-1.export")
    for replica in replicas:
        replica.stop()
        shutil.rmtree(replica.data_directory)
    network.run_operator("resume-chain", 1)

    output = FlaggedOutput(1, network.wallets[0].address, "0:0", 1, is_returnable=True)
    signed = submit_action(network, 0, encode_withdrawal([output] * EXIT_COUNT))

    sources = ("--export", "chain-1.export", "--output-file", "chain-1.rebuilt")
    log(network.run_checked("rebuild", "--config", replicas[0].config_file, *sources))
    for replica in replicas:
        network.run_checked("restore", "chain-1.rebuilt", "--config", replica.config_file)
    for replica in replicas:
        replica.start()
    network.wait_until_ready()
    if not IS_CONTROL:
        log(network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--block", 2))
    time.sleep(POLICY_DELAY_SECONDS)
    network.run_checked("policy", "set", "--chain", 1, "--key", ALICE_KEY, "--block", 2, "--accept-listed")

    poll_until(lambda: set(list_stages(network, signed)) <= {"STAGE_SETTLED", "STAGE_RETURNED"}, 60)
    stages = Counter(list_stages(network, signed))
    return stages["STAGE_SETTLED"] == EXIT_COUNT, f"expected {EXIT_COUNT} credited exits; got {dict(stages)}"


run_test(test_rebuild_with_waiting_exits, Devnet)
