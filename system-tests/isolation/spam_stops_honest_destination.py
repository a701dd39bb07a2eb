"""P5, ISO-1, ISO-11: chain 0's spam at 40% of its quota stops chain 1, which stays stopped after the spam. Chain 0 carries on.

One replica of chain 1 has a 2 GiB disk with 150 MiB left. `--control` sends no spam.
"""

import time

from harness.api import describe_outcome
from harness.deployment import LARGE_BALANCE, Deployment
from harness.disk_images import fill_disk, get_available_mib, mount_image
from harness.loads import ExitLoad
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log
from harness.waiting import poll_until


def test_spam_stops_honest_destination(network: Deployment) -> Verdict:
    network.generate(chain_count=3, initial_balance=LARGE_BALANCE)
    disk = mount_image(network, "disk", [network.get_node("chain-1-replica-2")], 2048)
    network.start()
    fill_disk(disk, 150)
    time.sleep(3)

    def send_transfer(source):
        return describe_outcome(network.submit_operation(network.sign_withdrawal(source, 2, 1), 2))

    load = None if IS_CONTROL else ExitLoad(network, 0, 1, 8000)
    start = time.time()
    poll_until(lambda: send_transfer(1) == "CHAIN_STOPPED", 70, 0.5)
    if load:
        load.stop()
        log(
            f"the spam ends after {time.time() - start:.0f} s and {load.exit_count} exits, with {get_available_mib(disk)} MiB left"
        )
    poll_until(lambda: send_transfer(1) == "a receipt", 75)
    outcome = send_transfer(1)
    exit_code, status = network.run_command("status", "--check", "--deployment", network.deployment)
    log("`status --check`:", exit_code, str(status)[:300])
    log("`deploy status`:", str(network.run_command("deploy", "status"))[:400])
    log("/readyz:", [node.fetch_monitoring_page("/readyz") for node in network.list_nodes("chain-1-")])
    return outcome == "a receipt", (
        f"expected a receipt on chain 1 after the spam, got {outcome}; chain 0 gave {send_transfer(0)}, "
        f"and `status --check` exited with {exit_code}"
    )


run_test(test_spam_stops_honest_destination, Deployment)
