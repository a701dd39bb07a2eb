"""BRF-2, P1: 60 s of overload on 30 chains, and then 120 s at 1,000 transfers/s.

The nodes get the first `--node-cores` CPUs of this process, and `buttonwood-bench` the others. `--control` sends 1,000/s throughout.
`--separate-gateways` runs the gateways on the CPUs of `buttonwood-bench`. Set `--rate` to at least 1.4 times what the nodes settle.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until

NORMAL_RATE = 1_000
PHASE_MS = 60_000


def write_trace(bench, trace, rate, seed, chain_count):
    """Stretches the rows after 60 s of a generated trace to `NORMAL_RATE`."""
    extra_seconds = -(-120 * NORMAL_RATE // rate)
    options = f"--scenario peak --scale {chain_count / 300} --rate {rate} --duration-s {60 + extra_seconds} --seed {seed}".split()
    subprocess.run([bench, "generate", *options, "--output-directory", trace], check=True)
    (trace / "transfers.csv").rename(trace / "generated.csv")
    with (trace / "generated.csv").open() as source, (trace / "transfers.csv").open("w") as output:
        output.write(next(source))
        for line in source:
            time_text, fields = line.split(",", 1)
            time_ms = int(time_text)
            time_ms = time_ms if time_ms < PHASE_MS else PHASE_MS + (time_ms - PHASE_MS) * rate // NORMAL_RATE
            if time_ms < 3 * PHASE_MS:
                output.write(f"{time_ms},{fields}")
    (trace / "generated.csv").unlink()


def fetch_metrics(config_path):
    url = f"http://{tomllib.loads(config_path.read_text())['monitoring_listen_address']}/metrics"
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=8).read().decode()
    except OSError:
        return {}
    return {name: float(value) for name, value in re.findall(r"^buttonwood_(\w+) (\S+)$", page, re.MULTILINE)}


def summarize_metrics(cluster):
    """Returns the aggregator's Raft term, the gateways' counters, and the chains' counters."""
    paths = sorted(cluster.glob("nodes/*/node.toml"))
    with ThreadPoolExecutor(len(paths)) as executor:
        pages = dict(zip((path.parent.name for path in paths), executor.map(fetch_metrics, paths), strict=True))

    def list_values(prefix, name):
        return [round(page.get(name, 0)) for node, page in pages.items() if node.startswith(prefix)]

    summary = {"aggregator_term": max(list_values("aggregator", "raft_term"))}
    summary |= {name: list_values("gateway", f"api_{name}_total") for name in ("requests", "items")}
    return summary | {name: sum(list_values("chain", f"chain_{name}_total")) for name in ("epochs", "exits", "credits")}


def monitor_load(network: Deployment):
    """Logs the network's status and the aggregator's Raft terms until the load ends."""
    log_path = network.directory / "bench.log"
    if not poll_until(lambda: "replaying" in log_path.read_text(), 180):
        raise HarnessError("the load did not start within 180 s")
    start, cluster = time.time(), next(network.directory.glob("result/cluster-*"))
    while "reading balances" not in log_path.read_text() and time.time() - start < 220:
        exit_code, status = network.run_command("status", "--check", "--deployment", cluster, "--timeout-seconds", 5)
        problems = [problem["kind"] for problem in status.get("problems", [])]
        fields = [status.get(field) for field in ("exits_per_second", "claims_per_second", "chain_counts")]
        log(f"second {time.time() - start:.0f}: exit code {exit_code}", *fields, problems, summarize_metrics(cluster))
        time.sleep(8)


def test_overload_recovery(network: Deployment) -> Verdict:
    parser = argparse.ArgumentParser()
    for name, default in (("--rate", 7_000), ("--node-cores", 1), ("--seed", 1), ("--chains", 30)):
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_known_args()[0]
    directory, bench = network.directory, Path(network.binary).with_name("buttonwood-bench")
    cpus = list(map(str, sorted(os.sched_getaffinity(0))))
    launcher = directory / "buttonwood"
    node_cpus, other_cpus = ",".join(cpus[: options.node_cores]), ",".join(cpus[options.node_cores :])
    gateway_cpus = other_cpus if "--separate-gateways" in sys.argv else node_cpus
    launcher.write_text(
        f'#!/bin/sh\ncase "$*" in */gateway-*) cpus={gateway_cpus};; *) cpus={node_cpus};; esac\n'
        f'exec taskset -c $cpus {network.binary} "$@"\n'
    )
    launcher.chmod(0o755)
    write_trace(bench, directory / "trace", NORMAL_RATE if IS_CONTROL else options.rate, options.seed, options.chains)
    arguments = [
        "--trace",
        "trace",
        "--output-directory",
        "result",
        "--node-binary",
        launcher,
        "--keep-data",
        "--load-threads",
        "3",
    ]
    with (directory / "bench.log").open("w") as output:
        command: list = ["taskset", "-c", other_cpus, bench, "run", *arguments]
        process = subprocess.Popen(command, cwd=directory, stdout=output, stderr=output)
    network.processes.append(process)
    monitor_load(network)
    # The audit is not timed, so it may use every CPU.
    for child in [psutil.Process(process.pid), *psutil.Process(process.pid).children(recursive=True)]:
        subprocess.run(["taskset", "-a", "-p", "-c", ",".join(cpus), str(child.pid)], capture_output=True)
    process.wait()
    print((directory / "bench.log").read_text())
    if not (directory / "result/report.json").exists():
        raise HarnessError("buttonwood-bench wrote no report.json")
    report = json.loads((directory / "result/report.json").read_text())
    for field in ("offered_per_second", "settled_per_second"):
        rates = [interval[field] for interval in report["latency"]["by_interval"]]
        log(
            field,
            "by 10 intervals:",
            [round(sum(rates[index : index + 10]) / 10) for index in range(0, len(rates), 10)],
        )
    message_counts = collections.Counter()
    for path in directory.glob("result/cluster-*/nodes/*/node.log"):
        role = "aggregator" if "aggregator" in str(path) else "other"
        for line in path.read_text(errors="replace").splitlines():
            if line.startswith('{"'):
                message_counts[role, json.loads(line).get("message")] += 1
    for key, count in sorted(message_counts.items(), key=str):
        log(count, *key)
    fields = ("violation_count", "missed_deadline_count", "outcome_counts", "has_generator_fallen_behind")
    summary = {field: report[field] for field in fields}
    return not report["violation_count"], f"expected no violation, got {summary}"


run_test(test_overload_recovery, Deployment)
