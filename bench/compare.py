#!/usr/bin/python3
"""Runs Harbor, Valkey and Kvrocks under the same load, link and cores, and prints a table.

  bench/compare.py --json results.json
  bench/compare.py --systems harbor --rows cpu --seconds 10    one figure, on the last line
"""

import argparse
import json
import os
import signal
import sys
import tempfile
from pathlib import Path

from harness import Json
from systems import SYSTEMS, Setup, install_peers
from trials import ROWS, Trials

BUILD = Path(__file__).resolve().parents[1] / "build"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add("--rows", nargs="*", choices=ROWS, default=list(ROWS))
    add("--sweep", nargs="+", type=int, default=[], metavar="RATE",
        help="also measure lag at these rates, for plot.py")
    add("--seconds", type=int, default=60, help="of each run; at least 4 (%(default)s)")
    add("--disk-seconds", type=int, default=300, help="of the run for disk bytes (%(default)s)")
    add("--pipelines", nargs="+", type=int, default=[1000, 8000], metavar="WRITES",
        help="in flight, in the unpaced runs (%(default)s)")
    add("--rtt-ms", type=int, default=40, help="the link's round trip (%(default)s)")
    add("--catch-up-mbit", type=float, default=50, help="the cap during catch-up (%(default)s)")
    add("--cores", type=int, default=12,
        help="for the servers of both sites; load and link get the rest (%(default)s)")
    add("--wide-nodes", type=int, default=8, help="primary nodes, on all cores (%(default)s)")
    add("--wide-logs", type=int, default=8, help="logs, on all cores (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--harbor", type=Path, default=BUILD / "harbor", help="the binary (%(default)s)")
    add("--client", type=Path, help="the binary that loads and checks; by default the same")
    add("--peers", type=Path, default=BUILD / "peers",
        help="a conda prefix; micromamba fills it if it lacks the peers (%(default)s)")
    add("--dir", type=Path, help="the disk to use; by default that of temporary files")
    add("--base-port", type=int, default=7000, help="as for harbor up (%(default)s)")
    add("--json", type=Path, metavar="FILE", help="also save the figures here")
    arguments = parser.parse_args()
    if min(arguments.seconds, arguments.disk_seconds) < 4:
        parser.error("a run takes at least 4 seconds")
    return arguments


def measure(name: str, setup: Setup, arguments: argparse.Namespace) -> Json:
    trials = Trials(SYSTEMS[name], setup, arguments.seconds, arguments.disk_seconds,
                    arguments.pipelines, arguments.wide_nodes, arguments.wide_logs,
                    arguments.catch_up_mbit)
    figures: Json = {}
    for trial in dict.fromkeys(ROWS[row].trial for row in arguments.rows):
        print(f"{name}: {trial.__name__}", file=sys.stderr)
        figures |= trial(trials)
    return figures | {"sweep": trials.sweep(arguments.sweep)}


def cell(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}"


def print_table(results: dict[str, Json], rows: list[str]) -> None:
    print(f"| What | {' | '.join(results)} |")
    print("| --- |" + " ---: |" * len(results))
    for row in rows:
        cells = [cell(figures.get(row)) for figures in results.values()]
        print(f"| {ROWS[row].label} | {' | '.join(cells)} |")
    print("\nA dash: the row does not apply, or the system did not keep up.")


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not arguments.harbor.exists():
        sys.exit(f"{arguments.harbor} does not exist; run make first")
    if arguments.systems != ["harbor"]:
        install_peers(arguments.peers.resolve())

    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(prefix="harbor-bench-", dir=arguments.dir) as folder:
        setup = Setup(arguments.harbor.resolve(), arguments.peers.resolve(), Path(folder),
                      arguments.base_port, arguments.rtt_ms, server_cores=cores[:arguments.cores],
                      client_cores=cores[arguments.cores:] or cores, settings=arguments.set,
                      client=arguments.client)
        results = {name: measure(name, setup, arguments) for name in arguments.systems}

    if arguments.json:
        arguments.json.write_text(json.dumps(results, indent=2) + "\n")
    print_table(results, arguments.rows)
    if len(arguments.systems) == len(arguments.rows) == 1:
        row = arguments.rows[0]
        figure = results[arguments.systems[0]].get(row)
        if figure is None:
            sys.exit(f"no figure for {row}")
        print(f"{row} {figure:.2f}")


if __name__ == "__main__":
    try:
        main()
    except RuntimeError as error:
        sys.exit(str(error))
