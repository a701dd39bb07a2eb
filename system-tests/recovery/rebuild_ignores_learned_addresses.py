"""`rebuild` cannot reach the aggregator once its three hosts have been replaced, although the chain's replicas have learned the addresses.

The operator replaces its hosts one at a time, which copies no file to another host. A member's chain then loses its replicas' data,
and is rebuilt as docs/runbooks/chain-halted.md says. With --control the last host is not replaced.
"""

import shutil

from harness.archive_site import ArchivedDeployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict
from harness.workspace import describe_error


def test_rebuild(network: ArchivedDeployment) -> Verdict:
    network.create_with_archive()
    chain, _ = network.admit_member()
    for index, host in enumerate(network.hosts[: 2 if IS_CONTROL else 3]):
        network.kill_host(host)
        network.replace_host(host, f"new-{index}", 31 + index)
        shutil.rmtree(network.get_host_path(host))
        network.copy_bundle(f"new-{index}")
        network.start_host(f"new-{index}")
        network.run_checked("deploy", "wait")
    network.send_transfers(0, chain, 2)
    network.wait_for_archived_cut()
    network.stop_chain(chain)
    network.run_checked("deploy", "extract-chain", "--chain", chain, "--output-file", "chain.archived")
    config = network.list_stopped_configs(chain)[0]
    options = ("--state-directory", config.parents[3] / "data" / config.parent.name, "--timeout-seconds", 20)
    result = network.rebuild_chain(chain, "chain.rebuilt", "--backup", "chain.archived", *options)
    return result.exit_code == 0, f"expected exit code 0; got {result.exit_code}, {describe_error(result.report)}"


run_test(test_rebuild, ArchivedDeployment)
