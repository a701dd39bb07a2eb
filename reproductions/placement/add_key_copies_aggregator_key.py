"""SEC-7: a second rotation with the documents' file name `next.key` gives a chain's host the aggregator's current key.

`add-key` reuses an existing key file, whoever's key it is, and the controller distributes it before `rotate-key` can
refuse it. The control uses another file name.
"""

from cluster import run_scenario, wait_until

HUB_HOSTS, CHAIN_HOSTS = ["a", "b", "c"], ["d", "e", "f"]
OPTIONS = ("--deployment", "deployment")


def list_key_holders(cluster, hosts, key_file):
    secret = (cluster.directory / key_file).read_bytes()
    bundles = {host: cluster.get_machine_directory(host) / "bundle" for host in hosts}
    return [
        host
        for host, bundle in bundles.items()
        if any(path.read_bytes() == secret for path in bundle.glob("nodes/*/[!.]*.key"))
    ]


def check_bundles(cluster, is_control):
    cluster.chain_count = 1
    host_keys = {host: {"roles": ["aggregator", "checker", "relayer", "gateway"]} for host in HUB_HOSTS}
    host_keys |= {host: {"roles": ["chain"]} for host in CHAIN_HOSTS}
    cluster.start_network(HUB_HOSTS + CHAIN_HOSTS, host_keys=host_keys)
    public_key = cluster.require_success("add-key", "aggregator", "--key-file", "next.key", *OPTIONS)["public_key"]
    for host in HUB_HOSTS:
        cluster.copy_bundle(host, subdirectory="nodes")
    cluster.require_success("operator", "rotate-key", "aggregator", "--public-key", public_key, *OPTIONS)

    cluster.start_command("controller.log", "deploy", "controller")
    key_file = "other.key" if is_control else "next.key"
    exit_code, _ = cluster.run_command("add-key", "chain-0", "--key-file", key_file, *OPTIONS)
    if exit_code == 0:
        wait_until(
            lambda: list_key_holders(cluster, CHAIN_HOSTS, key_file) == CHAIN_HOSTS,
            20,
            f"{key_file} on the chain's hosts",
        )
    hosts = list_key_holders(cluster, CHAIN_HOSTS, "next.key")
    return (
        bool(hosts),
        "the aggregator's key on no host without its replica",
        f"exit code {exit_code} and that key on the hosts {hosts}",
    )


run_scenario(check_bundles)
