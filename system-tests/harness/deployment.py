"""A network on several hosts, run through the commands of docs/deployment.md and docs/recovery.md."""

import json
import signal
import tomllib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from harness.api import Json
from harness.client import TOKEN
from harness.hosts import ADDRESS_PREFIX, HOSTS, Hosts
from harness.protocol import Wallet
from harness.verdict import HarnessError, log
from harness.workspace import CommandResult, describe_error

INITIAL_BALANCE = 1_000_000
LARGE_BALANCE = 10**15  # for loads
INFO_LOG_FILTER = "info,openraft=off"
MEMBER_GROUP_ID = 41000  # of the hosts that `admit_member` starts
WALLET_COUNT = 8


class Deployment(Hosts):
    """Wallet N has the key file wallet-N.key."""

    def __init__(self) -> None:
        super().__init__()
        self.wallets = [Wallet(bytes([index + 1]) * 32) for index in range(WALLET_COUNT)]
        self.chain_count = 2
        self.initial_balance = INITIAL_BALANCE
        self.token_authority = self.wallets[0].address
        self.token_decimals = 0
        self.has_controller = False
        """Whether the topology has a `controller_address`."""

    def write_topology(
        self,
        hosts: Iterable[str],
        settings: str = "",
        top_level: str = "",
        host_keys: Mapping[str, Mapping[str, object]] | None = None,
    ) -> None:
        """`top_level` has TOML keys, and `settings` tables. `host_keys` overrides keys of the named hosts."""
        text = f'chain_count = {self.chain_count}\nallocations_file = "allocations.csv"\n'
        text += f'token_authority = "{self.token_authority}"\n'
        text += f'controller_address = "{ADDRESS_PREFIX}250:6000"\n' if self.has_controller else ""
        text += f'{top_level}\n{settings}\n[tokens."{TOKEN}"]\nsymbol = "GOLD"\ndecimals = {self.token_decimals}\n'
        for host in hosts:
            address = self.get_address(host)
            keys = {"name": host, "zone": host, "address": address, "listen_address": address}
            overrides = (host_keys or {}).get(host, {})
            text += "[[hosts]]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in {**keys, **overrides}.items())
        (self.directory / "topology.toml").write_text(text)

    def generate(
        self,
        chain_count: int | None = None,
        settings: str = "",
        top_level: str = "",
        hosts: Iterable[str] = HOSTS,
        host_keys: Mapping[str, Mapping[str, object]] | None = None,
        initial_balance: int = INITIAL_BALANCE,
        extra_allocations: Iterable[str] = (),
        log_filter: str | None = None,
        prefix: Sequence[object] = (),
    ) -> None:
        """Runs `deploy generate`, under the command `prefix`, and copies each bundle to its host."""
        self.chain_count = chain_count or self.chain_count
        self.hosts, self.initial_balance = list(hosts), initial_balance
        rows = ["chain,address,token,base_units"]
        rows += [
            f"{chain},{it.address},{TOKEN},{initial_balance}"
            for chain in range(self.chain_count)
            for it in self.wallets
        ]
        (self.directory / "allocations.csv").write_text("\n".join([*rows, *extra_allocations, ""]))
        for index, wallet in enumerate(self.wallets):
            key_file = self.directory / f"wallet-{index}.key"
            key_file.touch(mode=0o600)
            key_file.write_text(wallet.seed.hex() + "\n")
        self.write_topology(self.hosts, settings, top_level, host_keys)
        self.network_id = self.run_checked("deploy", "generate", "topology.toml", prefix=prefix)["network"]
        for path in self.deployment.glob("hosts/*/nodes/*/node.toml") if log_filter else ():
            path.write_text(f'log_filter = "{log_filter}"\n{path.read_text()}')
        self.gateways = self.read_gateways()
        for host in self.hosts:
            self.copy_bundle(host)

    def start(self, is_supervised: bool = True) -> None:
        for host in self.hosts if is_supervised else ():
            self.start_host(host)
        for node in () if is_supervised else self.list_nodes():
            node.start()
        self.initialize()

    def initialize(self) -> None:
        self.run_checked("deploy", "init")
        self.run_checked("deploy", "wait")

    def create(self, chain_count: int | None = None, *, is_supervised: bool = True, **options: Any) -> None:
        """Calls `generate` with `options`, and `start`."""
        self.generate(chain_count, **options)
        self.start(is_supervised)

    def read_gateways(self) -> list[str]:
        paths = sorted(self.deployment.glob("hosts/*/nodes/gateway-*/node.toml"))
        return [tomllib.loads(path.read_text())["public_listen_address"] for path in paths]

    def replace_host(self, host: str, new_name: str, address_suffix: int) -> Json:
        address = f"{ADDRESS_PREFIX}{address_suffix}"
        options = ("--name", new_name, "--address", address, "--listen-address", address)
        report = self.run_checked("deploy", "replace-host", host, *options)
        self.hosts[self.hosts.index(host)] = new_name
        self.gateways = self.read_gateways()
        return report

    def admit_member(
        self, directory_name: str = "member", first_suffix: int = 11, machines: Sequence[str] = ()
    ) -> tuple[int, list[str]]:
        """Admits and starts a member's chain, on `machines` or from `first_suffix` on. Returns its id and machines."""
        addresses = [self.get_address(machine) for machine in machines]
        addresses = addresses or [f"{ADDRESS_PREFIX}{first_suffix + index}" for index in range(3)]
        bundles, member = [f"at-{address}" for address in addresses], self.directory / directory_name
        chain = self.register_member(addresses, directory_name)
        for bundle, machine in zip(bundles, machines or bundles, strict=True):
            self.group_ids[machine] = MEMBER_GROUP_ID
            self.copy_bundle(bundle, member, machine=machine)
            self.start_host(machine)
        self.run_checked("member", "init", "--deployment", member)
        return chain, list(machines or bundles)

    def restore_host(self, host: str, backup_directory: object) -> CommandResult:
        bundle, data = self.get_host_path(host, "bundle"), self.get_host_path(host, "data")
        return self.run_command("host", "restore", backup_directory, "--bundle", bundle, "--data-directory", data)

    def restore_network(self, backup_directory: object, lost_hosts: Collection[str] = HOSTS) -> str:
        """Runs steps 1 to 4 of docs/recovery.md after `lost_hosts` have lost their disks. Returns the next key."""
        self.stop_hosts(signal_number=signal.SIGKILL)
        public_key = self.add_key("aggregator")
        for host in self.hosts:
            self.delete_data(host, "*" if host in lost_hosts else "aggregator-*")
            self.copy_bundle(host)
            exit_code, report = self.restore_host(host, backup_directory)
            if exit_code != 0:
                raise HarnessError(f"`host restore` on {host} exited with {exit_code}: {report}")
            self.start_host(host)
        return public_key

    def recover_network(self, backup_directory: object, lost_hosts: Collection[str] = HOSTS) -> Json:
        """Runs steps 1 to 5 of docs/recovery.md."""
        report = self.run_operator("accept-loss", "--public-key", self.restore_network(backup_directory, lost_hosts))
        self.run_checked("deploy", "wait")
        return report

    def run_transfer(self, source: int = 0, destination: int = 1, timeout_seconds: int = 15) -> bool:
        """Returns whether `buttonwood transfer` settled a transfer of 1 unit."""
        payment = ("--destination", destination, "--to", self.wallets[0].address, "--token", TOKEN, "--amount", 1)
        arguments = ("transfer", "--deployment", self.deployment, "--key", "wallet-0.key", "--chain", source, *payment)
        exit_code, report = self.run_command(*arguments, timeout_seconds=timeout_seconds)
        log(f"transfer from chain {source} to chain {destination}: {describe_error(report)[:200]}")
        return exit_code == 0
