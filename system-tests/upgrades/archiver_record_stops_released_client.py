"""UPG-7: until `upgrade-chains`, the command line of 0.3.0 keeps working on a network of protocol version 1.

The archiver's record in `network/node-records.bin` has a node id that 0.3.0 cannot decode. With --control the store's
`credentials_directory` has no `archiver.toml`.
"""

import shutil

from harness.deployment import Deployment
from harness.object_store_mock import ObjectStoreMock
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.workspace import describe_error, get_released_binary


def test_released_client(network: Deployment) -> Verdict:
    current_binary, released_binary = network.binary, get_released_binary("0.3.0")
    network.binary, network.has_controller = released_binary, True
    network.create(2, settings=ObjectStoreMock().build_topology_table(network.directory, 2))
    network.binary = current_binary
    network.restart_hosts()
    network.run_checked("deploy", "wait")
    if not IS_CONTROL:
        shutil.copy2(network.directory / "aggregator.toml", network.directory / "archiver.toml")
    network.run_checked("deploy", "apply", "topology.toml")
    versions = {chain["protocol_version"] for chain in network.run_operator("registry")["chains"]}
    arguments = ("balance", "--chain", 0, network.wallets[0].address, "--deployment", network.deployment)
    exit_code, report = network.run_command(*arguments, binary=released_binary)
    expected = f"a balance from 0.3.0's command line, at protocol versions {versions}"
    return exit_code == 0, format_summary(expected, f"exit code {exit_code}, {describe_error(report)}")


run_test(test_released_client, Deployment)
