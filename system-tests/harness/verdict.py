"""A case's options, log and result."""

import sys
import threading
import time

IS_CONTROL = "--control" in sys.argv
"""Whether the case leaves its trigger out."""

Verdict = tuple[bool, str]
"""Whether the promise holds, and the last line to print."""

LOG_LOCK = threading.RLock()
_START_TIME = time.monotonic()


class HarnessError(Exception):
    """A step that is not under test has failed, so the run has no verdict."""


def log(*values: object) -> None:
    with LOG_LOCK:
        print(f"[{time.monotonic() - _START_TIME:6.1f}]", *values, flush=True)


def format_summary(expected: str, actual: str) -> str:
    return f"expected {expected}; got {actual}"


def summarize_violations(violations: list[str], expected: str, details: str) -> Verdict:
    return not violations, format_summary(expected, f"{violations[:3] or 'that'}, {details}")
