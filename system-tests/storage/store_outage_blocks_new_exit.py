"""OBJ-4, ISO-9: a new transfer must settle while its source's uncredited exits are in an object store that is down.

Chain 1 is stopped while chain 0 sends it exits, until the first of them can be read only from the store. The store then
fails, and chain 1 starts. With --control the store stays healthy.
"""

from harness.api import split_result
from harness.deployment import INFO_LOG_FILTER, LARGE_BALANCE, Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.runner import run_test
from harness.verdict import IS_CONTROL, HarnessError, Verdict, log
from harness.waiting import poll_until, wait_until

SETTINGS = (
    "[settings.chain]\nseal_delay_ms = 0\n[settings.chain.replication]\nflush_interval_bytes = 16384\n"
    "min_flush_interval_ms = 0\noffload_delay_ms = 1000\nmin_segment_bytes = 16384\n"
)
WITHDRAWAL_COUNT, OUTPUT_COUNT, SETTLEMENT_TIMEOUT_SECONDS = 400, 20, 30


def test_store_outage(network: Deployment) -> Verdict:
    store = ObjectStoreMock()
    network.generate(
        settings=SETTINGS + store.build_topology_table(network.directory, 2),
        initial_balance=LARGE_BALANCE,
        log_filter=INFO_LOG_FILTER,
    )
    network.pin_gateway("gateway-0")

    def send_exits(output_count: int) -> None:
        if error := network.submit_operation(network.sign_random_withdrawal(0, output_count), 120).get("error"):
            raise HarnessError(f"a withdrawal failed: {error}")

    def is_claimed(position: int) -> bool:
        response, _ = split_result(network.call("IsClaimed", {"destination": 1, "source": 0, "position": position}))
        return bool(response and response.get("claimed"))

    network.start(is_supervised=False)
    network.wait_until_ready()
    for node in network.list_replicas("chain-1"):
        node.stop()
    for _ in range(WITHDRAWAL_COUNT):
        send_exits(OUTPUT_COUNT)
    wait_until(lambda: any("/chain-0/" in name for name in store.objects), 120, "an object of chain 0")
    for _ in range(WITHDRAWAL_COUNT):
        send_exits(1)
    store.mode = "healthy" if IS_CONTROL else "unavailable"
    for node in network.list_replicas("chain-1"):
        node.start()
    network.wait_for_leader("chain-1")
    position = WITHDRAWAL_COUNT * (OUTPUT_COUNT + 1)
    send_exits(1)
    has_settled = bool(poll_until(lambda: is_claimed(position), SETTLEMENT_TIMEOUT_SECONDS, 0.05))
    if not IS_CONTROL and is_claimed(0):
        raise HarnessError("the first exit was credited without the store")
    log(f"{store.read_count} reads of the store")
    store.mode = "healthy"
    wait_until(lambda: is_claimed(0) and is_claimed(position), 120, "the credits after the outage")
    return has_settled, (
        f"expected the new exit's credit within {SETTLEMENT_TIMEOUT_SECONDS} s; "
        f"got it {'in time' if has_settled else 'only after the outage'}"
    )


run_test(test_store_outage, Deployment)
