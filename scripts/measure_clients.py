#!/usr/bin/env python3
"""Measures small clients, reads and overload with buttonwood-bench, and prints one line for each.

docs/benchmark.md describes the measurements.
"""

import argparse
import csv
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

LAYOUT_A = "--scenario peak --scale 0.2"
# The caches and the batching settle in this time, so its rows do not count.
WARM_UP_S = 3


@dataclass(frozen=True)
class Run:
    directory: Path
    report: Report

    def list_intervals(self, start_s: int, end_s: float) -> list[Report]:
        intervals = self.report["latency"]["by_interval"]
        return [interval for interval in intervals if start_s <= interval["start_s"] < end_s]

    def compute_settled_rate(self, start_s: int, end_s: int) -> int:
        rates = [interval["settled_per_second"] for interval in self.list_intervals(start_s, end_s)]
        return round(float(sum(rates)) / (end_s - start_s))

    def compute_p99_ms(self, start_s: int, end_s: int, skips_chain_0: bool = False) -> float:
        """Covers the rows with automatic claims that were due from start_s until end_s."""
        latencies = []
        with (
            (self.directory / "trace/transfers.csv").open() as rows,
            (self.directory / "result/transfers.csv").open() as results,
        ):
            for row, result in zip(csv.DictReader(rows), csv.DictReader(results), strict=True):
                is_skipped = skips_chain_0 and "0" in (
                    row["source_chain"],
                    row["destination_chain"],
                )
                is_due = start_s * 1000 <= int(row["time_ms"]) < end_s * 1000
                if is_due and not is_skipped and not row["claim_delay_ms"]:
                    latencies.append(float(result["latency_ms"] or "inf"))
        return round(sorted(latencies)[math.ceil(len(latencies) * 0.99) - 1], 0)

    def describe_reads(self) -> str:
        reads = self.report["reads"]["all"]
        latency = reads["latency"]
        return (
            f"reads {reads['answered_per_second']:.0f}/s, p50 {float(latency['p50_ms']):.0f} ms, "
            f"p99 {float(latency['p99_ms']):.0f} ms, {reads['failed_count']} failed"
        )

    def describe_costs(self) -> str:
        report = self.report
        cores = {
            role: used / report["timed_seconds"] for role, used in report["cpu_seconds"].items()
        }
        sizes = [
            size for role, size in report["peak_pss_bytes"].items() if role != "load_generator"
        ]
        return (
            f"cores: gateways {cores['gateway']:.1f}, chains {cores['chain']:.1f}, "
            f"load {cores['load_generator']:.1f}; PSS {sum(sizes) >> 20} MiB; "
            f"{report['error_counts'].get('OVERLOADED', 0)} refusals, "
            f"{report['election_count']} elections, "
            f"{report['missed_deadline_count']} missed deadlines, "
            f"{report['outcome_counts']['unfinished']} unfinished, "
            f"{report['violation_count']} violations"
        )


@dataclass(frozen=True)
class Bench:
    arguments: argparse.Namespace
    directory: Path

    def run(self, node_core_count: int, generate_options: str, run_options: str) -> Run:
        """The nodes get node_core_count cores, and the load generator all others."""
        node_core_count = self.arguments.node_cores or node_core_count
        load_core_count = len(os.sched_getaffinity(0)) - node_core_count
        if load_core_count < 1:
            sys.exit(
                f"the nodes' {node_core_count} cores leave none for the load; set --node-cores"
            )
        trace, result = self.directory / "trace", self.directory / "result"
        program = self.arguments.executables / "buttonwood-bench"
        generate = [program, "generate", "--seed", self.arguments.seed, "--output-directory", trace]
        subprocess.run(generate + generate_options.split(), check=True, stdout=sys.stderr)
        run = [program, "run", "--trace", trace, "--output-directory", result]
        run += [f"--load-cores={load_core_count}", f"--load-threads={load_core_count}"]
        if self.arguments.node_binary:
            run += ["--node-binary", self.arguments.node_binary]
        (result / "report.json").unlink(missing_ok=True)
        # A run with unfinished rows fails, and still has its figures.
        subprocess.run(run + run_options.split(), check=False, stdout=sys.stderr)
        if not (result / "report.json").exists():
            sys.exit("buttonwood-bench wrote no report")
        return Run(self.directory, json.loads((result / "report.json").read_text()))


Measurement = Callable[[Bench, int], tuple[Run, str]]


def measure_overload(bench: Bench, capacity: int) -> tuple[Run, str]:
    steps = f"{capacity}x16,{4 * capacity}x60"
    generate = f"--scenario automatic-rate --chain-count 20 --wallet-count 200000 --steps {steps}"
    run = bench.run(4, generate, "--gateway-cores 2")
    sizes = [sample["pss_bytes"] >> 20 for sample in run.report["resource_samples"]]
    rates = [run.compute_settled_rate(start_s, start_s + 15) for start_s in range(16, 76, 15)]
    return run, (
        f"settled {run.compute_settled_rate(WARM_UP_S, 16)}/s before, then {rates}; "
        f"PSS every 15 s {sizes} MiB"
    )


