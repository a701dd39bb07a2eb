"""Ed25519 verification under ZIP-215. Variable-time: it must never handle secret keys."""

import hashlib
from functools import lru_cache

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
_SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)

# Extended coordinates (X, Y, Z, T), with x = X/Z, y = Y/Z and xy = T/Z.
Point = tuple[int, int, int, int]
IDENTITY: Point = (0, 1, 1, 0)


def decode_point(encoding: bytes) -> Point | None:
    """Decompress a point, accepting y >= p and a set sign bit with x = 0, as ZIP-215 does."""
    if len(encoding) != 32:
        return None
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    y %= FIELD_PRIME
    x_squared = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != x_squared:
        x = x * _SQRT_MINUS_ONE % FIELD_PRIME
    if x * x % FIELD_PRIME != x_squared:
        return None
    if x & 1 != sign:
        x = -x % FIELD_PRIME
    return (x, y, 1, x * y % FIELD_PRIME)


def add_points(first: Point, second: Point) -> Point:
    """Apply the complete addition law, with the variable names of RFC 8032, section 5.1.4."""
    x1, y1, z1, t1 = first
    x2, y2, z2, t2 = second
    a = (y1 - x1) * (y2 - x2) % FIELD_PRIME
    b = (y1 + x1) * (y2 + x2) % FIELD_PRIME
    c = 2 * t1 * t2 * _CURVE_D % FIELD_PRIME
    d = 2 * z1 * z2 % FIELD_PRIME
    e, f, g, h = b - a, d - c, d + c, b + a
    return (e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME)


@lru_cache(maxsize=64)
def _compute_doublings(point: Point) -> tuple[Point, ...]:
    doublings = [point]
    for _ in range(GROUP_ORDER.bit_length() - 1):
        doublings.append(add_points(doublings[-1], doublings[-1]))
    return tuple(doublings)


def multiply_point(point: Point, scalar: int) -> Point:
    """Return `[scalar]point` for `0 <= scalar < GROUP_ORDER`."""
    product = IDENTITY
    for bit, doubling in enumerate(_compute_doublings(point)):
        if scalar >> bit & 1:
            product = add_points(product, doubling)
    return product


def has_small_order(point: Point) -> bool:
    for _ in range(3):
        point = add_points(point, point)
    x, y, z, _ = point
    return x == 0 and y == z


def _decode_base_point() -> Point:
    point = decode_point((4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(32, "little"))
    assert point is not None
    return point


BASE_POINT = _decode_base_point()


@lru_cache(maxsize=64)
def decode_public_key(public_key: bytes) -> Point | None:
    """Return the point of `public_key`, or None if it is off the curve or of small order."""
    point = decode_point(public_key)
    return None if point is None or has_small_order(point) else point


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(hashlib.sha512(data).digest(), "little") % GROUP_ORDER


@lru_cache(maxsize=16384)
def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Check `[8][s]B = [8]R + [8][k]A`.

    The cache verifies each signed checkpoint once. It is keyed by all inputs, so a registry
    change cannot make an entry stale.
    """
    key_point = decode_public_key(public_key)
    commitment = decode_point(signature[:32])
    response = int.from_bytes(signature[32:], "little")
    if len(signature) != 64 or key_point is None or commitment is None or response >= GROUP_ORDER:
        return False
    challenge = hash_to_scalar(signature[:32] + public_key + message)
    x, y, z, t = multiply_point(BASE_POINT, response)
    right_side = add_points(commitment, multiply_point(key_point, challenge))
    return has_small_order(add_points((-x, y, z, -t), right_side))
