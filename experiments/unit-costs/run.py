#!/usr/bin/env python3
"""Prints the nodes' CPU for a manual claim, for a bundle, and with 10,000 tokens.

Usage: run.py BINARY_DIRECTORY WORK_DIRECTORY CHAIN_COUNT RATE DURATION_S

Each variant changes one property of the same `automatic-rate` trace. They run one after another.
"""

import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

MANUAL_SHARE = 0.3
binaries, work_directory = Path(sys.argv[1]), Path(sys.argv[2])
chain_count, rate, duration_s = sys.argv[3:6]


def run_bench(*arguments):
    command = [binaries / "buttonwood-bench", *arguments]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def run_variant(name, token_count, change_row):
    """Returns the rows, the nodes' microseconds, the bundles and the manual claims."""
    trace, output = work_directory / "trace", work_directory / "output"
    options = ["--chain-count", chain_count, "--rate", rate, "--duration-s", duration_s]
    options += ["--wallet-count", "100000", "--token-count", str(token_count)]
    run_bench("generate", "--scenario", "automatic-rate", *options, "--output-directory", trace)
    header, *lines = (trace / "transfers.csv").read_text().splitlines()
    rows = [dict(zip(header.split(","), line.split(","), strict=True)) for line in lines]
    for row in rows:
        change_row(row)
    lines = [header, *(",".join(row.values()) for row in rows)]
    (trace / "transfers.csv").write_text("\n".join(lines) + "\n")
    summary = run_bench(
        "run", "--trace", trace, "--output-directory", output, "--seal-delay-ms", "200"
    )
    shutil.rmtree(trace)
    shutil.rmtree(output)
    costs = re.findall(r"(\w+) ([0-9.]+)[,;]", re.search(r"CPU µs (.*;)", summary)[1])
    row_us = sum(float(cost) for role, cost in costs if role != "load_generator")
    counts = re.search(r"(\d+) epochs, (\d+) bundles", summary)
    written = re.search(r"\d+ bytes written", summary)[0]
    print(f"{name}: {row_us:.1f} µs and {written} a row; {counts[0]}", flush=True)
    manual_count = sum(row["claim_delay_ms"] != "" for row in rows)
    return len(rows), row_us * len(rows), int(counts[2]), manual_count


def claim_manually(row):
    if random.random() < MANUAL_SHARE:
        row["claim_delay_ms"] = str(random.randrange(1_000))


def send_to_next_chain(row):
    row["destination_chain"] = str((int(row["source_chain"]) + 1) % int(chain_count))


random.seed(1)
_, base_us, base_bundles, _ = run_variant("base", 100, lambda row: None)
_, narrow_us, narrow_bundles, _ = run_variant("one destination each", 100, send_to_next_chain)
_, manual_us, manual_bundles, claim_count = run_variant("manual claims", 100, claim_manually)
_, token_us, _, _ = run_variant("10,000 tokens", 10_000, lambda row: None)
bundle_us = (base_us - narrow_us) / (base_bundles - narrow_bundles)
claim_us = (manual_us - base_us + bundle_us * (base_bundles - manual_bundles)) / claim_count
print(f"a bundle: {bundle_us:.0f} µs; a manual claim, beyond an automatic one: {claim_us:.0f} µs")
print(f"rate with 10,000 tokens, by CPU: {base_us / token_us:.0%}")
