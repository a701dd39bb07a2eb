"""docs/audit.md: `export --chain N` ends by default at the latest certified epoch.

Chain 0 is paused, and is exported once it has sealed its next idle epoch. With --control it is not paused.
"""

import time

from harness import Cluster, Wallet, run_main


def check_promise(is_control):
    with Cluster(2, [(0, Wallet("holder"), (0, 0), 100)]) as cluster:
        if not is_control:
            cluster.run_required_command("operator", "pause-chain", 0, "--deployment", "deployment")
        time.sleep(5)  # above the 3 s between idle epochs
        options = ["--timeout-seconds", 20, *cluster.get_client_options()]
        exports = cluster.run_required_command("export", "--all-chains", "--output-directory", "exports", *options)[
            "exports"
        ]
        height = exports[0]["height"]
        default_code, output = cluster.run_command("export", "--chain", 0, "--output-file", "default.export", *options)
        print(output)
        explicit_code, output = cluster.run_command(
            "export", "--chain", 0, "--output-file", "explicit.export", "--to-height", height, *options
        )
        print(output)
    summary = f"expected exit code 0, as --all-chains gives; got {default_code} by default, and {explicit_code} with --to-height {height}"
    return default_code == explicit_code == 0, summary


if __name__ == "__main__":
    run_main(check_promise)
