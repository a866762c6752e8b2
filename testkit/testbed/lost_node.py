"""Fills a pair on a new testbed, and then measures lag while lost DR nodes are rebuilt."""

import argparse
import json
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from ..launcher.cluster import Json
from ..launcher.shell import run, wait_for
from .pair import Pair
from .testbed import Testbed

MB = 1_000_000
BLOB_BYTES = 16384
FILL_RATE = 150 * MB
STEADY_SECONDS = 15
HANDOFF_SECONDS = 4  # Losing the node costs lag too, which is not the rebuild's doing.
LINK_BITS_PER_WRITE = 1000  # Tidewater's 2 Gbit/s for 2 million writes a second.
DISK_IOPS = 3000
DISK_MIB_PER_SECOND = 125
# No lag lowers the budget, and no busy disk caps it. Only another build can lack windows too.
UNSTEERED = {"lag_target": "1000h", "floor_rate": "1GiB/s"}
# A node with terabytes of tables has few of them in its page cache.
FORGET_CACHE = 'find "$1" -path "*/tables/*" -exec dd if={} iflag=nocache count=0 status=none ";"'


@dataclass
class Case:
    lost: int = 1
    steered: bool = True
    loaded: bool = True
    slow_helper: bool = False
    cut_seconds: int = 0


CASES = {
    "on": Case(),
    "off": Case(steered=False),
    "idle": Case(loaded=False),
    "four": Case(lost=4),
    "slow-helper": Case(slow_helper=True),
    "catch-up": Case(cut_seconds=20),
}


