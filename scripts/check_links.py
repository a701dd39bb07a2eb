"""Fails if a Markdown file links to a missing file, or the journal's index lacks an entry."""

import re
import subprocess
import sys
from pathlib import Path

LINK_PATTERN = re.compile(r"\]\(([^)#:\s]+)(?:#[^)]*)?\)")
CODE_PATTERN = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
JOURNAL_INDEX = Path("journal/README.md")


def list_targets(page: Path) -> set[Path]:
    text = CODE_PATTERN.sub("", page.read_text())
    return {(page.parent / link).resolve() for link in LINK_PATTERN.findall(text)}


def list_problems() -> list[str]:
    names = subprocess.check_output(["git", "ls-files", "*.md"], text=True).splitlines()
    pages = [Path(name) for name in names]
    problems = [
        f"{page} links to the missing {target}"
        for page in pages
        for target in sorted(list_targets(page))
        if not target.exists()
    ]
    indexed = list_targets(JOURNAL_INDEX) | {JOURNAL_INDEX.resolve()}
    entries = [page for page in pages if page.is_relative_to(JOURNAL_INDEX.parent)]
    unlisted = [entry for entry in entries if entry.resolve() not in indexed]
    return problems + [f"{JOURNAL_INDEX} does not list {entry}" for entry in unlisted]


if __name__ == "__main__":
    sys.exit("\n".join(list_problems()) or None)
