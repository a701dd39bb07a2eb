"""ISO-13: after 60 s above the capacity of the gateways, a load far below that capacity settles again.

1,000 JSON clients of `buttonwood-bench` send 10,000 transfers/s for 60 s, and then 1,000/s for 60 s. The gateways have
one CPU, the other nodes two, and the clients the rest of at least 8. The clients need about 10 GiB of memory.
With --control the overload lasts 5 s.
"""

import json
import os
import statistics
import subprocess
from pathlib import Path

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, format_summary, log

NORMAL_RATE, OVERLOAD_RATE, NODE_CPU_COUNT, MIN_CPU_COUNT = 1_000, 10_000, 3, 8
WARMUP_SECONDS, OVERLOAD_SECONDS, RECOVERY_SECONDS, MEASURED_SECONDS = 5, 5 if IS_CONTROL else 60, 60, 20


def test_recovery(network: Deployment) -> Verdict:
    if (cpu_count := len(os.sched_getaffinity(0))) < MIN_CPU_COUNT:
        raise HarnessError(f"this case needs {MIN_CPU_COUNT} CPUs, and has {cpu_count}")
    bench, trace, result = Path(network.binary).with_name("buttonwood-bench"), "trace", network.directory / "result"
    steps = f"{NORMAL_RATE}x{WARMUP_SECONDS},{OVERLOAD_RATE}x{OVERLOAD_SECONDS},{NORMAL_RATE}x{RECOVERY_SECONDS}"
    options = f"--scenario peak --scale 0.04 --seed 5 --steps {steps} --output-directory {trace}"
    subprocess.run([bench, "generate", *options.split()], cwd=network.directory, check=True)
    load_cpu_count = cpu_count - NODE_CPU_COUNT
    options = f"--client-mode json --client-count 1000 --gateway-cores 1 --load-cores {load_cpu_count} --load-threads 8"
    arguments = [bench, "run", "--trace", trace, "--output-directory", result, *options.split()]
    network.start_process(arguments, network.directory / "bench.log").wait(280)
    if not (result / "report.json").exists():
        raise HarnessError(f"the benchmark wrote no report: {network.read_log('bench.log')[-600:]}")
    report = json.loads((result / "report.json").read_text())
    rates = [round(interval["settled_per_second"]) for interval in report["latency"]["by_interval"]]
    log("settled a second, every 4 s:", rates[::4])
    log("errors:", report["error_counts"], "; the clients' backlog in ms:", report["generator_backlog_ms"])
    if report["has_generator_fallen_behind"]:
        raise HarnessError("the load generator fell behind")
    end = WARMUP_SECONDS + OVERLOAD_SECONDS + RECOVERY_SECONDS
    final_rate = statistics.mean(rates[end - MEASURED_SECONDS : end])
    return final_rate >= 0.9 * NORMAL_RATE, format_summary(
        f"at least the offered {NORMAL_RATE} settled transfers/s from 40 s after the overload",
        f"{final_rate:.0f}/s, after a peak of {max(rates)}/s; outcomes {report['outcome_counts']}",
    )


run_test(test_recovery, Deployment)
