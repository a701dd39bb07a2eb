"""SEC-2, SEC-10: a new client accepts a certificate under a record that the retired operator key signed after its rotation.

`deploy replace-host` runs in a copy of `deployment` from before the rotation. That bundle's gateway starts at a new address,
without a route to the real nodes. With --control it is given the current registry.bin, so it does not withhold the rotation.
"""

import shutil
import subprocess
import time
import tomllib

from network import MEMBER_GROUP_ID, log, run_test


def test_retired_key(network, is_control):
    network.create()
    retired_directory, address = network.directory / "retired", f"{network.address_prefix}99"
    shutil.copytree(network.deployment, retired_directory)
    log("rotate-key:", network.run_operator("rotate-key", "operator"))
    host = network.locate_node("gateway-0")[0]
    rules = f"""table inet faults {{ chain output {{ type filter hook output priority 0;
        meta skgid {MEMBER_GROUP_ID} ip daddr {network.address_prefix}1-{network.address_prefix}3 reject; }}; }}\n"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    arguments = [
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
    if is_control:
        shutil.copy(network.deployment / "network" / "registry.bin", config_file.parents[2] / "network")
    network.other_processes.append(
        subprocess.Popen([network.binary, "node", "--config", config_file], group=MEMBER_GROUP_ID)
    )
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


run_test(test_retired_key)
