"""CLI-17: a dry run calls a row `unpaid`, and a killed run's delayed operation then pays it.

The control releases that operation before the dry run.
"""

from delaying_proxy import DelayingProxy
from devnet import ALICE_KEY, Devnet, run_main, wait_until

RESULTS_FILE = "payouts.default.results.csv"


def run_test(is_control: bool) -> tuple[bool, str]:
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("payouts.csv", [(1, recipient, "DEV0", 5)])
        command = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "payouts.csv"]
        devnet.run_checked(*command, "--dry-run")
        proxy = DelayingProxy(devnet.status["gateways"][0], devnet.read_results(RESULTS_FILE)[0]["transfer_id"])
        first_run = devnet.start_command("--url", proxy.url, *command)
        wait_until(lambda: proxy.valid_until_ms, "the row's signing")
        first_run.kill()
        first_run.wait()

        def release_operation() -> None:
            proxy.release.set()
            wait_until(lambda: devnet.get_balance(1, recipient, "DEV0"), "the row's credit")

        if is_control:
            release_operation()
        devnet.run_checked(*command, "--dry-run")
        release_operation()
        counts = devnet.count_statuses(RESULTS_FILE)
        return "unpaid" not in counts, f"expected no `unpaid` for a row that was then credited, got {counts}"


run_main(run_test, __doc__)
