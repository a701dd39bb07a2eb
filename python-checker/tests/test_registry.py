"""Validation of registry entries."""

import unittest

from buttonwood_checker.borsh import decode_exact, encode_uint
from buttonwood_checker.errors import VerificationError
from buttonwood_checker.registry_types import RegistryEntry

from . import builders
from .builders import QUOTA, derive_public_key, encode_entry


class RegistryTest(unittest.TestCase):
    def test_applies_each_change(self) -> None:
        registry, key = builders.create_registry(), derive_public_key(7)
        changes = [
            b"\x00" + key + QUOTA + bytes(32) + b"\x00",
            b"\x01" + encode_uint(2, 32) + b"\x00",
            b"\x02" + encode_uint(2, 32) + QUOTA,
            b"\x03" + encode_uint(2, 32) + key,
            b"\x04" + encode_uint(2, 32) + bytes(4) + encode_uint(3, 32) + b"USD\x06",
            b"\x05" + key,
            b"\x06" + bytes(2),
            b"\x07\x01",
            b"\x09" + key,
        ]
        entries = [encode_entry(version, change) for version, change in enumerate(changes, 1)]
        for entry in [*entries, encode_entry(10, b"\x07\x01", signer=7)]:
            registry.apply_entry(decode_exact(entry, RegistryEntry.decode))
        registry.check_chain_listed(2, version=1)
        with self.assertRaises(VerificationError):
            registry.check_chain_listed(2, version=0)

    def test_rejects_invalid_entries(self) -> None:
        registry = builders.create_registry()
        for cause, entry in (
            ("version is 2", encode_entry(2, b"\x07\x01")),
            ("REGISTRY_UPDATE signature", encode_entry(1, b"\x07\x01", signer=7)),
            ("KEY_RETIREMENT signature", builders.encode_rotation(bytes(32), signer=7)),
            ("must have a retirement", encode_entry(1, b"\x08" + derive_public_key(7))),
            ("must not have a retirement", encode_entry(1, b"\x07\x01", b"\x01" + bytes(104))),
            ("symbol", encode_entry(1, b"\x04" + bytes(8) + encode_uint(1, 32) + b"a\x00")),
            ("decimals", encode_entry(1, b"\x04" + bytes(8) + encode_uint(1, 32) + b"A\x27")),
            ("threshold 2", encode_entry(1, b"\x07\x02")),
            ("0 active checkers", encode_entry(1, b"\x06" + bytes(2))),
            ("already registered", encode_entry(1, b"\x05" + derive_public_key(builders.CHECKER))),
            ("small order", encode_entry(1, b"\x09" + bytes(32))),
            ("at least 1", encode_entry(1, b"\x02" + bytes(12))),
            ("does not list chain 2", encode_entry(1, b"\x02" + encode_uint(2, 32) + QUOTA)),
        ):
            with self.subTest(cause), self.assertRaisesRegex(VerificationError, cause):
                registry.apply_entry(decode_exact(entry, RegistryEntry.decode))
        self.assertEqual(registry.version, 0)
