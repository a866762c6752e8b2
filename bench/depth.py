#!/usr/bin/python3
"""Payments on one log that has outgrown its cache, beside Kvrocks with the same memory.

  bench/depth.py                                        every row, on 30 million accounts
  bench/depth.py payments --keys 2e6 --memory-mib 64    one row, in about a minute
  bench/depth.py payments --keys 1e7 --times-cache 100  padded to 100 times the memory

  fill       opens the accounts, and times the longest write; the next four rows need it
  payments   the top rate of simple payments: SET NX of a new key, and INCR of a cold one
  ledger     the top rate of whole payments, with balances, an order and a journal
  blind      a SET on another connection, beside 2,500 simple payments a second
  promoted   simple payments on the promoted DR, with 4 nodes down
  hashes     on a new pair with twice the memory: a fill, and then 5,000 expiring hashes a second
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass, field, replace

from harness import Json, without_page_cache
from rig import Rig, require
from systems import KvrocksNoSync, Setup, System, proc_number
from table import Figures, Table, common_options, has_peer, tabulating

# Each of these pays from its own part of the accounts, and so knows their balances.
PAYING_ROWS = ["payments", "ledger", "blind", "promoted"]
ACCOUNT_BYTES = 31  # A key and a balance.
KEY_BYTES = 24


class SmallKvrocks(KvrocksNoSync):
    """Like a node, it gives half of its memory to write buffers and the cache."""

    def __init__(self, setup: Setup, memory_mib: int) -> None:
        super().__init__(setup)
        self.memory_mib = memory_mib

    def settings(self, source_port: int | None) -> list[str]:
        return [*super().settings(source_port),
                f"rocksdb.block_cache_size {self.memory_mib // 4}",
                f"rocksdb.write_buffer_size {self.memory_mib // 8}",
                "rocksdb.max_write_buffer_number 2", "rocksdb.cache_index_and_filter_blocks yes"]


@dataclass
class Store:
    system: System
    options: argparse.Namespace
    site: str = "primary"
    unchecked: list[list[object]] = field(default_factory=list)

    def server(self) -> list[str]:
        return self.system.replica if self.site == "dr" else self.system.primary[:2]

    def load(self, *flags: object, check: bool = True) -> Json:
        record = self.system.folder / f"{next(Rig.record_numbers)}.rec"
        patience = ["--timeout-seconds", 300]
        run: Json = json.loads(self.system.run_bench(
            *self.server(), "--lag", "none", "--json", "--record", record, "--drain-seconds", 300,
            *patience, *flags))
        require(run["acknowledged"] == run["offered"], f"every request answered: {run}")
        if check and not self.options.no_check:
            self.unchecked.append([*self.server(), "--check", record, *patience])
        return run

    def read_back(self) -> None:
        while self.unchecked:
            self.system.run_bench(*self.unchecked.pop())

    def pay(self, row: str, workload: str, *flags: object) -> Json:
        part = self.options.keys // len(PAYING_ROWS)
        with without_page_cache(self.system.folder) if self.options.cold else nullcontext():
            return self.load("--workload", workload, "--accounts", part, "--first-account",
                             part * PAYING_ROWS.index(row), "--seconds", self.options.seconds,
                             "--connections", self.options.connections, *flags)

    def readers(self) -> dict[str, list[int]]:
        if not isinstance(self.system, Rig):
            return {"server": self.system.pids[:1]}
        live = [node for node in self.system.nodes(self.site) if node["pid"] in self.system.pids]
        owners = self.system.owners(self.site)
        return {"other holders": [node["pid"] for node in live if node not in owners],
                "owner": [node["pid"] for node in owners]}

    def top_rate(self, row: str, workload: str) -> Figures:
        def counts(name: str) -> list[int]:
            return [sum(proc_number(pid, "io", name) for pid in pids) for pids in readers.values()]

        readers = self.readers()
        cpu, calls, size = self.system.cpu_seconds(), counts("syscr"), sum(counts("rchar"))
        run = self.pay(row, workload, "--rate", 0)
        done = run["acknowledged"]
        yield "payments a second", run["acknowledged_per_second"]
        for who, first, last in zip(readers, calls, counts("syscr")):
            yield f"file reads for each, by the {who}", (last - first) / done
        yield "KB read for each", (sum(counts("rchar")) - size) / done / 1000
        yield "CPU us for each, on both sites", (self.system.cpu_seconds() - cpu) * 1e6 / done
        self.read_back()
        yield "a server's highest peak of memory so far, MiB", max(
            proc_number(pid, "status", "VmHWM") for pids in readers.values() for pid in pids) / 1024

    def fill(self) -> Figures:
        keys = self.options.keys
        wanted = self.options.times_cache * self.options.memory_mib * 2**20 / keys
        profile = max(round(wanted) - ACCOUNT_BYTES - KEY_BYTES, 0)
        # The payments check the balances that they use.
        run = self.load("--workload", "accounts", "--accounts", keys, "--profile-bytes", profile,
                        "--rate", 0, "--connections", 4, "--pipeline", 1 + 2**18 // (
                            100 * (ACCOUNT_BYTES + profile)), check=False)
        yield f"accounts opened a second, of {keys:,}", keys / run["seconds"]
        yield "longest write, ms", run["write_ms"]["max"]
        stored = keys * (ACCOUNT_BYTES + (KEY_BYTES + profile if profile else 0))
        yield "keys and values, in times the memory", stored / self.options.memory_mib / 2**20

    def payments(self) -> Figures:
        return self.top_rate("payments", "simple-txns")

    def ledger(self) -> Figures:
        return self.top_rate("ledger", "payment-txns")

    def blind(self) -> Figures:
        with ThreadPoolExecutor() as pool:
            paying = pool.submit(self.pay, "blind", "simple-txns", "--rate", 2500)
            run = self.load("--rate", 200, "--seconds", self.options.seconds, "--hot-percent", 0)
        yield "a blind write beside 2,500 payments a second, p99 ms", run["write_ms"]["p99"]
        yield "the same, p50 ms", run["write_ms"]["p50"]
        yield "those payments, p99 ms", paying.result()["write_ms"]["p99"]
        self.read_back()

    def promoted(self) -> Figures:
        rig = self.system
        if not isinstance(rig, Rig):
            return
        rig.await_mirrored("primary", "dr")
        owners = rig.owners("dr")
        holders = [node for node in rig.nodes("dr") if node not in owners]
        rig.kill(rig.nodes("primary") + holders[:4])
        rig.verb("dr", "promote", "--yes")
        self.site = "dr"
        yield from self.top_rate("promoted", "simple-txns")

    def hashes(self) -> Figures:
        run = self.load("--workload", "hashes", "--hot-percent", 0, "--rate", 0, "--requests",
                        self.options.hashes, "--connections", 4)
        yield f"filled a second, of {self.options.hashes:,}", run["acknowledged"] / run["seconds"]
        yield "longest write, ms", run["write_ms"]["max"]
        run = self.load("--workload", "expiring-hashes", "--rate", 5000, "--seconds",
                        self.options.seconds, "--ttl-seconds", max(self.options.seconds // 4, 1),
                        check=False)
        yield "write p99 at 5,000 expiring hashes a second, ms", run["write_ms"]["p99"]
        self.read_back()


def measure(table: Table, setup: Setup, options: argparse.Namespace, rows: list[str],
            memory_mib: int) -> None:
    sized = replace(setup, settings=[f"storage.memory={memory_mib}MiB", *setup.settings])
    systems: dict[str, System] = {} if options.only_peers else {"": Rig(sized)}
    if has_peer(options, SmallKvrocks.program):
        systems["unsynced Kvrocks: "] = SmallKvrocks(setup, memory_mib)
    for label, system in systems.items():
        with system:
            store = Store(system, options)
            for row in rows:
                table.measure(row, lambda: ((label + what, figure)
                                            for what, figure in getattr(store, row)()))


def main() -> None:
    def count(text: str) -> int:
        return int(float(text))

    parser = common_options(__doc__, ["fill", *PAYING_ROWS, "hashes"], seconds=30)
    add = parser.add_argument
    add("--keys", type=count, default=30_000_000, help="accounts (%(default)s)")
    add("--memory-mib", type=int, default=128, help="of each node (%(default)s)")
    add("--times-cache", type=float, default=0,
        help="pad the accounts until they are this many times the memory")
    add("--cold", action="store_true", help="deny every system the page cache during payments")
    add("--connections", type=int, default=32, help="which share 1,000 payments (%(default)s)")
    add("--only-peers", action="store_true", help="run only Kvrocks")
    add("--hashes", type=count, default=4_000_000, help="in the row hashes (%(default)s)")
    options = parser.parse_args()
    if min(options.keys // len(PAYING_ROWS), options.hashes) < 64 * (options.connections + 1):
        parser.error("too few keys for that many connections")
    with tabulating(options) as (table, setup):
        if set(options.rows) != {"hashes"}:
            rows = ["fill", *(row for row in PAYING_ROWS if row in options.rows)]
            measure(table, setup, options, rows, options.memory_mib)
        if "hashes" in options.rows:
            measure(table, setup, options, ["hashes"], 2 * options.memory_mib)


if __name__ == "__main__":
    main()
