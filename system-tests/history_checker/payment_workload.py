"""The writing scenarios of protocol version 2: returns, wallet states, records, limits and signed answers."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from typing import Any

from harness.protocol import (
    AUTOMATIC,
    LOCAL,
    MANUAL,
    KeyType,
    Operation,
    Output,
    Record,
    RequireOpenWallets,
    SetRecord,
    Setting,
    SetWallet,
    Signer,
    WalletState,
    format_address,
)
from history_checker.check_answers import parse_record
from history_checker.client import encode_base64
from history_checker.cluster import RECOVERY_TIMEOUT_SECONDS
from history_checker.extended_workload import ExtendedWorkload
from history_checker.history import Json
from history_checker.wallet_keys import encode_signatures, negate_s
from history_checker.workload import LIMITED_TOKEN, TOKENS, build_status_request

MIN_LIFETIME_SECONDS = 120


class PaymentWorkload(ExtendedWorkload):
    def _get_weights(self) -> dict[Any, float]:
        return super()._get_weights() | {
            self._change_wallet_state: 8,
            self._require_open_wallets: 0.3,
            self._send_unlisted_token: 2,
            self._race_records: 5,
            self._drain_limit: 4,
            self._confirm_operation: 12,
            self._refuse_later_signings: 8,
            self._forge_signature: 8,
        }

    def _sign_setting(self, wallet: Signer, chain: int, setting: Setting) -> Operation:
        return self._sign_outputs(wallet, chain, [], setting=setting)

    async def block_first_wallet(self) -> None:
        setting = SetWallet(self.restricted_wallets[0].address, WalletState.BLOCKED)
        await self.submit_batch([self._sign_setting(self.authority, chain, setting) for chain in self.funded_chains])

    async def _change_wallet_state(self) -> None:
        setting = SetWallet(self.random.choice(self.restricted_wallets[1:]).address, self.random.choice([*WalletState]))
        signer = self.wallets[0] if self.random.random() < 0.1 else self.authority
        await self._submit_until_final(self._sign_setting(signer, self.choose_skewed(self.funded_chains), setting))

    async def _require_open_wallets(self) -> None:
        chain = self.random.choice(self.funded_chains)
        for is_required in (True, False):
            await self._submit_until_final(self._sign_setting(self.authority, chain, RequireOpenWallets(is_required)))
            await asyncio.sleep(0.3)

    async def _send_unlisted_token(self) -> None:
        """No destination accepts the token, and its own chain's policy does not either."""
        wallet, chain = self._choose_sender()
        token = f"{chain}:{next(self._token_indexes)}"
        await self._submit_until_final(self._sign_issue(token, 100, 100, recipient=wallet.address))
        outputs = [self._build_output(chain, mode) for mode in (AUTOMATIC, MANUAL)]
        outputs = [output._replace(token=token, amount=50, is_returnable=True) for output in outputs]
        operation = self._sign_outputs(wallet, chain, outputs)
        if exits := await self._submit_until_final(operation):
            await self._claim_exit(exits[1])
            request = {**build_status_request(operation), "protocolVersion": 1}
            await self.client.call(self.client.choose_gateway(), "GetTransferStatus", request, is_old_client=True)

    async def _race_records(self) -> None:
        """Two runs compete for one record, as payouts do, and each sends payments that it guards."""
        wallet, chain = self.random.choice(self.wallets[:5]), self.choose_skewed(self.funded_chains)
        key = bytes(16)

        async def run_payout() -> None:
            request = {"chain": chain, "wallet": wallet.address, "keys": [key.hex()]}
            if (response := (await self.client.call_until_final("GetRecords", request, chain)).response) is None:
                return
            record = Record(self.random.randbytes(16), self.random.randbytes(self.random.choice([0, 9, 128])))
            setting = SetRecord(TOKENS[0], key, parse_record(response), record)
            await self._submit_until_final(self._sign_setting(wallet, chain, setting))
            for mode in (AUTOMATIC, LOCAL):
                outputs = [self._build_output(chain, mode)]
                await self._submit_everywhere(self._sign_outputs(wallet, chain, outputs, guard=key + record.run_id))
                await asyncio.sleep(self.random.uniform(0, 2))

        await asyncio.gather(run_payout(), run_payout())

    def _list_forgeries(self, wallet: Signer, operation: Operation) -> list[Operation]:
        network_id, output = bytes.fromhex(self.client.history.network_id), operation.outputs[0]
        changes: list[Json] = [
            {"amount": output.amount + 1},
            {"reference": "forged"},
            {"recipient": self._create_wallet().address},
        ]
        changes += [{"is_returnable": True}] if output.claim_mode else []
        forgeries = [replace(operation, outputs=(output._replace(**change),)) for change in changes]
        forgeries += [replace(operation, guard=bytes(32)), replace(operation, transfer_id=self.generate_transfer_id())]
        signatures = [wallet.compute_signature(bytes(32), operation)]
        if wallet.key_type == KeyType.P256:
            signatures.append(negate_s(operation.signature))
        if wallet is self.threshold_wallet:
            first, second = self.threshold_wallet.collect_signatures(network_id, operation)
            holder = self.threshold_wallet.holders[second[0]]
            own_operation = replace(operation, key_type=holder.key_type, public_key=holder.public_key)
            own_signature = second[0], holder.compute_signature(network_id, own_operation)
            lists = [
                [],
                [first],
                [first, first],
                [second, first],
                [first, (second[0], first[1])],
                [first, own_signature],
            ]
            signatures += map(encode_signatures, lists)
        return forgeries + [replace(operation, signature=signature) for signature in signatures]

    async def _forge_signature(self) -> None:
        """Sends forgeries of a transfer before, with and after two valid signings of it."""
        wallet, chain = self.random.choice(self.wallets[1:5]), self.choose_skewed(self.funded_chains)
        operation = self._sign_outputs(
            wallet, chain, [self._build_output(chain, self.random.choice([AUTOMATIC, LOCAL]))]
        )
        forgeries = list(map(self._mark_forged, self.random.sample(self._list_forgeries(wallet, operation), 4)))
        await self.submit_batch(forgeries[:2])
        operations = [*forgeries, operation, self._sign_again(wallet, operation, 0)]
        await self.submit_batch(self.random.sample(operations, len(operations)))
        await self.submit_batch(forgeries[2:])

    async def _drain_limit(self) -> None:
        """Withdraws more than a limit refills. The short validity ends the retries."""
        wallet, chain = self._choose_sender()
        operations = []
        for _ in range(4):
            outputs = [self._build_uncertain_output(chain, AUTOMATIC) for _ in range(self.random.randint(1, 2))]
            amount = self.random.choice([1, 100, 250, 500, 501, 3000])
            outputs = [output._replace(token=LIMITED_TOKEN, amount=amount) for output in outputs]
            operations.append(self._sign_outputs(wallet, chain, outputs, validity_seconds=4))
        await asyncio.gather(*map(self._submit_until_final, operations))

    async def _confirm_operation(self) -> None:
        """Confirms a refused or an executed operation, or first sends an overdraft, with its funding, in that call."""
        wallet, chain = self._choose_sender()
        pool = self.random.choice([self.refused_operations, self.refused_operations[-5:], self.executed_operations, []])
        others = []
        if pool:
            operation = self.random.choice(pool)
        else:
            output, sender = self._build_output(chain, AUTOMATIC), self._create_wallet()
            operation = self._sign_outputs(sender, chain, [output])
            funds = Output(chain, sender.address, output.token, output.amount, LOCAL)
            others.append(self._submit_until_final(self._sign_outputs(wallet, chain, [funds])))
        encoded = encode_base64(operation.encode())
        request = {"chain": operation.chain, "encoded": encoded, "answerNonce": self.random.randbytes(16).hex()}
        target = self.client.choose_target(operation.chain)
        await asyncio.gather(self.client.call(target, "ConfirmOperation", request, operations=[encoded]), *others)
        await self._submit_until_final(operation)

    async def _refuse_later_signings(self) -> None:
        """Confirms an overdraft or an expired signing with refuse_until_ms, while another client signs its id later."""
        (funder, chain), wallet = self._choose_sender(), self._create_wallet()
        output, validity_seconds = self._build_output(chain, AUTOMATIC), self.random.choice([-8, 0.2, 3, 300])
        operation = self._sign_outputs(wallet, chain, [output], validity_seconds=validity_seconds)
        funds = self._sign_outputs(funder, chain, [Output(chain, wallet.address, output.token, output.amount, LOCAL)])
        encoded = encode_base64(operation.encode())
        request = {"chain": chain, "encoded": encoded, "answerNonce": self.random.randbytes(16).hex()}
        request["refuseUntilMs"] = operation.valid_until_ms + 100_000

        async def send_later_signing() -> None:
            await asyncio.sleep(self.random.choice([0, 0.02, 1, 8]) * self.random.random())
            await self.submit_batch([funds, self._sign_again(wallet, operation, self.random.choice([60_000, 100_000]))])

        confirmation = self.client.call_until_final("ConfirmOperation", request, chain, operations=[encoded])
        await asyncio.gather(confirmation, send_later_signing())
        if self.random.random() < 0.3:
            await self._submit_until_final(self._sign_again(wallet, operation, 100_001))

    def sign_burst(self, source: int, destination: int) -> list[Operation]:
        """Signs 6,000 outputs, of which 5,700 are to `destination`."""
        wallet, operations = self.choose_skewed(self.wallets), []
        for _ in range(6):
            outputs = [self._build_uncertain_output(source, AUTOMATIC) for _ in range(1000)]
            outputs[50:] = [output._replace(destination=destination) for output in outputs[50:]]
            outputs[-100:] = [
                output._replace(recipient=format_address(self.random.randbytes(20))) for output in outputs[-100:]
            ]
            operations.append(self._sign_outputs(wallet, source, outputs))
            self.recent_operations.pop()
        return operations

    async def exchange_transfers(self, chain: int) -> None:
        """Sends to and from a chain that may close for good, so no call to it is repeated. Some exits get no claim."""
        wallet, other_chain = self._choose_sender()
        outputs = [self._build_uncertain_output(other_chain, mode) for mode in (AUTOMATIC, MANUAL, MANUAL)]
        outputs = [output._replace(destination=chain) for output in outputs]
        reverse_output = self._build_output(chain, AUTOMATIC)._replace(destination=other_chain)
        reverse_operation = self._sign_outputs(wallet, chain, [reverse_output])
        self.recent_operations.pop()
        exits, _ = await asyncio.gather(
            self._submit_until_final(self._sign_outputs(wallet, other_chain, outputs)),
            self._submit_once(reverse_operation, self.client.choose_gateway()),
        )
        await asyncio.sleep(self.random.uniform(0, 2))
        if exits and (proof := await self._fetch_proof(exits[-1], 1)):
            await self.client.call(
                self.client.choose_gateway(), "Claim", {"proof": proof["proof"]}, exits=proof["exits"]
            )

    async def race_deadlines(self) -> None:
        """Claims manual exits from 3 s before their deadline until 8 s after it, when an epoch's time has passed it."""

        async def claim_later(delay: float) -> None:
            wallet, chain = self._choose_sender()
            output = self._build_output(chain, MANUAL)._replace(
                is_returnable=True, lifetime_seconds=MIN_LIFETIME_SECONDS
            )
            for exit_ in await self._submit_until_final(self._sign_outputs(wallet, chain, [output])):
                await asyncio.sleep(MIN_LIFETIME_SECONDS + delay)
                await self._claim_exit(exit_)

        await asyncio.gather(*(claim_later(index / 4) for index in range(-12, 32)))

    async def block_returning_chain(self) -> None:
        """Blocks a chain until that chain's return of an exit is credited. Its other exits must wait meanwhile."""
        chain, other_chain = self.random.sample(self.funded_chains, 2)
        self._changed_policies.add(chain)
        version = await self._read_policy_version(chain) + 1
        await self._set_policy(chain, version, [other_chain], {})
        reverse_outputs = [self._build_uncertain_output(other_chain, AUTOMATIC) for _ in range(20)]
        reverse_outputs = [output._replace(destination=chain) for output in reverse_outputs]
        wallet, recipient = self._create_wallet(), self.restricted_wallets[0].address
        await asyncio.gather(
            self._submit_until_final(self._sign_outputs(self.wallets[0], other_chain, reverse_outputs)),
            self._submit_until_final(
                self._sign_outputs(self.wallets[0], chain, [Output(chain, wallet.address, TOKENS[0], 7, LOCAL)])
            ),
        )
        output = Output(other_chain, recipient, TOKENS[0], 7, is_returnable=True)
        if exits := await self._submit_until_final(self._sign_outputs(wallet, chain, [output])):
            is_repaid = await self._wait_for_balance(chain, wallet.address)
            self.client.history.record_outcome("return_delivery", is_repaid, f"the return of {exits[0]}")
        await self._set_policy(chain, version + 1, [], {})

    async def _wait_for_balance(self, chain: int, wallet: str) -> bool:
        request: Json = {"chain": chain, "wallets": [wallet]}
        with suppress(TimeoutError):
            async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
                while True:
                    response = (await self.client.call_until_final("GetBalances", request)).response
                    if response and response["wallets"][0].get("balances"):
                        return True
                    await asyncio.sleep(0.3)
        return False
