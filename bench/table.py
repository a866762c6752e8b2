"""What depth.py and targets.py share: their common options, and a table that is printed last."""

import argparse
import json
import os
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from compare import BUILD
from systems import Setup

# What was measured, and a number or a remark.
Figures = Iterator[tuple[str, float | str]]


def common_options(description: str, rows: list[str], seconds: int) -> argparse.ArgumentParser:
    def row(name: str) -> str:
        if name not in rows:
            raise argparse.ArgumentTypeError(f"no row is named {name}")
        return name

    def program(path: str) -> Path:
        if not Path(path).is_file():
            raise argparse.ArgumentTypeError(f"{path} does not exist; run make first")
        return Path(path).resolve()

    parser = argparse.ArgumentParser(description=description,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("rows", nargs="*", type=row, default=rows, metavar="ROW", help="by default all")
    add("--seconds", type=int, default=seconds, help="of each timed load (%(default)s)")
    add("--harbor", type=program, default=str(BUILD / "harbor"),
        help="the servers' binary, of any release (%(default)s)")
    add("--client", type=program, default=str(BUILD / "harbor"),
        help="the binary that loads and checks (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--encrypt", action="store_true", help="both sites, at rest")
    add("--rtt-ms", type=int, default=40, help="the link's round trip (%(default)s)")
    add("--peers", type=Path, default=BUILD / "peers",
        help="Valkey and Kvrocks run too if compare.py has installed them here (%(default)s)")
    add("--no-peers", action="store_true", help="run only Harbor")
    add("--no-check", action="store_true", help="do not read the writes back")
    add("--dir", type=Path, help="the disk to use; by default that of temporary files")
    add("--keep-logs", type=Path, metavar="FOLDER", help="copy the nodes' logs here")
    add("--base-port", type=int, default=7000, help="as for harbor up (%(default)s)")
    add("--json", type=Path, metavar="FILE", help="also save the figures here")
    return parser


def has_peer(options: argparse.Namespace, program: str) -> bool:
    return not options.no_peers and (options.peers / "bin" / program).exists()


class Table:
    def __init__(self) -> None:
        self.figures: dict[str, dict[str, float | str]] = {}
        self.lines: list[str] = []
        self.failed = False

    def add(self, row: str, what: str, figure: float | str) -> None:
        self.figures.setdefault(row, {})[what] = figure
        if isinstance(figure, str):
            self.lines.append(f"{row:10} {what}: {figure}")
        else:
            digits = 0 if figure >= 100 or figure == int(figure) else 2
            self.lines.append(f"{row:10} {what:74} {figure:12,.{digits}f}")
        print(" ", self.lines[-1], file=sys.stderr)

    def measure(self, row: str, figures: Callable[[], Figures]) -> None:
        try:
            for what, figure in figures():
                self.add(row, what, figure)
        except RuntimeError as error:
            self.add(row, "FAILED", str(error).strip()[-600:])
            self.failed = True


@contextmanager
def tabulating(options: argparse.Namespace) -> Iterator[tuple[Table, Setup]]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    table = Table()
    with tempfile.TemporaryDirectory(prefix="harbor-bench-", dir=options.dir) as folder:
        yield table, Setup(options.harbor, options.peers.resolve(), Path(folder), options.base_port,
                           options.rtt_ms, server_cores=cores, client_cores=cores,
                           settings=options.set, client=options.client,
                           keep_logs=options.keep_logs, encrypt=options.encrypt)
    if options.json:
        options.json.write_text(json.dumps(table.figures, indent=2) + "\n")
    print(f"\n{options.harbor}, on {len(cores)} cores", *table.lines, sep="\n")
    sys.exit(table.failed)
