"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

from harness.verdict import HarnessError

Result = TypeVar("Result")


def poll_until(condition: Callable[[], Result], timeout_seconds: float, interval_seconds: float = 0.2) -> Result:
    """Returns the first truthy result of `condition`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def wait_until(
    condition: Callable[[], Result | None], timeout_seconds: float, description: str, interval_seconds: float = 0.05
) -> Result:
    """Returns the first truthy result of `condition`. This is for set-up steps: a timeout is a HarnessError."""
    if result := poll_until(condition, timeout_seconds, interval_seconds):
        return result
    raise HarnessError(f"timeout of {timeout_seconds} s while waiting for: {description}")


def measure_wait(
    condition: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.1
) -> float | None:
    """Returns the seconds until `condition` was truthy, or None after `timeout_seconds`."""
    start_time = time.monotonic()
    return time.monotonic() - start_time if poll_until(condition, timeout_seconds, interval_seconds) else None
