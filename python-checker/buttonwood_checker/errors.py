"""The exception that every failed rule raises."""

from collections.abc import Iterator
from contextlib import contextmanager


class VerificationError(Exception):
    """The input violates a rule of the protocol."""


@contextmanager
def prefix_errors(prefix: str) -> Iterator[None]:
    """Prepend `prefix` to the message of a `VerificationError` raised in the block."""
    try:
        yield
    except VerificationError as error:
        raise VerificationError(f"{prefix}: {error}") from None