class Trial:
    def __init__(self, testbed: Testbed, options: argparse.Namespace) -> None:
        self.testbed = testbed
        self.options = options
        self.pair = Pair(testbed, options.harbor, options.out)
        self.primary, self.dr = self.pair.primary, self.pair.dr
        self.steered = True

    def prepare(self) -> None:
        # A node that rejoins empty is not refilled while the delay is this long.
        shared = ["--set=repair.delay=1000h", "--set=log.retention=0s",
                  *(f"--set={setting}" for setting in self.options.set)]
        self.dr.init("--role=standby", "--logs", self.options.logs, *shared)
        # Less than three copies, so that the fill fits in memory.
        self.primary.init("--role=primary", "--code=rs(3,1)", "--peer", self.dr.file, *shared)
        self.steered_file = self.dr.file.read_text()
        for site in (self.dr, self.primary):
            site.start(site.hosts)
        self.pair.await_current()

        payload = self.options.megabytes_each * MB * len(self.dr.hosts) / 1.4
        self.primary.run("bench", *self.primary.login, "--workload=blobs", "--hot-percent=0",
                         "--value-bytes", BLOB_BYTES, "--rate", FILL_RATE / BLOB_BYTES,
                         "--seconds", payload / FILL_RATE, "--drain-seconds=300",
                         "--record", self.options.out / "fill.rec")
        for site in (self.primary, self.dr):
            site.run("checkpoint")
        self.testbed.network.cap_link(self.options.rate * LINK_BITS_PER_WRITE / MB)
        self.cap_disks()

    def cap_disks(self) -> None:
        for host in self.dr.hosts:
            self.testbed.disk(host).cap(DISK_IOPS, self.options.disk_mib_per_second)

    def steer(self, steered: bool) -> None:
        if steered == self.steered:
            return
        self.steered = steered
        text = self.steered_file
        for name, value in () if steered else UNSTEERED.items():
            text, found = re.subn(rf"(?m)^(# )?{name} = .*", f'{name} = "{value}"', text)
            assert found == 1, name
        self.dr.file.write_text(text)
        other_build = None if steered else self.options.harbor_off
        build = other_build or self.options.harbor
        self.dr.harbor = replace(self.dr.harbor, path=build.resolve())
        self.testbed.lose_power(self.dr.hosts)
        self.dr.start(self.dr.hosts)

    def is_whole(self) -> bool:
        stripes = self.dr.status()["stripes"]
        return bool(stripes["degraded"] == 0 and stripes["logs_unsurveyed"] == 0)

    def fullest(self, count: int) -> list[str]:
        """Spares etcd's hosts, so that only a rebuild is measured."""
        stored = {node["name"]: int(node["disk_bytes"]) for node in self.dr.status()["nodes"]}
        hosts = [host for host in self.dr.hosts if not self.dr.names_on(host, "etcd")]
        return sorted(hosts, key=lambda host: -stored[self.dr.names_on(host, "nodes")[0]])[:count]

    @contextmanager
    def running(self, command: list[str], output: Path) -> Iterator[None]:
        with output.open("w") as file, subprocess.Popen(command, stdout=file) as process:
            try:
                yield
            finally:
                process.terminate()

    def rebuild(self, victims: list[str]) -> tuple[float, float, Json]:
        """Gives the start and the end, in seconds since 1970, and the bytes read and rebuilt."""
        self.testbed.replace(victims)
        time.sleep(HANDOFF_SECONDS)
        before = self.dr.status()["repair"]
        start = time.time()
        for host in victims:
            self.dr.run("nodes", "evict", *self.dr.names_on(host, "nodes"))
        wait_for(self.is_whole, "the rebuild", poll_seconds=0.5)
        end = time.time()
        after = self.dr.status()["repair"]
        counts = ("bytes_read", "bytes_rebuilt")
        return start, end, {count: (after[count] or 0) - (before[count] or 0) for count in counts}

    def measure(self, name: str, case: Case) -> str:
        self.steer(case.steered)
        self.pair.await_current()
        wait_for(self.is_whole, "every stripe")
        *victims, helper = self.fullest(case.lost + 1)
        for host in self.dr.hosts:
            run(*self.testbed.on(host, "sh", "-c", FORGET_CACHE, "-", self.testbed.data))
        out = self.options.out
        record = out / f"{name}.rec"
        load = self.primary.command(
            "bench", *self.primary.login, "--rate", self.options.rate if case.loaded else 100,
            "--seconds=3600", "--drain-seconds=300", "--record", record)
        with ExitStack() as stack:
            for site in (self.primary, self.dr):
                watch = site.command("status", "--json", "--watch")
                stack.enter_context(self.running(watch, out / f"{name}-{site.name}.jsonl"))
            stack.enter_context(self.running(load, out / f"{name}.txt"))
            time.sleep(STEADY_SECONDS)
            if case.slow_helper:
                slow_disk = self.testbed.disk(helper)
                slow_disk.cap(DISK_IOPS // 10, self.options.disk_mib_per_second / 10)
            if case.cut_seconds:
                self.testbed.network.partition(self.primary.hosts, self.dr.hosts)
                time.sleep(case.cut_seconds)
                self.testbed.network.partition([], [])
            start, end, counts = self.rebuild(victims)
            self.pair.await_current()
            time.sleep(5)
        self.cap_disks()
        self.dr.run("bench", *self.dr.login, "--check", record)
        self.dr.start(victims)

        rate = counts["bytes_read"] / (end - start) / (len(self.dr.hosts) - case.lost) / MB
        return (f"| {name} | {self.lags(record, start, end)} | {counts['bytes_rebuilt'] / MB:.0f} "
                f"| {end - start:.0f} | {rate:.0f} "
                f"| {counts['bytes_read'] / counts['bytes_rebuilt']:.2f} |")

    def lags(self, record: Path, start: float, end: float) -> str:
        def report(*options: object) -> Json:
            text = run(self.dr.harbor.path, "bench", "--report", record, "--json", *options)
            return dict(json.loads(text))

        whole = report("--series")
        record.with_suffix(".json").write_text(json.dumps(whole))
        began = whole["start_unix_seconds"]
        windows = ((2, STEADY_SECONDS - 1), (int(start - began), int(end - began) + 1))
        lags = [report("--from", first, "--to", last)["worst_lag_ms"] for first, last in windows]
        return " | ".join(f"{lag['p99']:.0f} / {lag['max']:.0f}" for lag in lags)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the disks; best under /dev/shm")
    parser.add_argument("out", type=Path, help="for the records, which bench/plot.py draws")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--harbor", type=Path, default=Path("build/harbor"))
    parser.add_argument("--harbor-off", type=Path,
                        help="for the case `off`: a build with unscheduled.patch")
    parser.add_argument("--primary", type=int, default=8, help="nodes")
    parser.add_argument("--dr", type=int, default=20, help="nodes")
    parser.add_argument("--logs", type=int, default=40)
    parser.add_argument("--rate", type=int, default=200_000, help="writes a second")
    parser.add_argument("--megabytes-each", type=int, default=2000, help="on each DR node")
    parser.add_argument("--card-mbit", type=int, default=1000)
    parser.add_argument("--disk-mib-per-second", type=float, default=DISK_MIB_PER_SECOND)
    parser.add_argument("--round-trip-ms", type=float, default=40, help="between the sites")
    parser.add_argument("--set", action="append", default=[], help="as for `harbor init`")
    options = parser.parse_args()

    options.out.mkdir(parents=True, exist_ok=True)
    counts = (options.primary + 1, options.dr + 1)
    testbed = Testbed.create(options.folder, counts, options.round_trip_ms, 32)
    try:
        trial = Trial(testbed, options)
        trial.prepare()
        for host in trial.dr.hosts:
            testbed.network.cap_card(host, options.card_mbit)
        print("| Case | Worst lag before, p99 / max | During the rebuild | MB rebuilt | Seconds "
              "| MB/s read for each survivor | Bytes read per byte |")
        for number, name in enumerate(options.cases):
            print(trial.measure(f"{number}-{name}", CASES[name]), flush=True)
        trial.dr.run("bench", *trial.dr.login, "--check", options.out / "fill.rec")
    finally:
        testbed.remove()


if __name__ == "__main__":
    main()
