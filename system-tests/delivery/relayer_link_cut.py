"""BRF-2, ISO-10: one broken link, between a source's sequencer and one relayer, delays automatic transfers beyond 10 s.

Chain 0 pays chain 1 twice a second. The link between chain 0's sequencer and each relayer is cut in turn, and the cut is
kept for 45 s at the relayer that chain 1 uses. Two other relayers reach both chains. `--control` cuts nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.deployment import Deployment
from harness.firewall import apply_rules, build_link_rules
from harness.partitions import MAX_CALL_SECONDS, generate_separate_hosts
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log

CUT_SECONDS = 45


def measure_credit(network: Deployment):
    """Returns the seconds from the withdrawal's receipt until the credit, or infinity."""
    result = network.submit_operation(network.sign_withdrawal(0, 1, 5), MAX_CALL_SECONDS)
    start_time = time.monotonic()
    return time.monotonic() - start_time if network.poll_for_credit(result, MAX_CALL_SECONDS) else float("inf")


def test_cut_links(network: Deployment) -> Verdict:
    generate_separate_hosts(network)
    network.start()
    time.sleep(22)  # The leaders move to their preferred replicas.
    all_durations = []
    for relayer in network.list_nodes("relayer"):
        rules, futures = build_link_rules(network.wait_for_leader("chain-0")[0], relayer), []
        with ThreadPoolExecutor(2 * CUT_SECONDS) as executor:
            with apply_rules([] if IS_CONTROL else rules):
                while len(futures) < (
                    6 if futures and futures[0].done() and futures[0].result() < 2 else 2 * CUT_SECONDS
                ):
                    futures.append(executor.submit(measure_credit, network))
                    time.sleep(0.5)
        durations = [future.result() for future in futures]
        log(f"{relayer}, seconds of every fourth transfer:", [round(value, 1) for value in durations[::4]])
        all_durations += durations
    late_count = sum(duration > 10 for duration in all_durations)
    return not late_count, (
        f"expected every credit within 10 s; got {late_count} of {len(all_durations)} later, "
        f"up to {max(all_durations):.1f} s"
    )


run_test(test_cut_links, Deployment)
