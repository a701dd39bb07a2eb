"""A member that was admitted, never started and then closed keeps `reconcile` incomplete for good.

Its certified height is 0 and it holds nothing, but `export --all-chains` skips it, and `reconcile` demands its
export. The control admits no chain.
"""

from devnet import Devnet, run_main


def run_test(is_control):
    with Devnet(chain_count=2) as devnet:
        if not is_control:
            request = ["member", "request", "--token-authority", devnet.create_wallet("authority.key")]
            for host in ("127.0.0.2", "127.0.0.3", "127.0.0.4"):
                request += ["--replica", f"{host}:7000,{host}:8000"]
            devnet.run_checked(*request)
            devnet.run_checked("operator", "admit-chain", "member/request.toml", "--output-file", "admission.bin")
            devnet.run_checked("operator", "close-chain", 2)
        devnet.run_checked("export", "--all-chains", "--output-directory", "exports")
        result = devnet.run_command("reconcile", "exports")
        return result.exit_code == 0, f"expected a balanced reconciliation, got {result.describe_outcome()}"


run_main(run_test, __doc__)
