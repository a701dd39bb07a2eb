"""SEC-7: a second rotation with the documents' file name `next.key` gives a chain's host the aggregator's current key.

`add-key` reuses an existing key file, whoever's key it is, and the controller distributes it before `rotate-key` can
refuse it. The control uses another file name.
"""

from harness.deployment import Deployment
from harness.runner import run_test
from harness.verdict import IS_CONTROL, Verdict, format_summary
from harness.waiting import wait_until

HUB_HOSTS, CHAIN_HOSTS = ["a", "b", "c"], ["d", "e", "f"]
OPTIONS = ("--deployment", "deployment")


def list_key_holders(network: Deployment, hosts, key_file):
    secret = (network.directory / key_file).read_bytes()
    bundles = {host: network.get_host_path(host, "bundle") for host in hosts}
    return [
        host
        for host, bundle in bundles.items()
        if any(path.read_bytes() == secret for path in bundle.glob("nodes/*/[!.]*.key"))
    ]


def test_add_key_copies_aggregator_key(network: Deployment) -> Verdict:
    network.has_controller = True
    network.chain_count = 1
    host_keys = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in HUB_HOSTS}
    host_keys |= {host: {"roles": ["chain"]} for host in CHAIN_HOSTS}
    network.create(hosts=HUB_HOSTS + CHAIN_HOSTS, host_keys=host_keys)
    network.command_timeout_seconds = 30
    public_key = network.run_checked("add-key", "aggregator", "--key-file", "next.key", *OPTIONS)["public_key"]
    for host in HUB_HOSTS:
        network.copy_bundle(host, subdirectory="nodes")
    network.run_checked("operator", "rotate-key", "aggregator", "--public-key", public_key, *OPTIONS)

    network.start_logged_command("controller.log", "deploy", "controller")
    key_file = "other.key" if IS_CONTROL else "next.key"
    exit_code, _ = network.run_command("add-key", "chain-0", "--key-file", key_file, *OPTIONS)
    if exit_code == 0:
        wait_until(
            lambda: list_key_holders(network, CHAIN_HOSTS, key_file) == CHAIN_HOSTS,
            20,
            f"{key_file} on the chain's hosts",
        )
    hosts = list_key_holders(network, CHAIN_HOSTS, "next.key")
    return not hosts, format_summary(
        "the aggregator's key on no host without its replica",
        f"exit code {exit_code} and that key on the hosts {hosts}",
    )


run_test(test_add_key_copies_aggregator_key, Deployment)
