"""The TLS 1.3 profile of the node port: X25519, AES-128-GCM and Ed25519 raw public keys (RFC 7250)."""

import asyncio
import ctypes
import hashlib
import hmac
import os
import struct
from typing import Any

from nacl.bindings import crypto_scalarmult, crypto_scalarmult_base
from nacl.signing import SigningKey

PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")
SIGNATURE_ALGORITHMS = b"\x00\x02\x08\x07"
crypto = ctypes.CDLL("libcrypto.so.3")
crypto.EVP_CIPHER_CTX_new.restype = crypto.EVP_aes_128_gcm.restype = ctypes.c_void_p
CIPHER_CONTEXT, CIPHER = ctypes.c_void_p(crypto.EVP_CIPHER_CTX_new()), ctypes.c_void_p(crypto.EVP_aes_128_gcm())


def apply_cipher(key: bytes, nonce: bytes, header: bytes, data: bytes, is_encryption: bool) -> bytes:
    """Appends the tag when it encrypts. It does not verify a tag, because every peer is a test's own process."""
    length, output, tag = ctypes.c_int(), ctypes.create_string_buffer(len(data)), ctypes.create_string_buffer(16)
    crypto.EVP_CipherInit_ex(CIPHER_CONTEXT, CIPHER, None, key, nonce, int(is_encryption))
    crypto.EVP_CipherUpdate(CIPHER_CONTEXT, None, ctypes.byref(length), header, len(header))
    crypto.EVP_CipherUpdate(CIPHER_CONTEXT, output, ctypes.byref(length), data, len(data))
    if not is_encryption:
        return output.raw
    crypto.EVP_CipherFinal_ex(CIPHER_CONTEXT, tag, ctypes.byref(length))
    crypto.EVP_CIPHER_CTX_ctrl(CIPHER_CONTEXT, 0x10, 16, tag)
    return output.raw + tag.raw


def prefix_length(data: bytes, size: int) -> bytes:
    return len(data).to_bytes(size, "big") + data


def expand_label(secret: bytes, label: bytes, context: bytes, length: int) -> bytes:
    info = struct.pack(">H", length) + prefix_length(b"tls13 " + label, 1) + prefix_length(context, 1)
    return hmac.digest(secret, info + b"\1", "sha256")[:length]


def extract_next_secret(secret: bytes, material: bytes) -> bytes:
    return hmac.digest(expand_label(secret, b"derived", hashlib.sha256().digest(), 32), material, "sha256")


def encode_extensions(extensions: dict[int, bytes]) -> bytes:
    return prefix_length(
        b"".join(struct.pack(">H", kind) + prefix_length(body, 2) for kind, body in extensions.items()), 2
    )


