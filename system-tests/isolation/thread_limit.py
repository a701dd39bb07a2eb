"""A burst stops no node on hosts that have reached a limit on tasks, as under a container's `pids.max`.

Each host runs as its own unprivileged user. Once the network is idle, RLIMIT_NPROC is set to the tasks in use plus
SPARE_TASK_COUNT. With --control the limit stays high.
"""

import os
import shutil
import subprocess
import time

import psutil

from harness.deployment import LARGE_BALANCE, Deployment
from harness.loads import SettlementProbe, WithdrawalLoad, list_violations
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, summarize_violations

SPARE_TASK_COUNT = 10_000 if IS_CONTROL else 2
LOAD_SECONDS = 15
FIRST_USER_ID = 50_000 + os.getpid() % 10_000


def start_unprivileged_host(network: Deployment, host: str, user_id: int) -> None:
    """Root is exempt from RLIMIT_NPROC."""
    machine = network.get_host_path(host)
    for directory in (network.directory, machine.parent):
        directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(user_id), machine], check=True)
    network.start_host(host, ["setpriv", f"--reuid={user_id}"])


def limit_tasks(supervisor_id: int, user_id: int) -> None:
    """Nodes that the supervisor restarts inherit the limit."""
    supervisor = psutil.Process(supervisor_id)
    processes = [supervisor, *supervisor.children()]
    limit = sum(process.num_threads() for process in processes) + SPARE_TASK_COUNT
    for process in processes:
        subprocess.run(["prlimit", f"--pid={process.pid}", f"--nproc={limit}"], user=user_id, group=0, check=True)


def test_thread_limit(network: Deployment) -> Verdict:
    network.generate(log_filter="warn,openraft=off", initial_balance=LARGE_BALANCE)
    network.pin_gateway("gateway-0")
    network.binary = str(shutil.copy(network.binary, network.directory))
    user_ids = {f"host-{index}": FIRST_USER_ID + 10_000 * index for index in range(3)}
    for host, user_id in user_ids.items():
        start_unprivileged_host(network, host, user_id)
    network.initialize()
    network.wait_until_ready()
    time.sleep(6)
    for host, user_id in user_ids.items():
        limit_tasks(network.supervisors[host].pid, user_id)
    load, probe = WithdrawalLoad(network, chains=(0, 0, 0, 0, 1, 1), output_counts=(1000,)), SettlementProbe(network)
    time.sleep(LOAD_SECONDS)
    if failures := network.list_node_exits():
        return False, f"expected no node exit; got {len(failures)}, first {failures[0][:350]}"
    load.stop()
    probe.stop()
    violations = probe.list_late_transfers() + list_violations(network, load, probe)
    warning_count = sum("a limit on tasks" in node.read_log() for node in network.list_nodes())
    if not IS_CONTROL and warning_count == 0:
        violations.append("no node has named the limit")
    details = f"with {warning_count} warnings, {len(load.receipts)} withdrawals and {probe.format_durations()}"
    return summarize_violations(violations, "no node exit and settlement within 10 s", details)


run_test(test_thread_limit, Deployment)
