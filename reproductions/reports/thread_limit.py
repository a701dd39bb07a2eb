"""A burst stops no node on hosts that have reached a limit on tasks, as under a container's `pids.max`.

Each host runs as its own unprivileged user. Once the network is idle, RLIMIT_NPROC is set to the tasks in use plus
SPARE_TASK_COUNT. With --control the limit stays high. It needs root.
"""

import os
import shutil
import subprocess
import time

import psutil
from checks import list_violations, summarize_violations
from harness import BINARY, IS_CONTROL, Cluster, Load, run_test, wait_until
from scale_checks import SettlementProbe, list_node_failures

SPARE_TASK_COUNT = 10_000 if IS_CONTROL else 2
LOAD_SECONDS = 15
FIRST_USER_ID = 50_000 + os.getpid() % 10_000


def start_unprivileged_host(cluster: Cluster, host: str, user_id: int) -> None:
    """Root is exempt from RLIMIT_NPROC."""
    machine, bundle = cluster.directory / "machines" / host, cluster.directory / "deployment/hosts" / host
    machine.mkdir(parents=True)
    for directory in (cluster.directory, bundle.parent.parent, bundle.parent):
        directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(user_id), machine, bundle], check=True)
    arguments = [cluster.directory / "buttonwood", "host", "run", "--bundle", bundle]
    arguments += ["--data-directory", machine / "data", "--log-directory", machine / "logs"]
    with (machine / "supervisor.log").open("a") as output:
        cluster.supervisors[host] = psutil.Popen(
            arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=machine, user=user_id
        )


def limit_tasks(supervisor: psutil.Process, user_id: int) -> None:
    """Nodes that the supervisor restarts inherit the limit."""
    processes = [supervisor, *supervisor.children()]
    limit = sum(process.num_threads() for process in processes) + SPARE_TASK_COUNT
    for process in processes:
        subprocess.run(["prlimit", f"--pid={process.pid}", f"--nproc={limit}"], user=user_id, group=0, check=True)


def test_thread_limit() -> tuple[bool, str]:
    with Cluster(log_filter="warn,openraft=off") as cluster:
        shutil.copy(BINARY, cluster.directory / "buttonwood")
        user_ids = {f"host-{index}": FIRST_USER_ID + 10_000 * index for index in range(3)}
        for host, user_id in user_ids.items():
            start_unprivileged_host(cluster, host, user_id)
        wait_until(lambda: cluster.run_command("deploy", "init")[0] == 0, 60, "`deploy init`")
        cluster.wait_until_ready()
        time.sleep(6)
        for host, user_id in user_ids.items():
            limit_tasks(cluster.supervisors[host], user_id)
        load, probe = Load(cluster, chains=(0, 0, 0, 0, 1, 1), output_counts=(1000,)), SettlementProbe(cluster)
        time.sleep(LOAD_SECONDS)
        if failures := list_node_failures(cluster):
            return False, f"expected no node exit; got {len(failures)}, first {failures[0][:350]}"
        load.stop()
        probe.stop()
        violations = probe.list_late_transfers() + list_violations(cluster, load, probe)
        warning_count = sum("a limit on tasks" in node.read_log() for node in cluster.nodes.values())
        if not IS_CONTROL and warning_count == 0:
            violations.append("no node has named the limit")
        details = f"with {warning_count} warnings, {len(load.receipts)} withdrawals and {probe.format_durations()}"
        return summarize_violations(violations, "no node exit and settlement within 10 s", details)


run_test(test_thread_limit)
