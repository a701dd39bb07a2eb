"""After a rotation of the aggregator's key, a rerun of a finished payout with another --repeat-of blocks every later repeat.

`january` and `february --repeat-of january` are paid. The user then runs `--name january --repeat-of february` by mistake, which
pays nothing. `march` must still be payable. The control rotates no key.
"""

from devnet import ALICE_KEY, Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        recipient = devnet.create_wallet("recipient.key")
        devnet.write_payout_file("rows.csv", [(1, recipient, "DEV0", 1), (0, recipient, "DEV0", 2)])
        payout = ["transfer", "--key", ALICE_KEY, "--chain", 0, "--file", "rows.csv", "--name"]
        if not is_control:
            key = devnet.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
            devnet.run_checked("operator", "rotate-key", "aggregator", "--public-key", key)
        devnet.run_checked(*payout, "january")
        devnet.run_checked(*payout, "february", "--repeat-of", "january")
        print(devnet.run_command(*payout, "january", "--repeat-of", "february"))
        outcomes = []
        for options in (["--repeat-of", "february"], ["--repeat-of", "january"], []):
            result = devnet.run_command(*payout, "march", *options)
            print(options, result.report)
            outcomes.append(result.describe_outcome())
            if result.exit_code == 0:
                break
        return result.exit_code == 0, f"expected exit code 0 for march, got {outcomes}"


run_main(run_test, __doc__)
