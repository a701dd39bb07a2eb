"""A member's replica that answers the gateways' chain calls itself. It has only the member's own bundles."""

import asyncio
import multiprocessing
import struct
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path

from nacl.signing import SigningKey

from harness.api import Json
from harness.network import Network
from harness.node_tls import TlsStream

FORMAT_VERSION, CHAIN_SERVICE_ID = 5, 18
PING, PONG, REQUEST, RESPONSE, SERIES_REQUEST = 0, 1, 4, 5, 8
OK = b"\1"
# Variant indexes of ChainRequest and ChainReply.
SUBMIT_CLAIM, GET_EXIT_STATUS, READ_EPOCHS, LIST_EXIT_POSITIONS = 1, 3, 8, 12
GET_CLAIM_POLICY, GET_DELIVERY_REPORT, PROVE_CREDITS, CALL_BATCH = 20, 24, 29, 35
# The last fields of ApiError: retry_after_ms, is_chain_overloaded and return_receipt.
ERROR_SUFFIX = bytes(2 + 1 + 1)
UNAVAILABLE_ERROR = b"\0" + b"\0" + bytes(4) + b"\0" + ERROR_SUFFIX
EMPTY_DELIVERY_REPORT = OK + bytes([GET_DELIVERY_REPORT]) + bytes(2 + 4)
BATCHED_CALL_HEADER = struct.Struct("<QII")
DEFAULT_POLICY = OK + struct.pack("<BQIBI", GET_CLAIM_POLICY, 0, 0, 0, 0)
MEMBER_ADDRESSES = [f"127.0.9.{index}" for index in (1, 2, 3)]

AnswerCall = Callable[[int, bytes], bytes | None]
"""Takes a request's variant index and fields, and returns the encoded response, or None for the default."""


def admit_lying_member(network: Network) -> tuple[int, list[Path]]:
    """Returns the new chain's id and its replicas' node.toml files."""
    chain = network.register_member(MEMBER_ADDRESSES)
    return chain, sorted(network.directory.glob("member/hosts/*/nodes/*/node.toml"))


def load_identity(config_file: Path) -> tuple[Json, SigningKey, bytes]:
    """Returns the replica's configuration, its credential and its encoded SignedNodeRecord."""
    config = tomllib.loads(config_file.read_text())
    key = SigningKey(bytes.fromhex((config_file.parent / config["credential_file"]).read_text().strip()))
    _, chain, _, index = config["node"].split("-")
    records = (config_file.parent / config["node_records_file"]).read_bytes()
    key_offset = records.index(bytes(key.verify_key))
    record_offset = records.rindex(struct.pack("<BBIBQ", 1, 1, int(chain), int(index), 1), 0, key_offset)
    return config, key, records[record_offset : key_offset + 32 + 64]


def build_response(request: bytes, answer_call: AnswerCall) -> bytes:
    """Returns the encoded response to the encoded ChainRequest `request`. A CallBatch gets all its replies at once."""
    variant, fields = request[0], request[1:]
    if variant != CALL_BATCH:
        default = EMPTY_DELIVERY_REPORT if variant == GET_DELIVERY_REPORT else UNAVAILABLE_ERROR
        return answer_call(variant, fields) or default
    response, offset = OK + bytes([CALL_BATCH]) + fields[:4], 4
    for call_index in range(int.from_bytes(fields[:4], "little")):
        _client_id, _timeout_ms, length = BATCHED_CALL_HEADER.unpack_from(fields, offset)
        offset += BATCHED_CALL_HEADER.size + length
        reply = build_response(fields[offset - length : offset], answer_call)
        response += struct.pack("<HI", call_index, len(reply)) + reply
    return response


async def serve_replica(config_file: Path, answer_call: AnswerCall) -> None:
    config, key, record = load_identity(config_file)
    hello = struct.pack("<HH", FORMAT_VERSION, FORMAT_VERSION) + OK + bytes.fromhex(config["network"]) + record

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        stream = TlsStream(reader, writer)
        try:
            await stream.accept(key)
            if (await stream.read_hello())[-1] != CHAIN_SERVICE_ID:
                return
            stream.write_bytes(struct.pack("<H", len(hello)) + hello)
            while True:
                kind, call_id, payload = await stream.read_frame()
                if kind == PING:
                    stream.write_frame(PONG, 0, b"")
                elif kind in (REQUEST, SERIES_REQUEST):
                    request = payload[8:]  # after the client id
                    stream.write_frame(RESPONSE, call_id, build_response(request, answer_call))
                await writer.drain()
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            writer.close()

    host, port = config["listen_address"].split(":")
    await (await asyncio.start_server(serve_connection, host, int(port))).serve_forever()


def start_replicas(config_files: Iterable[Path], answer_call: AnswerCall) -> list[multiprocessing.Process]:
    processes = [
        multiprocessing.Process(target=lambda path=path: asyncio.run(serve_replica(path, answer_call)), daemon=True)
        for path in config_files
    ]
    for process in processes:
        process.start()
    return processes
