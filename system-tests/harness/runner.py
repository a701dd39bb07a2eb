"""The entry point of every case."""

import os
import shutil
import signal
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn, TypeVar

from harness.network import Network
from harness.verdict import LOG_LOCK, Verdict, log

NAMESPACE_VARIABLE = "BUTTONWOOD_IN_NAMESPACE"
"""run.py sets it inside a case's network and mount namespaces."""

EXIT_HOLDS, EXIT_BUG, EXIT_HARNESS_ERROR = 0, 1, 2

NetworkType = TypeVar("NetworkType", bound=Network)


def run_test(test: Callable[[NetworkType], Verdict], network_class: Callable[[], NetworkType]) -> NoReturn:
    """Calls `test` with a network that has not started, ends its processes, and exits with the verdict."""
    if NAMESPACE_VARIABLE not in os.environ:
        print("start this case with run.py: it changes firewall rules and mounts, so it needs its own namespaces")
        sys.exit(EXIT_HARNESS_ERROR)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    network = network_class()
    try:
        try:
            holds, summary = test(network)
        except BaseException:
            log(*network.list_crashes()[:10])
            raise
        finally:
            network.close()
        exit_code = EXIT_HOLDS if holds else EXIT_BUG
    except BaseException as error:
        traceback.print_exc()
        exit_code, summary = EXIT_HARNESS_ERROR, f"expected a complete run; got {error!r}"
    if "--keep" in sys.argv:
        log("kept", network.directory)
    else:
        shutil.rmtree(network.directory, ignore_errors=True)
    # A case's threads may still run. They must neither log after the summary nor delay the exit.
    with LOG_LOCK:
        print(summary, flush=True)
        os._exit(exit_code)
