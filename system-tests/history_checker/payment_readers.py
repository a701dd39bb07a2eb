"""The reads of protocol version 2 and of API keys, and crowds of reads that a sequencer answers on other threads."""

import asyncio
from typing import Any

from history_checker.client import AUDITOR, REVOKED
from history_checker.extended_readers import ExtendedReaders
from history_checker.history import Json
from history_checker.workload import LIMITED_TOKEN, REFERENCES, TOKENS, build_is_claimed_request

CROWD_SIZE = 24  # A gateway's batch needs 8 reads.


class PaymentReaders(ExtendedReaders):
    def _get_new_weights(self) -> dict[Any, float]:
        return super()._get_new_weights() | {
            self._read_statement: 8,
            self._list_by_reference: 3,
            self._read_signed_balances: 8,
            self._read_wallet_states: 5,
            self._read_with_key: 10,
            self._read_in_crowd: 5,
        }

    async def _read_statement(self) -> None:
        """Most periods end around the present, so epochs can still be booked in them."""
        request, now_ms = self._choose_account(), self.workload.checkpoint_time_ms
        if self.random.random() < 0.2:
            request["wallet"] = self.random.choice(self.workload.restricted_wallets).address
        if self.random.random() < 0.3:
            request["token"] = self.random.choice([*TOKENS, LIMITED_TOKEN])
        end_ms = now_ms + self.random.choice([0, 1, 150, 600, 1200])
        age_ms = max(0, now_ms - self.workload.first_checkpoint_time_ms)
        end_ms -= self.random.randint(0, age_ms) if self.random.random() < 0.3 else 0
        request |= {"toMs": end_ms} if self.random.random() < 0.8 else {}
        if self.random.random() < 0.2:
            del request["wallet"]
        if "wallet" not in request or self.random.random() < 0.8:
            request["fromMs"] = min(now_ms, end_ms) - self.random.randint(1, 2000)
        chain, statement = request["chain"], {"nextPageToken": ""}
        context = {"listing": next(self._listing_ids), "first_start": self.client.history.get_time()}
        while "nextPageToken" in statement:
            request = {**request, "pageToken": statement["nextPageToken"]}
            statement = (await self.client.call_until_final("GetStatement", request, chain, **context)).response or {}
        if token := statement.get("entriesPageToken"):
            request = {"chain": chain, "pageToken": token, "pageSize": self.random.choice([2, 30, 100])}
            await self._read_pages("ListStatementEntries", request, chain, 4, int(context["listing"]))

    async def _list_by_reference(self) -> None:
        request = {**self._choose_account(), "reference": self.random.choice(REFERENCES), "pageSize": 20}
        request["order"] = self.random.choice(["ORDER_OLDEST_FIRST", "ORDER_NEWEST_FIRST"])
        await self._read_pages("ListHistory", request, request["chain"], 4)

    async def _read_signed_balances(self) -> None:
        account, nonce = self._choose_account(), self.random.randbytes(16).hex()
        request = {"chain": account["chain"], "wallets": [account["wallet"]], "answerNonce": nonce}
        await self._read_everywhere(account["chain"], "GetBalances", request)

    async def _read_wallet_states(self) -> None:
        chain, wallets = self._choose_account()["chain"], [it.address for it in self.workload.restricted_wallets]
        await self._read_everywhere(chain, "GetWalletStates", {"chain": chain, "wallets": wallets})

    async def _read_with_key(self) -> None:
        """Makes a call with a chain's key, a revoked one or none. Its answer is checked only for what it reveals."""
        exit_ = self._choose_exit()
        source, destination, wallet = exit_["source"], exit_["destination"], exit_["sender"]
        transfer = {"source": source, "sender": wallet, "transferId": exit_["transferId"]}
        account, both = {"chain": source, "wallet": wallet}, [source, destination]
        cases: list[tuple[str, Json, list[int]]] = [
            ("GetClaimPolicy", {"chain": source}, []),
            ("FindWallet", {"wallet": wallet}, []),
            ("FindTransfers", {"transferId": exit_["transferId"]}, []),
            ("IsClaimed", build_is_claimed_request(exit_), both),
            ("GetClaimProof", {"source": source, "position": exit_["position"]}, both),
            ("GetIncomingExits", {"source": source, "destination": destination, "fromPosition": 0}, both),
            *((method, transfer, [source]) for method in ("GetReceipt", "GetPayments")),
            ("GetTransferStatus", {**transfer, "protocolVersion": 2}, [source]),
            *((method, account, [source]) for method in ("ListHistory", "ListBalances", "GetStatement")),
            *(
                (method, {"chain": source}, [source])
                for method in ("GetCertificate", "GetBalanceTree", "GetChainRules")
            ),
            *(
                (method, {"chain": source, "wallets": [wallet]}, [source])
                for method in ("GetBalances", "GetWalletStates")
            ),
            ("GetWitness", {"chain": source, "height": 1, "protocolVersion": 2}, [source]),
        ]
        method, request, needed_chains = self.random.choice(cases)
        name = self.random.choice([name for name in ("", *self.client.api_keys) if name != AUDITOR])
        chains = None if name in ("", REVOKED) else [int(name.removeprefix("chain-"))]
        context: Json = {"key_name": name, "api_key": chains, "needs_one_of": needed_chains}
        await self.client.call(self.client.choose_gateway(), method, request, **context)

    async def _read_in_crowd(self) -> None:
        """Sends reads of one chain's newest credits and balances to one gateway at once."""
        gateway, chain = self.client.choose_gateway(), self._choose_account()["chain"]
        exits = [exit_ for exit_ in self.workload.recent_exits if exit_["destination"] == chain][-CROWD_SIZE // 3 :]
        reads = [("IsClaimed", build_is_claimed_request(exit_)) for exit_ in exits]
        while len(reads) < CROWD_SIZE:
            wallet = self._choose_account()["wallet"]
            reads.append(("GetBalances", {"chain": chain, "wallets": [wallet]}))
            reads.append(
                ("ListHistory", {"chain": chain, "wallet": wallet, "order": "ORDER_NEWEST_FIRST", "pageSize": 2})
            )
        await asyncio.gather(*(self.client.call(gateway, method, request) for method, request in reads))
