#!/usr/bin/python3
"""Times each feature as users call it, on small and large inputs, and checks the answers.

  bench/wide.py                        every case, in about twenty minutes
  bench/wide.py blobs-16m hash-1m      some of them
"""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from compare import BUILD
from features import CASES
from rig import Rig
from systems import Setup


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    add("--seconds", type=int, default=10, help="of each timed load (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--harbor", type=Path, default=BUILD / "harbor", help="the binary (%(default)s)")
    add("--dir", type=Path, help="the disk to use; by default that of temporary files")
    add("--base-port", type=int, default=7000, help="as for harbor up (%(default)s)")
    arguments = parser.parse_args()
    if unknown := [name for name in arguments.cases if name not in CASES]:
        parser.error(f"no case is named {unknown[0]}")
    if not arguments.harbor.exists():
        parser.error(f"{arguments.harbor} does not exist; run make first")
    return arguments


def run_case(name: str, arguments: argparse.Namespace) -> None:
    case = CASES[name]
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(prefix="harbor-wide-", dir=arguments.dir) as folder:
        setup = Setup(arguments.harbor.resolve(), Path(), Path(folder), arguments.base_port,
                      round_trip_ms=40, server_cores=cores, client_cores=cores,
                      settings=case.settings + arguments.set, logs=case.logs)
        rig = Rig(setup)
        with rig:
            for what, figure in case.run(rig, arguments.seconds):
                print(f"{name:15} {what:55} {figure:12,.{0 if figure >= 100 else 2}f}", flush=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    failures = 0
    for name in arguments.cases or CASES:
        try:
            run_case(name, arguments)
        except RuntimeError as error:
            print(f"{name}: {error}", file=sys.stderr)
            failures += 1
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
