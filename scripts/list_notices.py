"""Prints the licences and notices of the crates in the `buttonwood` executable."""

import json
import re
import subprocess
import sys
from pathlib import Path

NOTICE_FILE_PATTERN = re.compile(r"(un)?licen[cs]e|copying|copyright|notice", re.IGNORECASE)


def run_cargo(*arguments: str) -> str:
    return subprocess.check_output(["cargo", *arguments, "--locked"], encoding="utf-8")


def read_notices(crate_directory: Path) -> list[str]:
    """Includes subdirectories, which hold the notices of bundled C code."""
    return [
        path.read_text(encoding="utf-8", errors="replace").strip()
        for path in sorted(crate_directory.rglob("*"))
        if path.is_file() and path.suffix != ".rs" and NOTICE_FILE_PATTERN.match(path.name)
    ]


def print_notices() -> None:
    tree = run_cargo("tree", "--package=buttonwood", "--edges=normal", "--prefix=none")
    linked_crates = {tuple(line.split()[:2]) for line in tree.splitlines()}
    crates_by_notice: dict[str, list[str]] = {}
    print("The buttonwood executable contains the Rust standard library (MIT OR Apache-2.0) and:\n")
    for package in json.loads(run_cargo("metadata", "--format-version=1"))["packages"]:
        name, version = package["name"], f"v{package['version']}"
        if package["source"] is None or (name, version) not in linked_crates:
            continue
        print(f"{name} {version} ({package['license']})", *package["authors"], sep=", ")
        for notice in read_notices(Path(package["manifest_path"]).parent):
            crates_by_notice.setdefault(notice, []).append(f"{name} {version}")
    if not crates_by_notice:
        sys.exit("found no licence file in any dependency")
    for notice, crates in crates_by_notice.items():
        print(f"\n{'=' * 80}\n{', '.join(crates)}\n\n{notice}")


if __name__ == "__main__":
    print_notices()
