"""REC-9 (A34 again): `host restore` keeps an advanced aggregator replica that has lost its log, and prints a wrong cut.

As host_restore_keeps_advanced_aggregator.py, but the kept replica has flushed its tables and lost its `log` directory.
With --control it keeps its log, and the command refuses that directory.
"""

import shutil
import signal
import time

from harness.deployment import Deployment
from harness.hosts import HOSTS
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_kept_aggregator(network: Deployment) -> Verdict:
    network.create(
        settings="[settings.aggregator.replication]\nflush_interval_bytes = 4096\nmin_flush_interval_ms = 500\n"
    )
    network.run_checked("deploy", "backup", "--output-directory", "backup")
    network.recover_network("backup")
    network.send_transfers(0, 1, 20)
    time.sleep(3)
    network.stop_hosts(signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(network.get_node("aggregator-replica-0").data_directory / "log")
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