def measure_recovery(options: str) -> Measurement:
    def measure(bench: Bench, capacity: int) -> tuple[Run, str]:
        steps = f"{capacity // 2}x8,{2 * capacity}x20,{capacity // 2}x62"
        run = bench.run(6, f"{LAYOUT_A} --steps {steps}", f"--client-count 4000 {options}")
        intervals = [interval for interval in run.list_intervals(0, 90) if interval["latency"]]
        p99s = {item["start_s"]: float(item["latency"]["p99_ms"]) for item in intervals}
        usual_p99 = max(p99s[second] for second in range(WARM_UP_S, 7))
        last_slow_s = max((at for at, p99 in p99s.items() if p99 > 1.5 * usual_p99), default=27)
        ends = [at + float(item["latency"]["max_ms"]) / 1000 for at, item in enumerate(intervals)]
        backlog_s, recovery_s = max(ends[:28]) - 28, last_slow_s - 27
        return run, (
            f"usual p99 {usual_p99:.0f} ms; settled {run.compute_settled_rate(12, 28)}/s in the "
            f"overload; its backlog ended {backlog_s:.0f} s after it, and the p99 was within 1.5 "
            f"times the usual {recovery_s - backlog_s:.0f} s after that"
        )

    return measure


def measure_small_clients(mode: str) -> Measurement:
    def measure(bench: Bench, rate: int) -> tuple[Run, str]:
        options = f"--client-count 4000 --client-mode {mode}"
        run = bench.run(6, f"{LAYOUT_A} --steps {rate}x18", options)
        return run, (
            f"settled {run.compute_settled_rate(WARM_UP_S, 18)}/s, "
            f"p99 {run.compute_p99_ms(WARM_UP_S, 18):.0f} ms"
        )

    return measure


def measure_peak(bench: Bench, rate: int) -> tuple[Run, str]:
    options = "--client-count 20000 --client-mode unary --reads-per-transfer 10"
    run = bench.run(20, f"--scenario peak --duration-s 40 --rate {rate}", options)
    return run, f"p99 {run.compute_p99_ms(WARM_UP_S, 40):.0f} ms; {run.describe_reads()}"


def measure_reads(read_type: str, start_s: int) -> Measurement:
    def measure(bench: Bench, rate: int) -> tuple[Run, str]:
        transfer_rate, end_s = 4500, start_s + 12
        generate = f"--scenario one-source --wallet-count 200000 --steps {transfer_rate}x{end_s}"
        options = f"--reads-per-transfer {rate / transfer_rate} --read-types {read_type}"
        run = bench.run(16, generate, f"{options} --read-senders --reads-from-s {start_s}")
        return run, (
            f"{run.describe_reads()}; settlement's p99 "
            f"{run.compute_p99_ms(WARM_UP_S, start_s):.0f} ms before, "
            f"{run.compute_p99_ms(start_s, end_s):.0f} ms during"
        )

    return measure


def measure_quiet_chains(options: str, node_core_count: int = 6) -> Measurement:
    def measure(bench: Bench, rate: int) -> tuple[Run, str]:
        generate = f"--scenario surging-source --scale 0.2 --steps 3000x10,{3000 + rate}x12,3000x10"
        run = bench.run(
            node_core_count, generate, f"--client-count 4000 --client-mode unary {options}"
        )
        before, during = (run.compute_p99_ms(*times, True) for times in [(WARM_UP_S, 9), (10, 22)])
        return run, (
            f"the quiet chains' p99 {before:.0f} ms before, {during:.0f} ms during; "
            f"all chains settled {run.compute_settled_rate(12, 22)}/s"
        )

    return measure


# Each has its default rate.
MEASUREMENTS: dict[str, tuple[Measurement, int]] = {
    "overload": (measure_overload, 30_000),
    "polling-recovery": (measure_recovery("--client-mode unary --polling"), 8_000),
    "waiting-recovery": (measure_recovery("--client-mode unary"), 16_000),
    "unary": (measure_small_clients("unary"), 25_000),
    "json": (measure_small_clients("json"), 15_000),
    "peak": (measure_peak, 15_000),
    "balances": (measure_reads("balance", 12), 50_000),
    "old-statuses": (measure_reads("old-status", 42), 20_000),
    "history": (measure_reads("history", 12), 5_000),
    "quiet-chains": (measure_quiet_chains("--separate-clients"), 20_000),
    "quiet-chains-same-clients": (measure_quiet_chains(""), 20_000),
    "quiet-chains-gateway-cores": (
        measure_quiet_chains("--separate-clients --gateway-cores 2", 8),
        20_000,
    ),
}


def parse_measurement(text: str) -> tuple[str, int]:
    name, _, rate = text.partition(":")
    if name not in MEASUREMENTS or (rate and not (rate.isdecimal() and int(rate) > 1)):
        raise argparse.ArgumentTypeError(
            f"expected NAME or NAME:RATE, of {', '.join(MEASUREMENTS)}"
        )
    return name, int(rate or MEASUREMENTS[name][1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", nargs="+", type=parse_measurement, metavar="NAME[:RATE]")
    parser.add_argument("--executables", type=Path, default=Path("target/release"))
    parser.add_argument("--node-binary", type=Path, help="default: buttonwood in --executables")
    parser.add_argument("--node-cores", type=int, help="replaces the measurement's number")
    parser.add_argument("--seed", default="1")
    arguments = parser.parse_args()
    for name, rate in arguments.measurements:
        # /tmp may be in memory, where a sync costs nothing.
        started_at = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="measurement-", dir=".") as directory:
            run, figures = MEASUREMENTS[name][0](Bench(arguments, Path(directory)), rate)
            costs, duration_s = run.describe_costs(), time.monotonic() - started_at
            print(f"{name}:{rate}: {figures}; {costs}; took {duration_s:.0f} s", flush=True)


if __name__ == "__main__":
    main()
