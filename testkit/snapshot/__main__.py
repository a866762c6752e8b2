"""Writes or checks the snapshot of this tree's formats, and compares it with the last release's."""

import argparse
import difflib
import re
import subprocess
import sys
from pathlib import Path

from .records import find_records
from .rules import Snapshot, breaks, from_text, to_text

ROOT = Path(__file__).resolve().parents[2]


def number_of(file: Path) -> list[int]:
    return [int(part) for part in file.stem.split(".")]


def update(root: Path, present: Snapshot, may_write: bool) -> list[str]:
    """Yields the problems. The changelog's first heading says which release the tree is."""
    version, note = re.findall(r"^## (\S+)(.*)", (root / "CHANGELOG.md").read_text(), re.M)[0]
    file = root / "tests/formats" / f"{version}.txt"
    earlier = [other for other in file.parent.glob("*.txt") if number_of(other) < number_of(file)]
    if earlier:
        last = max(earlier, key=number_of)
        if broken := list(breaks(from_text(last.read_text()), present)):
            return [f"{last.stem} could not serve beside this build (docs/internals/formats.md):",
                    *broken]

    stored = file.read_text() if file.exists() else ""
    changes = [line for line in difflib.unified_diff(stored.splitlines(),
                                                     to_text(present).splitlines(), n=0)
               if not line.startswith(("---", "+++", "@@"))]
    if changes and "unreleased" not in note:
        return [f"{version} is released; begin the next in CHANGELOG.md. The changes:", *changes]
    if changes and not may_write:
        return ["The formats differ from their snapshot; run `make snapshot`:", *changes]
    if changes:
        file.write_text(to_text(present))
    return []


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path, help="the program format_samples")
    parser.add_argument("--check", action="store_true", help="write nothing")
    arguments = parser.parse_args()
    samples = from_text(subprocess.check_output([arguments.samples], text=True))
    problems = update(ROOT, find_records(ROOT / "src") | samples, not arguments.check)
    sys.exit("\n  ".join(problems) or 0)
