"""REC-9: `host restore` keeps an aggregator replica that has run on since its restore, and prints a wrong cut.

The network is recovered from a backup, and runs. In a second recovery from that backup, the aggregator's directory on
host-0 is not moved away. With --control there is no first recovery, and the command refuses that directory.
"""

import signal

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_kept_aggregator(network: Deployment) -> Verdict:
    network.create()
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    if not IS_CONTROL:
        network.recover_network("backup")
    network.send_transfers(0, 1, 20)
    network.stop_hosts(signal_number=signal.SIGKILL)
    public_key = network.add_key("aggregator")
    for name in HOSTS:
        if name != "host-0":
            network.delete_data(name, "aggregator-*")
        network.copy_bundle(name)
        exit_code, result = network.restore_host(name, "backup")
        log(name, exit_code, result)
        if exit_code != 0:
            return result["error"]["code"] == "DATA_EXISTS", f"expected DATA_EXISTS; got {result['error']['code']}"
    network.restart_hosts()
    printed, accepted = (
        result["cut_sequence"],
        network.run_operator("accept-loss", "--public-key", public_key)["cut_sequence"],
    )
    return printed == accepted, f"expected DATA_EXISTS or the printed cut {printed}; got the cut {accepted}"


run_test(test_kept_aggregator, Deployment)
