#!/usr/bin/python3
"""Measures both sides of a trade-off: pacing, sharing, compression or holders."""

import json
import os
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from systems import Harbor, Setup, disk_bytes

SECONDS = 3
LOADS = {"200": ["--rate", 200], "5k": ["--rate", 5000, "--burst-ms", 0.2], "50k": ["--rate", 50000],
         "200k": ["--rate", 200000], "top": ["--rate", 0, "--pipeline", 8000]}


@contextmanager
def pair(switches: str, logs: int = 1) -> Iterator[Harbor]:
    words = switches.split()
    variables = dict(word.split("=") for word in words if "." not in word)
    os.environ.update(variables)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        setup = Setup(Path("build/harbor").resolve(), Path(), Path(folder), 10000, 40, cores[:12],
                      cores[12:], [word for word in words if "." in word], logs=logs)
        print(switches or "default")
        with Harbor(setup) as system:
            yield system
    for name in variables:
        del os.environ[name]


def counters(system: Harbor) -> list[float]:
    def line(path: str, name: str) -> list[str]:
        return next(row.split() for row in Path(path).read_text().splitlines() if name in row)

    nodes = [p for p in json.loads((system.folder / "processes.json").read_text())
             if p["kind"] == "node" and p["cluster"] == "primary"]
    left = sum(log.read_text().count("leaves an extent") for log in system.folder.glob("logs/*"))
    return [system.cpu_seconds() * 1e6, system.link_bytes(), system.replica_bytes(),
            sum(disk_bytes(Path(node["data_dir"])) for node in nodes),
            int(line("/proc/net/dev", "lo:")[2]), int(line("/proc/diskstats", " vda ")[7]), left]


def load(system: Harbor, name: str, *flags: object) -> None:
    before = counters(system)
    run = json.loads(system.harbor("bench", *system.primary, "--seconds", SECONDS, "--json",
                                   *LOADS[name], *flags))
    cpu, link, dr, primary, packets, writes, left = (b - a for a, b in zip(before, counters(system)))
    count, write, lag = run["acknowledged"], run["write_ms"], run["worst_lag_ms"] or {}
    print(f" {name} r{run['acknowledged_per_second']} w{write['p50']}/{write['p99']}/"
          f"{write['max']:.0f} lag{lag.get('p99', 0):.0f} cpu{cpu / count:.1f} "
          f"B{link / count:.0f}/{dr / count:.0f}/{primary / count:.0f} "
          f"pk{packets / SECONDS:.0f} io{writes / SECONDS:.0f} left{left}", flush=True)


def loads(variants: list[str], names: str, logs: int = 1) -> None:
    for switches in variants:
        with pair(switches, logs) as system:
            for name in names.split():
                load(system, name)


def pause_each_primary(system: Harbor, seconds: float) -> None:
    """The owner is the node that has used the most CPU; its holders stall in turn."""
    def used(pid: int) -> int:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    time.sleep(0.7)
    pids = [p["pid"] for p in json.loads((system.folder / "processes.json").read_text())
            if p["kind"] == "node" and p["cluster"] == "primary"]
    for pid in sorted(pids, key=used)[1:3]:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.3)


def holders() -> None:
    for limit in ("10ms", "30ms", "100ms", "300ms"):
        with pair(f"log.slow_holder={limit}") as system:
            load(system, "top")
            pauser = threading.Thread(target=pause_each_primary, args=(system, 0.6))
            pauser.start()
            load(system, "50k")
            pauser.join()
    loads([f"log.slow_holder={limit}" for limit in ("10ms", "100ms", "300ms")], "top", logs=16)


TRIALS = {
    "pacing": lambda: loads(["", "COMMIT_US=1000", "COMMIT_US=3000"], "200 5k 50k top"),
    "shipping": lambda: loads(["PACE_FACTOR=0 mirror.batch_interval=0s",
                               "mirror.batch_interval=10ms", "mirror.batch_interval=20ms"],
                              "200 5k 50k top"),
    "sharing": lambda: loads(["", "OWN_HOLDERS=1", "SHIP_TICK_US=20000",
                              "COMMIT_TICK_US=1000 SHIP_TICK_US=20000"], "50k 200k", logs=64),
    "compression": lambda: loads(["COMPRESS_LOG=1", "SINK_LEVEL=6", ""], "5k 50k top"),
    "holders": holders,
}

if __name__ == "__main__":
    TRIALS[sys.argv[1]]()
