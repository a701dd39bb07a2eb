"""The network of `buttonwood devnet`, whose wallet 0 is Alice."""

import csv
import shutil
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from harness.api import Json
from harness.firewall import assign_group_ids
from harness.network import Network
from harness.node import NodeLocation
from harness.protocol import Wallet
from harness.workspace import CommandResult

ALICE_KEY = ".devnet/wallets/alice.key"
FIXED_CADENCE = {
    "chain": '[chain]\nepoch_cadence = "fixed"\n',
    "aggregator": "[aggregator]\nsubmission_interval_ms = 1000\n",
}
"""Settings for `create_unsupervised`."""


class Devnet(Network):
    def __init__(self) -> None:
        super().__init__(".devnet")
        self.status: Json = {}
        """The report of the last `devnet up`."""
        self._is_supervised = True

    def list_config_files(self, pattern: str) -> list[Path]:
        return sorted(self.deployment.glob(f"nodes/{pattern}/node.toml"))

    def list_log_files(self) -> list[Path]:
        return sorted(self.deployment.glob("nodes/*/node.log"))

    def locate_node(self, name: str) -> NodeLocation:
        directory = self.deployment / "nodes" / name
        return NodeLocation("localhost", directory / "node.toml", directory, directory / "node.log")

    def find_supervisor(self, host: str) -> psutil.Process | None:
        with suppress(psutil.NoSuchProcess):
            return psutil.Process(self.status["supervisor_pid"]) if self._is_supervised else None
        return None

    def create(self, chain_count: int) -> None:
        self.chain_count = chain_count
        self.start()
        self.network_id = self.status["network"]
        self.wallets = [Wallet(bytes.fromhex((self.directory / ALICE_KEY).read_text().strip()))]
        self.gateways = [node.public_address for node in self.list_nodes("gateway")]
        self.pin_gateway("gateway-0")

    def start(self) -> None:
        self.status = self.run_checked("devnet", "up", "--chains", self.chain_count)

    def create_unsupervised(self, chain_count: int, settings: Mapping[str, str] | None = None) -> None:
        self.create(chain_count)
        self.restart_unsupervised(settings)

    def restart_unsupervised(self, settings: Mapping[str, str] | None = None) -> None:
        """Gives each node its own Unix group. `settings` maps a prefix of node names to text for their node.toml."""
        self.run_checked("devnet", "down")
        self._is_supervised = False
        for prefix, text in (settings or {}).items():
            for node in self.list_nodes(prefix):
                node.append_config(text)
        assign_group_ids(self.list_nodes())
        for node in self.list_nodes():
            node.start()
        self.wait_until_ready(30)

    def restart(self, loses_disks: bool) -> None:
        """With `loses_disks`, recovers the network from the directory `backup`."""
        self.run_checked("devnet", "down")
        if not loses_disks:
            return self.start()
        for node in self.list_nodes():
            shutil.rmtree(node.data_directory, ignore_errors=True)
        public_key = self.run_checked("add-key", "aggregator", "--key-file", "next.key")["public_key"]
        self.run_checked("host", "restore", "backup", "--bundle", ".devnet", "--data-directory", ".devnet/nodes")
        self.start()
        self.run_checked("operator", "accept-loss", "--public-key", public_key)

    def run_command(self, *arguments: object, **options: Any) -> CommandResult:
        # Commands find only a supervised devnet by themselves.
        if not self._is_supervised and not {"devnet", "--deployment", "--url"} & set(arguments):
            arguments += ("--deployment", self.deployment)
        return super().run_command(*arguments, **options)

    def create_wallet(self, key_file: str) -> str:
        """Returns the address."""
        return str(self.run_checked("keygen", key_file, "--no-passphrase")["address"])

    def fund_wallet(self, address: str, chain: int, issuer: int, amount: object) -> None:
        """Pays `amount` of the token DEV`issuer` from Alice to `address` on `chain`."""
        payment = ("--destination", chain, "--to", address, "--token", f"DEV{issuer}", "--amount", amount)
        self.run_checked("transfer", "--key", ALICE_KEY, "--chain", issuer, *payment)

    def query_balance(self, chain: int, address: str, token: str) -> int:
        """Returns the base units that `buttonwood balance` prints."""
        report = self.run_checked("balance", "--chain", chain, "--token", token, address)
        return int(report["balances"][0]["base_units"])

    def write_payout_file(self, name: str, rows: Iterable[Iterable[object]]) -> None:
        lines = ["destination,recipient,token,amount", *(",".join(map(str, row)) for row in rows)]
        (self.directory / name).write_text("\n".join(lines) + "\n")

    def read_results(self, name: str) -> list[dict[str, str]]:
        with open(self.directory / name, encoding="utf-8-sig", newline="") as file:
            return list(csv.DictReader(file))

    def count_statuses(self, name: str) -> dict[str, int]:
        return dict(Counter(row["status"] for row in self.read_results(name)))

    def close(self) -> None:
        self.cleanups.append(lambda: self.run_command("devnet", "down"))
        super().close()
