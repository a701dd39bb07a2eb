"""Unsupervised nodes with one Unix group each, so that nftables can cut the connections of single nodes."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from network import log, wait_until

FIRST_GROUP_ID = 42000


def run_nft(lines):
    subprocess.run(["nft", "-f", "-"], input="\n".join(lines) + "\n", text=True, check=True)


class Firewall:
    def __init__(self, network, chain_count=3):
        self.network = network
        network.generate(chain_count=chain_count)
        self.group_ids = {node: FIRST_GROUP_ID + index for index, node in enumerate(network.list_nodes())}
        run_nft(
            ["add table inet test", "add chain inet test marks { type filter hook output priority 0; }"]
            + ["add chain inet test cuts { type filter hook input priority 0; }"]
            + [
                f"add rule inet test marks ct state new meta skgid {it} ct mark set {it}"
                for it in self.group_ids.values()
            ]
        )
        for node in self.group_ids:
            self.start_node(node)
        network.run_checked("deploy", "init")
        network.run_checked("deploy", "wait")
        for chain in range(chain_count):
            network.send_transfers(chain, (chain + 1) % chain_count, 1)
        time.sleep(22)  # The preferred replicas take over within this time.

    def start_node(self, node):
        os.setegid(self.group_ids[node])
        try:
            os.setregid(self.group_ids[node], self.group_ids[node])
            self.network.start_node(node)
        finally:
            os.setregid(0, 0)

    def match_connections(self, client, server):
        address, port = self.network.read_config(server)["listen_address"].split(":")
        return f"add rule inet test cuts meta l4proto tcp ct mark {self.group_ids[client]} ct original ip daddr {address} ct original proto-dst {port}"

    def drop_packets(self, senders, receivers):
        pairs = [(sender, receiver) for sender in senders for receiver in receivers]
        run_nft(
            [f"{self.match_connections(sender, receiver)} ct direction original drop" for sender, receiver in pairs]
            + [f"{self.match_connections(receiver, sender)} ct direction reply drop" for sender, receiver in pairs]
        )

    def refuse_new_connections(self, server):
        address, port = self.network.read_config(server)["listen_address"].split(":")
        run_nft(
            [
                f"add rule inet test cuts ip daddr {address} tcp dport {port} tcp flags & (syn|ack) == syn reject with tcp reset"
            ]
        )

    def remove_cuts(self):
        run_nft(["flush chain inet test cuts"])


def measure_transfer(network, source, destination):
    """Returns the seconds from the first submission until the credit, or infinity."""
    start = time.time()
    result = network.submit_operation(network.sign_withdrawal(source, destination, 1), 80)
    if "error" in result:
        return float("inf")
    request = {
        "destination": destination,
        "source": source,
        "position": result["receipt"]["exits"][0].get("position", "0"),
    }
    is_claimed = wait_until(lambda: network.call("IsClaimed", request).get("claimed"), 80)
    return time.time() - start if is_claimed else float("inf")


def observe_cut(firewall, group, pairs, cut_seconds=40):
    """Sends a transfer a second for each of `pairs` during `cut_seconds`, removes the cuts, and returns the verdict."""
    network, futures = firewall.network, {pair: [] for pair in pairs}
    with ThreadPoolExecutor(cut_seconds * len(pairs) + 1) as executor:
        for second in range(cut_seconds):
            for pair in pairs:
                futures[pair].append(executor.submit(measure_transfer, network, *pair))
            if second == cut_seconds // 2:
                status = executor.submit(
                    network.run_command,
                    "status",
                    "--check",
                    "--deployment",
                    network.deployment,
                    "--timeout-seconds",
                    10,
                )
            time.sleep(1)
        leader = network.wait_for_leader(group)[0]
        log("leader at the end of the cut:", leader, "with /readyz", network.fetch_monitoring_page(leader, "/readyz"))
        log("`status --check` during the cut:", str(status.result())[:700])
        firewall.remove_cuts()
    durations = []
    for pair, pair_futures in futures.items():
        durations += [future.result() for future in pair_futures]
        log(
            f"chains {pair}, seconds of every third transfer:",
            [round(future.result(), 1) for future in pair_futures[::3]],
        )
    late_count = sum(duration > 10 for duration in durations)
    return not late_count, (
        f"expected every credit within 10 s, got {late_count} of {len(durations)} later (at most {max(durations):.1f} s); "
        f"the leader was {leader}, and `status --check` exited with {status.result()[0]}"
    )
