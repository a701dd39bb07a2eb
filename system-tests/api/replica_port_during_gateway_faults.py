"""In a network without API keys, a replica's port must not depend on the gateways. With --control no gateway fails."""

import signal
import threading
import time
from collections import Counter

from harness.api import describe_outcome, encode_operation, read_subscription
from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_replica_port(network: Deployment) -> Verdict:
    network.create(is_supervised=False)
    gateways = network.list_nodes("gateway")
    busy, idle = (network.wait_for_leader(f"chain-{chain}")[0] for chain in (0, 1))
    failures: list[str] = []
    stream_errors: list[object] = []

    def read_stream() -> None:
        while True:
            for message in read_subscription(busy.public_address, "SubscribeExits", {"chain": 0, "fromHeight": 1}, 60):
                if "error" in message:
                    stream_errors.append(str(message["error"])[:110])
            time.sleep(0.5)

    threading.Thread(target=read_stream, daemon=True).start()

    def measure_phase(name: str, seconds: float) -> None:
        outcomes: Counter[str] = Counter()
        deadline, max_seconds = time.monotonic() + seconds, 0.0
        while time.monotonic() < deadline:
            started_at = time.monotonic()
            read = network.call(
                "GetBalances", {"chain": 0, "wallets": [network.wallets[0].address]}, busy.public_address
            )
            max_seconds = max(max_seconds, time.monotonic() - started_at)
            write = network.call("Submit", encode_operation(network.sign_withdrawal(0, 1, 1)), busy.public_address)
            outcomes.update([f"read {describe_outcome(read)}", f"write {describe_outcome(write)}"])
        started_at = time.monotonic()
        first = network.call("GetBalances", {"chain": 1, "wallets": [network.wallets[0].address]}, idle.public_address)
        log(
            name,
            dict(outcomes),
            f"max read {max_seconds:.2f} s; idle replica: {describe_outcome(first)}",
            f"in {time.monotonic() - started_at:.2f} s; readyz {busy.fetch_readiness()[0]}; streams",
            Counter(stream_errors),
        )
        if any("UNAVAILABLE" in outcome for outcome in outcomes) or stream_errors:
            failures.append(name)
        stream_errors.clear()

    measure_phase("no fault", 3)
    for name, nodes, fault in [
        ("1 paused", gateways[:1], signal.SIGSTOP),
        ("2 paused", gateways[:2], signal.SIGSTOP),
        ("2 killed", gateways[1:], signal.SIGKILL),
        ("all killed", gateways, signal.SIGKILL),
    ]:
        for node in () if IS_CONTROL else nodes:
            node.stop() if fault == signal.SIGKILL else node.send_signal(fault)
        measure_phase(name, 6)
        for node in () if IS_CONTROL else nodes:
            node.start() if fault == signal.SIGKILL else node.send_signal(signal.SIGCONT)
        network.wait_until_ready()
    time.sleep(1)
    stream_errors.clear()
    measure_phase("restarted", 3)
    return not failures, f"expected the replica's port to answer in each phase; got errors in {failures}"


run_test(test_replica_port, Deployment)
