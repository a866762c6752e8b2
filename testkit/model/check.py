#!/usr/bin/env python3
"""Checks a model with Spin. Example: testkit/model/check.py K=2 M=2 APPENDS=3"""

import argparse
import re
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
MODELS = sorted(path.stem for path in FOLDER.glob("*.pml"))
DEPTHS = {"witness": 1_000_000}  # Of the searches that go deeper than Spin allows by default.


@dataclass
class Outcome:
    states: int
    broken: str | None  # The name of the first property that fails.


def check(model: str, defines: list[str], optimise: str) -> Outcome:
    """Searches every state of the model, with these macros defined."""
    with tempfile.TemporaryDirectory() as folder:

        def run(*command: str) -> str:
            return subprocess.check_output(command, cwd=folder, text=True)

        run("spin", *(f"-D{define}" for define in defines), "-a", str(FOLDER / f"{model}.pml"))
        run("gcc", optimise, "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c")
        report = run("./pan", "-E", "-n", "-w22", f"-m{DEPTHS.get(model, 10_000)}")
    states = re.search(r"([\d.e+]+) states, stored", report)
    broken = re.search(r"assertion violated (\w+)", report)
    complete = "errors: 0" in report and not re.search("not completed|too small", report)
    if not states or not (broken or complete):
        raise RuntimeError(f"Spin did not finish:\n{report}")
    return Outcome(int(float(states[1])), broken[1] if broken else None)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="compile fast, for a small search")
    parser.add_argument("--model", choices=MODELS, default="takeover")
    parser.add_argument("defines", nargs="*", help="the model's macros")
    arguments = parser.parse_args()
    outcome = check(arguments.model, arguments.defines, "-O0" if arguments.quick else "-O2")
    print(f"{outcome.states} states: {outcome.broken or 'no property'} fails")
    sys.exit(1 if outcome.broken else 0)
