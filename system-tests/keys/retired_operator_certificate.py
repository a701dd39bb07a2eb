"""SEC-2, SEC-10: a new client accepts a certificate under a record that the retired operator key signed after its rotation.

`deploy replace-host` runs in a copy of `deployment` from before the rotation. That bundle's gateway starts at a new address,
without a route to the real nodes. With --control it is given the current registry.bin, so it does not withhold the rotation.
"""

import shutil
import subprocess
import time
import tomllib

from harness.deployment import MEMBER_GROUP_ID, Deployment
from harness.firewall import run_nft
from harness.hosts import ADDRESS_PREFIX
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, log


def test_retired_key(network: Deployment) -> Verdict:
    network.create()
    retired_directory, address = network.directory / "retired", f"{ADDRESS_PREFIX}99"
    shutil.copytree(network.deployment, retired_directory)
    log("rotate-key:", network.run_operator("rotate-key", "operator"))
    host = network.get_node("gateway-0").host
    rules = f"""table inet faults {{ chain output {{ type filter hook output priority 0;
        meta skgid {MEMBER_GROUP_ID} ip daddr {ADDRESS_PREFIX}1-{ADDRESS_PREFIX}3 reject; }}; }}\n"""
    run_nft(rules)
    arguments: list = [
        "deploy",
        "replace-host",
        host,
        "--address",
        address,
        "--listen-address",
        address,
        "--deployment",
        retired_directory,
    ]
    subprocess.run(
        [network.binary, *arguments, "--timeout-seconds", "5"], group=MEMBER_GROUP_ID, check=True, capture_output=True
    )
    config_file = retired_directory / "hosts" / host / "nodes" / "gateway-0" / "node.toml"
    config_file.write_text(config_file.read_text() + "\n[gateway]\nself_signed_tls = true\n")
    if IS_CONTROL:
        shutil.copy(network.deployment / "network" / "registry.bin", config_file.parents[2] / "network")
    network.processes.append(subprocess.Popen([network.binary, "node", "--config", config_file], group=MEMBER_GROUP_ID))
    time.sleep(2)
    url = "https://" + tomllib.loads(config_file.read_text())["public_listen_address"]
    options = ("--url", url, "--network", network.network_id, "--timeout-seconds", 5)
    log("`token list` exits with", network.run_command("token", "list", *options))
    log(
        "with the current --deployment, `token list` exits with",
        network.run_command("token", "list", *options, "--deployment", network.deployment),
    )
    log(
        "with the current --deployment, `tls-certificates` exits with",
        network.run_command("tls-certificates", *options, "--deployment", network.deployment)[0],
    )
    exit_code, result = network.run_command("tls-certificates", *options)
    return (
        exit_code != 0,
        f"expected `tls-certificates` to refuse the retired key's record; got exit code {exit_code} and {str(result)[:170]}",
    )


run_test(test_retired_key, Deployment)
