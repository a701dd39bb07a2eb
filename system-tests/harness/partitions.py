"""Networks whose links firewall.py can cut, and the settlement times during a cut."""

import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

from harness.api import build_transfer_request
from harness.deployment import LARGE_BALANCE, Deployment
from harness.firewall import FIRST_GROUP_ID, assign_group_ids, mark_connections, remove_rules
from harness.protocol import Operation
from harness.verdict import Verdict, log
from harness.waiting import wait_until

SEPARATE_HOST_ROLES = [["chain"]] * 4 + [["aggregator", "checker"]] * 3 + [["gateway", "relayer"]] * 3
MAX_SETTLEMENT_SECONDS = 10
MAX_CALL_SECONDS = 170  # for a call that a fault may delay


def generate_separate_hosts(
    network: Deployment,
    cadence: str = "adaptive",
    host_roles: Sequence[Sequence[str]] = SEPARATE_HOST_ROLES,
    settings: str = "",
    log_filter: str | None = None,
) -> None:
    """Generates two chains on hosts with few roles each, so that a cut between two hosts is a partial partition."""
    host_keys = {f"host-{index}": {"zone": f"zone-{index % 4}", "roles": it} for index, it in enumerate(host_roles)}
    network.generate(
        top_level="checker_count = 3\nrelayer_count = 2\ngateway_count = 3",
        settings=f'[settings.chain]\nepoch_cadence = "{cadence}"\n{settings}',
        hosts=host_keys,
        host_keys=host_keys,
        initial_balance=LARGE_BALANCE,
        log_filter=log_filter,
    )
    network.group_ids = {host: FIRST_GROUP_ID + index for index, host in enumerate(network.hosts)}
    for node in network.list_nodes():
        node.group_id = network.group_ids[node.host]
    mark_connections(network.group_ids.values())


def start_separate_nodes(network: Deployment, chain_count: int = 3) -> None:
    """Starts unsupervised nodes with one Unix group each, so that rules can cut single nodes."""
    network.generate(chain_count, initial_balance=LARGE_BALANCE)
    nodes = network.list_nodes()
    assign_group_ids(nodes)
    mark_connections(range(FIRST_GROUP_ID, FIRST_GROUP_ID + len(nodes)))
    network.start(is_supervised=False)
    for chain in range(chain_count):
        network.send_transfers(chain, (chain + 1) % chain_count, 1)
    time.sleep(22)  # The leaders move to their preferred replicas.


def wait_for_settlement(network: Deployment, operation: Operation, interval_seconds: float) -> None:
    def is_settled() -> bool:
        status = network.call_checked("GetTransferStatus", build_transfer_request(operation), MAX_CALL_SECONDS)
        return bool(status["stage"] == "STAGE_SETTLED")

    wait_until(is_settled, MAX_CALL_SECONDS, f"the settlement of {operation.transfer_id}", interval_seconds)


def measure_transfer(network: Deployment, source: int, destination: int) -> float:
    """Returns the seconds from the first submission until the credit, or infinity."""
    start_time = time.monotonic()
    result = network.submit_operation(network.sign_withdrawal(source, destination, 1), 80)
    is_credited = "error" not in result and network.poll_for_credit(result, 80)
    return time.monotonic() - start_time if is_credited else float("inf")


def observe_cut(network: Deployment, group: str, pairs: Sequence[tuple[int, int]], cut_seconds: int = 40) -> Verdict:
    """Sends a transfer a second between each of `pairs` of chains during `cut_seconds`, and removes the rules."""
    futures: dict[tuple[int, int], list[Future[float]]] = {pair: [] for pair in pairs}
    with ThreadPoolExecutor(cut_seconds * len(pairs) + 1) as executor:
        for second in range(cut_seconds):
            for pair in pairs:
                futures[pair].append(executor.submit(measure_transfer, network, *pair))
            if second == cut_seconds // 2:
                arguments = ("status", "--check", "--deployment", network.deployment)
                status = executor.submit(network.run_command, *arguments, timeout_seconds=10)
            time.sleep(1)
        leader = network.wait_for_leader(group)[0]
        log("leader at the end of the cut:", leader, "with /readyz", leader.fetch_monitoring_page("/readyz"))
        log("`status --check` during the cut:", str(status.result())[:700])
        remove_rules()
    durations = []
    for pair, pair_futures in futures.items():
        durations += [future.result() for future in pair_futures]
        log(f"chains {pair}, seconds of every third transfer:", [round(it.result(), 1) for it in pair_futures[::3]])
    late_count = sum(duration > MAX_SETTLEMENT_SECONDS for duration in durations)
    return not late_count, (
        f"expected every credit within {MAX_SETTLEMENT_SECONDS} s, got {late_count} of {len(durations)} later "
        f"(at most {max(durations):.1f} s); the leader was {leader}, and `status --check` exited with {status.result()[0]}"
    )
