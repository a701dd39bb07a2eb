"""CLI-17: a dry run calls a row `unpaid`, and a killed run's delayed operation then pays it.

The control releases that operation before the dry run.
"""

from harness.delaying_proxy import DelayingProxy
from harness.devnet import ALICE_KEY, Devnet
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.waiting import wait_until

RESULTS_FILE = "payouts.default.results.csv"


def test_payout_unpaid_row_executes(network: Devnet) -> Verdict:
    network.create(chain_count=2)
    recipient = network.create_wallet("recipient.key")
    network.write_payout_file("payouts.csv", [(1, recipient, "DEV0", 5)])
    command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
    network.run_checked(*command, "--dry-run")
    proxy = DelayingProxy(network.status["gateways"][0], network.read_results(RESULTS_FILE)[0]["transfer_id"])
    first_run = network.start_command("--url", proxy.url, *command)
    wait_until(lambda: proxy.valid_until_ms, 60, "the row's signing")
    first_run.kill()
    first_run.wait()

    def release_operation() -> None:
        proxy.release.set()
        wait_until(lambda: network.query_balance(1, recipient, "DEV0"), 60, "the row's credit")

    if IS_CONTROL:
        release_operation()
    network.run_checked(*command, "--dry-run")
    release_operation()
    counts = network.count_statuses(RESULTS_FILE)
    return "unpaid" not in counts, f"expected no `unpaid` for a row that was then credited, got {counts}"


run_test(test_payout_unpaid_row_executes, Devnet)