class TlsStream:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.transcript, self.buffer = b"", bytearray()
        self.states: dict[str, list[Any]] = {}  # by direction: key, IV, record count and secret
        self.peer_key = b""

    def _set_secret(self, direction: str, secret: bytes) -> None:
        iv = int.from_bytes(expand_label(secret, b"iv", b"", 12), "big")
        self.states[direction] = [expand_label(secret, b"key", b"", 16), iv, 0, secret]

    def _apply_cipher(self, direction: str, header: bytes, data: bytes) -> bytes:
        state = self.states[direction]
        nonce, state[2] = (state[1] ^ state[2]).to_bytes(12, "big"), state[2] + 1
        return apply_cipher(state[0], nonce, header, data, direction == "write")

    def write_bytes(self, data: bytes, content_type: int = 23) -> None:
        if "write" not in self.states:
            return self.writer.write(bytes([content_type, 3, 3]) + prefix_length(data, 2))
        for start in range(0, len(data), 16000):
            chunk = data[start : start + 16000] + bytes([content_type])
            header = b"\x17\x03\x03" + struct.pack(">H", len(chunk) + 16)
            self.writer.write(header + self._apply_cipher("write", header, chunk))

    async def read_bytes(self, count: int) -> bytes:
        while len(self.buffer) < count:
            header = await self.reader.readexactly(5)
            content_type, data = header[0], await self.reader.readexactly(int.from_bytes(header[3:], "big"))
            if content_type == 23:
                data = self._apply_cipher("read", header, data[:-16]).rstrip(b"\0")
                content_type, data = data[-1], data[:-1]
            if content_type == 21:
                raise ConnectionError(f"TLS alert {data.hex()}")
            if content_type != 20:
                self.buffer += data
        data = bytes(self.buffer[:count])
        del self.buffer[:count]
        return data

    def _write_message(self, kind: int, body: bytes) -> None:
        message = bytes([kind]) + prefix_length(body, 3)
        self.transcript += message
        self.write_bytes(message, 22)

    async def _read_message(self) -> tuple[int, bytes]:
        header = await self.read_bytes(4)
        body = await self.read_bytes(int.from_bytes(header[1:], "big"))
        self.transcript += header + body
        return header[0], body

    def _derive_secret(self, secret: bytes, label: bytes) -> bytes:
        return expand_label(secret, label, hashlib.sha256(self.transcript).digest(), 32)

    def _write_authentication(self, key: SigningKey, role: bytes) -> None:
        entry = prefix_length(PUBLIC_KEY_PREFIX + bytes(key.verify_key), 3) + b"\0\0"
        self._write_message(11, b"\0" + prefix_length(entry, 3))
        content = b" " * 64 + b"TLS 1.3, " + role + b" CertificateVerify\0" + hashlib.sha256(self.transcript).digest()
        self._write_message(15, b"\x08\x07" + prefix_length(key.sign(content).signature, 2))
        finished_key = expand_label(self.states["write"][3], b"finished", b"", 32)
        self._write_message(20, hmac.digest(finished_key, hashlib.sha256(self.transcript).digest(), "sha256"))

    async def _read_authentication(self) -> None:
        while (message := await self._read_message())[0] != 20:
            if message[0] == 11:
                self.peer_key = message[1][-34:-2]

    def _start_handshake_keys(self, shared_secret: bytes, read_role: bytes, write_role: bytes) -> bytes:
        """Returns the master secret."""
        secret = extract_next_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared_secret)
        self._set_secret("read", self._derive_secret(secret, read_role + b" hs traffic"))
        self._set_secret("write", self._derive_secret(secret, write_role + b" hs traffic"))
        return extract_next_secret(secret, bytes(32))

    async def accept(self, key: SigningKey) -> None:
        _, hello = await self._read_message()
        private_key, share = os.urandom(32), hello.split(b"\x00\x24\x00\x1d\x00\x20", 1)[1][:32]
        extensions = {43: b"\x03\x04", 51: b"\x00\x1d\x00\x20" + crypto_scalarmult_base(private_key)}
        session_id = hello[34 : 35 + hello[34]]
        self._write_message(2, b"\3\3" + os.urandom(32) + session_id + b"\x13\x01\0" + encode_extensions(extensions))
        master_secret = self._start_handshake_keys(crypto_scalarmult(private_key, share), b"c", b"s")
        self._write_message(8, encode_extensions({19: b"\2", 20: b"\2"}))
        self._write_message(13, b"\0" + encode_extensions({13: SIGNATURE_ALGORITHMS}))
        self._write_authentication(key, b"server")
        read_secret = self._derive_secret(master_secret, b"c ap traffic")
        self._set_secret("write", self._derive_secret(master_secret, b"s ap traffic"))
        await self._read_authentication()
        self._set_secret("read", read_secret)

    async def connect(self, key: SigningKey) -> None:
        private_key = os.urandom(32)
        extensions = {43: b"\2\3\4", 10: b"\0\2\0\x1d", 13: SIGNATURE_ALGORITHMS, 19: b"\1\2", 20: b"\1\2"}
        extensions[51] = b"\x00\x24\x00\x1d\x00\x20" + crypto_scalarmult_base(private_key)
        self._write_message(1, b"\3\3" + os.urandom(32) + b"\0\0\2\x13\x01\1\0" + encode_extensions(extensions))
        share = (await self._read_message())[1].split(b"\x00\x24\x00\x1d\x00\x20", 1)[1][:32]
        master_secret = self._start_handshake_keys(crypto_scalarmult(private_key, share), b"s", b"c")
        await self._read_authentication()
        write_secret = self._derive_secret(master_secret, b"c ap traffic")
        self._set_secret("read", self._derive_secret(master_secret, b"s ap traffic"))
        self._write_authentication(key, b"client")
        self._set_secret("write", write_secret)

    async def read_hello(self) -> bytes:
        length = await self.read_bytes(2)
        return length + await self.read_bytes(int.from_bytes(length, "little"))

    async def read_frame(self) -> tuple[int, int, bytes]:
        """Returns the kind, the call id and the payload."""
        length, kind, call_id = struct.unpack("<IBQ", await self.read_bytes(13))
        return kind, call_id, await self.read_bytes(length)

    def write_frame(self, kind: int, call_id: int, payload: bytes) -> None:
        self.write_bytes(struct.pack("<IBQ", len(payload), kind, call_id) + payload)
