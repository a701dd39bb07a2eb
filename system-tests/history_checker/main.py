"""Checks Buttonwood's promises as a black box: starts a network, injects faults under load, and checks the history.

Exits with 0 only if every promise has evidence and no violation. The last line is a summary.
"""

import argparse
import gc
import os
import resource
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from history_checker.check_liveness import describe_settlement
from history_checker.checker import check_history
from history_checker.history import History
from history_checker.ledger import decode_epochs
from history_checker.report import PROMISES
from history_checker.runner import FAULT_KINDS, STALL_SECONDS, Settings, record_history


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    directory = os.environ.get("BUTTONWOOD_BINARY_DIRECTORY", "target/release")
    parser.add_argument("binary", nargs="?", type=Path, default=Path(directory, "buttonwood"))
    parser.add_argument(
        "--seed",
        type=int,
        default=Settings.seed,
        help="an odd seed also makes replicas flush often; 1 modulo 4 keeps a short log",
    )
    parser.add_argument("--chain-count", type=int, default=Settings.chain_count, help="at least 3")
    parser.add_argument("--fault-seconds", type=float, default=Settings.fault_seconds)
    parser.add_argument("--scenarios-per-second", type=float, default=Settings.scenarios_per_second)
    parser.add_argument("--cadence", choices=STALL_SECONDS, default=Settings.cadence)
    parser.add_argument("--faults", nargs="*", choices=FAULT_KINDS, default=Settings.faults)
    parser.add_argument("--serial-faults", action="store_true", help="one fault at a time, so that deadlines apply")
    parser.add_argument(
        "--copy-whole-bundles",
        action="store_true",
        help="after removing an old key, also copies network/, which docs/operations.md does not ask for",
    )
    parser.add_argument("--log-filter", help="the nodes' log_filter, such as info,openraft=off")
    parser.add_argument("--output-directory", type=Path, help="keeps the history and the nodes' logs")
    parser.add_argument("--history-file", type=Path, help="checks a saved history instead of starting a network")
    return parser.parse_args()


def run_network(settings: Settings, output_directory: Path | None) -> History:
    if not settings.binary.is_file():
        sys.exit(f"binary {settings.binary} does not exist")
    _, open_file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (open_file_limit, open_file_limit))
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))  # Both stop the cluster.
    gc.set_threshold(20_000, 10, 1_000_000)  # A full collection of the growing history would pause the load.
    with tempfile.TemporaryDirectory(prefix="blackbox-") as directory:
        history = record_history(settings, Path(directory).resolve())
        if output_directory:
            ignored = shutil.ignore_patterns("data", "bundle")
            shutil.copytree(Path(directory) / "machines", output_directory, ignore=ignored, dirs_exist_ok=True)
            history.save(output_directory / "history.json.gz")
    return history


def print_verdict(history: History) -> bool:
    """Returns whether every promise held."""
    report, settlements = check_history(history, decode_epochs(history))
    print(*report.format_lines(), sep="\n")
    counts = {
        kind: Counter(event.name for event in history.events if event.kind == kind) for kind in ("fault", "operator")
    }
    for kind, counter in counts.items():
        print(f"{kind} events:", ", ".join(f"{name} {count}" for name, count in sorted(counter.items())))
    failed = [*report.violations, *(f"{promise} (unchecked)" for promise in report.list_unchecked())]
    summary = (
        f"{len(PROMISES) - len(failed)}/{len(PROMISES)} promises held over {len(history.calls)} calls, "
        f"{counts['fault'].total()} faults and {counts['operator'].total()} operator actions"
    )
    if settlements:
        print(*describe_settlement(history, settlements[-1]), sep="\n")
        summary += f"; longest of {len(settlements)} automatic transfers {settlements[-1].duration:.1f} s"
    print(summary + (f"; failed: {', '.join(failed[:6])}" if failed else ""))
    return not failed


def main() -> int:
    options = vars(parse_arguments())
    history_file, output_directory = options.pop("history_file"), options.pop("output_directory")
    settings = Settings(**{**options, "binary": options["binary"].resolve()})
    history = History.load(history_file) if history_file else run_network(settings, output_directory)
    return 0 if print_verdict(history) else 1


if __name__ == "__main__":
    sys.exit(main())
