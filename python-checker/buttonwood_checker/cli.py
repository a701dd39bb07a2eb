"""The command line."""

import argparse
import re
import sys
from collections.abc import Sequence
from pathlib import Path

from .cases import run_cases
from .errors import VerificationError
from .export import verify_export


def _parse_network_id(text: str) -> bytes:
    if not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError(f"expected 64 hexadecimal digits, found {text!r}")
    return bytes.fromhex(text)


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m buttonwood_checker", description="Verify Buttonwood data offline."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    export = commands.add_parser("verify-export", help="verify one chain's export from epoch 1")
    export.add_argument("path", metavar="FILE", type=Path)
    export.add_argument(
        "--network", metavar="HEX", type=_parse_network_id, help="the expected network id"
    )
    cases = commands.add_parser("verify-witnesses", help="print a verdict for each test case")
    cases.add_argument("path", metavar="CASES", type=Path)
    return parser


def main(argv: Sequence[str] | None = None) -> int:
    arguments = _build_parser().parse_args(argv)
    try:
        with arguments.path.open("rb") as stream:
            if arguments.command == "verify-witnesses":
                return 0 if run_cases(stream, sys.stdout, sys.stderr) else 1
            summary = verify_export(stream, arguments.network)
    except (OSError, VerificationError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(f"network id: {summary.network_id.hex()}")
    print(f"chain: {summary.last_header.chain}")
    print(f"epoch count: {summary.last_header.height}")
    print(f"last header hash: {summary.last_header.compute_hash().hex()}")
    return 0
