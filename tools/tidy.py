#!/usr/bin/python3
"""Runs clang-tidy on the project's files, except those that have passed with the same input.

A pass is remembered in the user's cache folder, so checkouts share it. Its key is the text of the
file and of all that it includes, the compiler's flags, and clang-tidy's settings and version.
"""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TIDY = "clang-tidy-19"
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "harbor-tidy")


@dataclass
class Unit:
    """An entry of compile_commands.json."""

    file: Path
    directory: Path
    command: str


def key_of(unit: Unit, build: Path, version: bytes) -> str:
    words = shlex.split(unit.command)
    output = words.index("-o")
    flags = words[:output] + words[output + 2:]
    # Unlike plain -E, this keeps the comments, macros and layout, which some checks read.
    text = subprocess.check_output([*flags, "-E", "-frewrite-includes", "-D__clang_analyzer__"],
                                   cwd=unit.directory)
    settings = subprocess.check_output([TIDY, "-p", build, "--dump-config", unit.file])
    whole = b"\0".join([version, settings, shlex.join(flags).encode(), text])
    return hashlib.sha256(whole.replace(bytes(ROOT) + b"/", b"./")
                          .replace(b"-I" + bytes(ROOT), b"-I.")).hexdigest()


def check(unit: Unit, build: Path, version: bytes) -> str:
    """Gives "cached", "passed" or "failed"."""
    try:
        key = key_of(unit, build, version)
        if (PASSES / key).exists():
            return "cached"
        subprocess.run([TIDY, "--quiet", "-p", build, unit.file], check=True,
                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        # It may have been edited meanwhile.
        if key_of(unit, build, version) == key:
            (PASSES / key).touch()
        return "passed"
    except subprocess.CalledProcessError as error:
        print(f"{unit.file} failed:\n{error.output if error.cmd[0] == TIDY else ''}", flush=True)
        return "failed"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("files", type=Path, nargs="*",
                        help="all by default; a header stands for the .cc file of its name")
    options = parser.parse_args()
    entries = json.loads((options.build / "compile_commands.json").read_text())
    units = [Unit(Path(e["file"]).resolve(), Path(e["directory"]), e["command"]) for e in entries]
    folders = [ROOT / name for name in ("src", "testkit", "tests", "bench")]
    units = [unit for unit in units if any(map(unit.file.is_relative_to, folders))]
    if not units:
        parser.error(f"{options.build} is no build of this checkout")
    if options.files:
        wanted = {file.resolve().with_suffix(".cc") for file in options.files}
        units = [unit for unit in units if unit.file in wanted]

    version = subprocess.check_output([TIDY, "--version"])
    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        outcomes = list(pool.map(lambda unit: check(unit, options.build, version), units))
    print("clang-tidy:", ", ".join(f"{outcomes.count(outcome)} {outcome}"
                                   for outcome in ("cached", "passed", "failed")))
    return int("failed" in outcomes)


if __name__ == "__main__":
    sys.exit(main())
