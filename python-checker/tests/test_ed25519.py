"""RFC 8032 vectors and the cases in which ZIP-215 differs from other verifiers."""

import unittest

from buttonwood_checker import ed25519
from buttonwood_checker.borsh import encode_uint
from buttonwood_checker.ed25519 import FIELD_PRIME, GROUP_ORDER, is_valid_signature

from .builders import complete_signature, derive_public_key, encode_point

# Section 7.1, tests 1 to 3: public key, message, signature.
RFC_8032_VECTORS = [
    (
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
        "",
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    ),
    (
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
        "72",
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
        "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    ),
    (
        "fc51cd8e6218a1a38da47ed00230f0580816ed13ba3303ac5deb911548908025",
        "af82",
        "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
        "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
    ),
]
ORDER_EIGHT_Y = int.from_bytes(
    bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"), "little"
)
# The 8 canonical and 6 non-canonical encodings of the points of small order.
SMALL_ORDER_ENCODINGS = [
    encode_uint(y | sign << 255, 256)
    for y in (
        0,
        1,
        FIELD_PRIME - 1,
        FIELD_PRIME,
        FIELD_PRIME + 1,
        ORDER_EIGHT_Y,
        FIELD_PRIME - ORDER_EIGHT_Y,
    )
    for sign in (0, 1)
]


class SignatureTest(unittest.TestCase):
    def test_rfc_8032_vectors(self) -> None:
        for vector in RFC_8032_VECTORS:
            key, message, signature = map(bytes.fromhex, vector)
            self.assertTrue(is_valid_signature(key, message, signature))
            self.assertFalse(is_valid_signature(key, message + b"\x00", signature))

    def test_rejects_unreduced_scalar(self) -> None:
        key, message, signature = map(bytes.fromhex, RFC_8032_VECTORS[0])
        unreduced = encode_uint(int.from_bytes(signature[32:], "little") + GROUP_ORDER, 256)
        self.assertFalse(is_valid_signature(key, message, signature[:32] + unreduced))

    def test_rejects_small_order_keys(self) -> None:
        for key in SMALL_ORDER_ENCODINGS:
            self.assertIsNotNone(ed25519.decode_point(key))
            self.assertFalse(is_valid_signature(key, b"", encode_uint(1, 256) + bytes(32)))

    def test_accepts_every_small_order_commitment(self) -> None:
        key = derive_public_key(7)
        for commitment in SMALL_ORDER_ENCODINGS:
            signature = complete_signature(7, key, 0, commitment, b"message")
            self.assertTrue(is_valid_signature(key, b"message", signature))

    def test_accepts_mixed_order_keys(self) -> None:
        for encoding in SMALL_ORDER_ENCODINGS:
            torsion = ed25519.decode_point(encoding)
            assert torsion is not None
            key = encode_point(ed25519.add_points(ed25519.BASE_POINT, torsion))
            signature = complete_signature(1, key, 9, derive_public_key(9), b"message")
            self.assertTrue(is_valid_signature(key, b"message", signature))

    def test_accepts_non_canonical_key_encoding(self) -> None:
        self.assertIsNotNone(ed25519.decode_public_key(encode_uint(FIELD_PRIME + 3, 256)))

    def test_rejects_points_off_the_curve(self) -> None:
        key, off_curve = derive_public_key(7), encode_uint(2, 256)
        self.assertIsNone(ed25519.decode_public_key(off_curve))
        self.assertFalse(
            is_valid_signature(key, b"", complete_signature(7, key, 0, off_curve, b""))
        )
