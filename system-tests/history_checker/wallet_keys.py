"""P-256, Ethereum and threshold wallets, written from docs/protocol.md."""

import random
import struct

from coincurve import PrivateKey
from Crypto.Hash import SHA256, keccak
from Crypto.PublicKey import ECC
from Crypto.Signature import DSS

from harness.protocol import MANUAL, KeyType, Operation, SetRecord, Signer

P256_ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
OUTPUT_TYPE = (
    "Output(uint32 destination,string recipient,string token,uint128 amount,string reference,"
    "bool manual,bool returnable,uint32 lifetimeSeconds,bool sweep)"
)
RECORD_CHANGE_TYPE = "RecordChange(bytes16 key,bytes expected,bytes16 runId,bytes value)"
TypedValue = int | str | bytes


def hash_keccak(data: bytes) -> bytes:
    return keccak.new(digest_bits=256, data=data).digest()


def hash_struct(type_text: str, *values: TypedValue) -> bytes:
    """Returns the hashStruct of EIP-712. A `bytes` value is a fixed-size one, or the hash of a dynamic one."""
    words = [hash_keccak(value.encode()) if isinstance(value, str) else value for value in (type_text, *values)]
    return hash_keccak(b"".join(it.to_bytes(32, "big") if isinstance(it, int) else it.ljust(32, b"\0") for it in words))


def hash_typed_data(network_id: bytes, operation: Operation) -> bytes:
    values: list[TypedValue]
    if isinstance(change := operation.setting, SetRecord):
        name, fields, item_type = "SetRecords", "string heldToken,RecordChange[] changes", RECORD_CHANGE_TYPE
        expected, (run_id, value) = b"".join(change.expected or ()), change.record
        item = hash_struct(item_type, change.key, hash_keccak(expected), run_id, hash_keccak(value))
        values = [change.held_token, hash_keccak(item)]
    elif operation.is_local:
        name, fields, item_type = "Transfer", "string recipient,string token,uint128 amount,string reference", ""
        output = operation.outputs[0]
        values = [output.recipient, output.token, output.amount, output.reference]
    else:
        name, fields, item_type = "Withdraw", "Output[] outputs", OUTPUT_TYPE
        items = (
            hash_struct(
                item_type, *it[:4], it.reference, it.claim_mode == MANUAL, it.is_returnable, it.lifetime_seconds, 0
            )
            for it in operation.outputs
        )
        values = [hash_keccak(b"".join(items))]
    type_text = f"{name}(string sender,uint32 chain,{fields},bytes16 transferId,uint64 validUntilMs,bytes guard)"
    values += [bytes.fromhex(operation.transfer_id), operation.valid_until_ms, hash_keccak(operation.guard)]
    domain = hash_struct("EIP712Domain(string name,string version,bytes32 salt)", "Buttonwood", "2", network_id)
    return hash_keccak(
        b"\x19\x01" + domain + hash_struct(type_text + item_type, operation.sender, operation.chain, *values)
    )


def negate_s(signature: bytes) -> bytes:
    """Returns the other P-256 signature with the same r."""
    return signature[:32] + (P256_ORDER - int.from_bytes(signature[32:], "big")).to_bytes(32, "big")


def encode_signatures(signatures: list[tuple[int, bytes]]) -> bytes:
    return struct.pack("<I", len(signatures)) + b"".join(bytes([index]) + signature for index, signature in signatures)


class P256Wallet(Signer):
    def __init__(self, generator: random.Random) -> None:
        key = ECC.construct(curve="P-256", d=generator.randrange(1, P256_ORDER))
        self._signer = DSS.new(key, "deterministic-rfc6979")
        super().__init__(KeyType.P256, key.public_key().export_key(format="SEC1", compress=True))

    def compute_signature(self, network_id: bytes, operation: Operation) -> bytes:
        signature = self._signer.sign(SHA256.new(operation.build_authorization(network_id)))
        return min(signature, negate_s(signature))


class EthereumWallet(Signer):
    def __init__(self, generator: random.Random) -> None:
        self._key = PrivateKey(generator.randbytes(32))
        super().__init__(KeyType.ETHEREUM, hash_keccak(self._key.public_key.format(compressed=False)[1:])[12:])

    def compute_signature(self, network_id: bytes, operation: Operation) -> bytes:
        signature = self._key.sign_recoverable(hash_typed_data(network_id, operation), hasher=None)
        return signature[:32] + bytes([signature[32] | signature[64] << 7]) + signature[33:64]


class ThresholdWallet(Signer):
    """Two random holders make each signing."""

    def __init__(self, holders: list[Signer], generator: random.Random) -> None:
        self.holders = holders
        self._random = generator
        keys = b"".join(bytes([holder.key_type]) + holder.public_key for holder in holders)
        super().__init__(KeyType.THRESHOLD, b"\2" + generator.randbytes(16) + struct.pack("<I", len(holders)) + keys)

    def collect_signatures(self, network_id: bytes, operation: Operation) -> list[tuple[int, bytes]]:
        indexes = sorted(self._random.sample(range(len(self.holders)), 2))
        return [(index, self.holders[index].compute_signature(network_id, operation)) for index in indexes]

    def compute_signature(self, network_id: bytes, operation: Operation) -> bytes:
        return encode_signatures(self.collect_signatures(network_id, operation))
