"""The procedures of docs/operations.md that a member and the operator run together."""

from pathlib import Path

from history_checker.cluster import PORT_RANGE_SIZE, Cluster, Host


def format_replica_option(cluster: Cluster, address: str) -> str:
    return f"--replica={address}:{cluster.first_port},{address}:{cluster.first_port + PORT_RANGE_SIZE}"


def start_member_host(cluster: Cluster, member: Path, address: str) -> Host:
    monitoring_address = f"{address}:{cluster.first_port + 2 * PORT_RANGE_SIZE}"
    for path in member.glob(f"hosts/at-{address}/nodes/*/node.toml"):
        if "monitoring_listen_address" not in path.read_text():
            path.write_text(f'monitoring_listen_address = "{monitoring_address}"\n{path.read_text()}')
    return cluster.add_host(f"at-{address}", member)


async def admit_chain(cluster: Cluster) -> None:
    member, admission_file = cluster.allocate_path("member"), cluster.allocate_path("admission")
    addresses = [cluster.allocate_address() for _ in range(3)]
    options = [format_replica_option(cluster, address) for address in addresses]
    options.append(f"--token-authority={cluster.history.allocations[0][1]}")
    await cluster.run_until_success("member", "request", *options, "--deployment", member)
    result = await cluster.run_operator_command("admit-chain", member / "request.toml", "--output-file", admission_file)
    cluster.chains.append(result["chain"])  # "It can receive listed tokens at once."
    network_option = f"--network={cluster.history.network_id}"
    await cluster.run_until_success("member", "install", admission_file, network_option, "--deployment", member)
    for address in addresses:
        start_member_host(cluster, member, address)
    await cluster.run_until_success("member", "init", "--deployment", member, interrupt_probability=0.3)
    cluster.initialized_members.append(member)


async def replace_member_replica(cluster: Cluster, dead_host: Host) -> Host:
    member, node = dead_host.deployment, dead_host.list_nodes()[0]
    _, chain, _, index = node.name.split("-")
    address, admission_file = cluster.allocate_address(), cluster.allocate_path("admission")
    async with cluster.bundle_lock:
        option = format_replica_option(cluster, address)
        await cluster.run_until_success("member", "replace", index, option, "--deployment", member)
        request_file = member / "request.toml"
        await cluster.run_operator_command("replace-replica", chain, request_file, "--output-file", admission_file)
        await cluster.run_until_success("member", "install", admission_file, "--deployment", member)
        await cluster.remove_host(dead_host)
        return start_member_host(cluster, member, address)
