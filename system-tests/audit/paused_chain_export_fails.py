"""docs/audit.md: `export --chain N` ends by default at the latest certified epoch.

Chain 0 is paused, and is exported once it has sealed its next idle epoch. With --control it is not paused.
"""

import time

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict


def test_paused_chain(network: Deployment) -> Verdict:
    network.create()
    if not IS_CONTROL:
        network.run_operator("pause-chain", 0)
    time.sleep(5)  # above the 3 s between idle epochs
    options = ["--timeout-seconds", 20, "--url", f"http://{network.gateways[0]}", "--network", network.network_id]
    height = network.run_checked("export", "--all-chains", "--output-directory", "exports", *options)["exports"][0][
        "height"
    ]
    options += ["--chain", 0]
    default_code, _ = network.run_command("export", "--output-file", "default.export", *options)
    explicit_code, _ = network.run_command(
        "export", "--output-file", "explicit.export", "--to-height", height, *options
    )
    return default_code == explicit_code == 0, (
        f"expected exit code 0, as --all-chains gives; got {default_code} by default, "
        f"and {explicit_code} with --to-height {height}"
    )


run_test(test_paused_chain, Deployment)
