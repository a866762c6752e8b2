"""What wide.py measures. Each case gets a fresh pair, checks its answers and yields figures."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import redis

from harness import Json
from rig import Rig, require, timed, wait_until

Figures = Iterator[tuple[str, float]]

MIB = 1 << 20
ONE_AT_A_TIME = ("--rate", 0, "--pipeline", 1)
# Between them, these keys fall in every log of a pair with four.
PROBES = [f"probe:{i}" for i in range(16)]


@dataclass
class Case:
    run: Callable[[Rig, int], Figures]
    logs: int = 4
    settings: list[str] = field(default_factory=list)


def latency(name: str, report: Json) -> Figures:
    yield f"{name}, p50 ms", report["write_ms"]["p50"]
    yield f"{name}, p99 ms", report["write_ms"]["p99"]


def peaks(rig: Rig, when: str = "") -> Figures:
    for site in ("primary", "dr"):
        yield f"peak MiB of a {site} node{when}", rig.peak_mib(site)


def writes(workload: str, rig: Rig, seconds: int) -> Figures:
    single, record = rig.write("--workload", workload, "--seconds", 2, *ONE_AT_A_TIME)
    rig.check("dr", record)
    yield from latency("one at a time", single)
    unpaced, record = rig.write("--workload", workload, "--seconds", seconds, "--rate", 0)
    rig.check("dr", record)
    yield "pipelined, a second", unpaced["acknowledged_per_second"]
    yield "pipelined, worst lag p99 ms", unpaced["worst_lag_ms"]["p99"]
    yield from peaks(rig)


def blobs(size: int, rig: Rig, seconds: int) -> Figures:
    rig.link("--mbit", 0)
    flags = ("--workload", "blobs", "--value-bytes", size, "--hot-percent", 0)
    # Paced, since an unpaced run would fill a small disk.
    report, record = rig.write(*flags, "--seconds", seconds, "--rate", 96 * MIB / size)
    yield "MiB/s, of 96 offered", report["acknowledged_per_second"] * size / MIB
    yield from latency("write", report)
    yield "worst lag p99 ms", report["worst_lag_ms"]["p99"]
    yield from peaks(rig, ", writing")
    for site in ("primary", "dr"):
        took = timed(partial(rig.check, site, record))
        yield f"read back from {site}, MiB/s", report["acknowledged"] * size / MIB / took
    yield from peaks(rig)


def flood(flags: tuple[object, ...], rig: Rig, seconds: int) -> Figures:
    """Each connection writes values of the largest size, as fast as they are acknowledged."""
    start = time.monotonic()
    report, record = rig.write("--workload", "blobs", "--value-bytes", 16 * MIB, *ONE_AT_A_TIME,
                               "--seconds", 2 * seconds, *flags)
    yield "MiB/s, until mirrored", 16 * report["acknowledged"] / (time.monotonic() - start)
    yield "write, p50 ms", report["write_ms"]["p50"]
    yield "slowest write, ms", report["write_ms"]["max"]
    yield "worst lag p99 ms", report["worst_lag_ms"]["p99"]
    for site in ("primary", "dr"):
        rig.check(site, record)
    yield from peaks(rig)


def mixed(size: int, rig: Rig, seconds: int) -> Figures:
    """Payments on three logs: alone, and beside a stream and a flood of values on the first."""
    owners = [log["owner"] for log in rig.status("primary")["logs"]]
    places = {"same log": 0,
              "same node": owners.index(owners[0], 1),
              "other node": next(log for log, name in enumerate(owners) if name != owners[0])}
    # A rate is that of all logs, of which each client takes one.
    payment_rate = ("--rate", 5000 * len(owners))
    blob_rates = {"alone": (),
                  "32 MiB/s": ("--rate", 32 * MIB / size * len(owners)),
                  "flood": ("--connections", 8, *ONE_AT_A_TIME)}

    def load(log: int, *flags: object) -> Json:
        only_log = ("--clients", len(owners), "--client", log, "--start-at", time.time() + 1)
        return rig.write(*only_log, "--seconds", seconds, *flags)[0]

    rig.link("--mbit", 0)
    for name, rate in blob_rates.items():
        with ThreadPoolExecutor() as pool:
            payments = {place: pool.submit(load, log, *payment_rate)
                        for place, log in places.items()}
            if rate:
                large = load(0, *rate, "--workload", "blobs", "--value-bytes", size,
                             "--hot-percent", 0)
                yield f"{name}, large, MiB/s", large["acknowledged_per_second"] * size / MIB
                yield from latency(f"{name}, large", large)
        for place, future in payments.items():
            yield from latency(f"{name}, {place}", future.result())
            yield f"{name}, {place}, lag p99 ms", future.result()["worst_lag_ms"]["p99"]
    for record in rig.folder.glob("*.rec"):
        rig.check("dr", record)
    yield from peaks(rig)


def crowd(rig: Rig, _: int) -> Figures:
    """Many clients at once, each with a value of the largest size."""
    clients, tail = 48, os.urandom(16 * MIB - 8)

    def put(number: int) -> None:
        key = f"blob:{number}"
        require(rig.client_for("primary", key).set(key, b"%8d" % number + tail), "SET")

    def get(site: str, number: int) -> None:
        key = f"blob:{number}"
        require(rig.client_for(site, key).get(key) == b"%8d" % number + tail, "GET")

    def rate(work: Callable[[int], None]) -> float:
        with ThreadPoolExecutor(clients) as pool:
            return 16 * clients / timed(lambda: list(pool.map(work, range(clients))))

    rig.link("--mbit", 0)
    yield "48 writers, MiB/s", rate(put)
    rig.await_mirrored("primary", "dr")
    yield from peaks(rig, ", writing")
    for site in ("primary", "dr"):
        yield f"48 readers on {site}, MiB/s", rate(partial(get, site))
    yield from peaks(rig)


def tenfold_default(rig: Rig, _: int) -> Figures:
    """10 GiB with the link cut. The values compress sixteenfold, so that they fit a small disk."""
    clients, each = 64, 160
    tail = b"".join(os.urandom(256) + bytes(3840) for _ in range(256))[8:]

    def visit(site: str, write: bool, client: int) -> None:
        # One tag a client, so that it needs one connection.
        connection = rig.client_for(site, f"{{{client}}}")
        for number in range(client * each, (client + 1) * each):
            key, value = f"{{{client}}}:{number}", b"%8d" % number + tail
            require(connection.set(key, value) if write else connection.get(key) == value, key)

    def rate(site: str, write: bool) -> float:
        with ThreadPoolExecutor(clients) as pool:
            work = partial(visit, site, write)
            return clients * each / timed(lambda: list(pool.map(work, range(clients))))

    with rig.link_cut():
        yield "writes with the link cut, MiB/s", rate("primary", write=True)
    yield "catch-up, MiB/s", clients * each / timed(lambda: rig.await_mirrored("primary", "dr"))
    for site in ("primary", "dr"):
        yield f"read back from {site}, MiB/s", rate(site, write=False)
    yield from peaks(rig)


def big_hash(fields: int, rig: Rig, _: int) -> Figures:
    expected = {b"field:%d" % i: b"%d" % (i * 7919) for i in range(fields)}
    items = list(expected.items())
    source = rig.client_for("primary", "hash")

    def fill() -> None:
        for first in range(0, fields, 1000):
            part = dict(items[first:first + 1000])
            require(source.hset("hash", mapping=part) == len(part), "HSET adds every field")

    def get_each() -> None:
        for name, value in sample:
            require(copy.hget("hash", name) == value, "HGET")

    yield "HSET of 1,000 fields at a time, fields a second", fields / timed(fill)
    rig.await_mirrored("primary", "dr")
    rig.verb("dr", "checkpoint")
    copy = rig.client_for("dr", "hash")
    sample = items[::fields // 500]
    yield "HLEN on dr, ms", 1000 * timed(lambda: require(copy.hlen("hash") == fields, "HLEN"))
    yield "HGET on dr, mean ms", 1000 * timed(get_each) / len(sample)
    yield "HSCAN on dr, s", timed(
        lambda: require(dict(copy.hscan_iter("hash", count=1000)) == expected, "HSCAN"))
    yield "HGETALL on dr, s", timed(lambda: require(copy.hgetall("hash") == expected, "HGETALL"))
    yield "DEL, ms", 1000 * timed(lambda: require(source.delete("hash") == 1, "DEL"))
    source.hset("hash", "one", "1")
    yield "HGETALL of its successor, ms", 1000 * timed(
        lambda: require(source.hgetall("hash") == {b"one": b"1"}, "no field outlives DEL"))
    yield from peaks(rig)


def skew(rig: Rig, seconds: int) -> Figures:
    for name, factor in (("even", 1), ("one log at 20x the mean", 52)):
        # Of 32 logs, one with 52 times another's rate has 20 times the mean.
        report, record = rig.write("--rate", 50_000, "--skew", factor, "--seconds", seconds)
        rig.check("dr", record)
        yield f"{name}, write p99 ms", report["write_ms"]["p99"]
        yield f"{name}, worst lag p99 ms", report["worst_lag_ms"]["p99"]


def idle(rig: Rig, seconds: int) -> Figures:
    def totals() -> list[float]:
        return [rig.cpu_seconds() * 100, rig.written_bytes() / 1024, rig.stored_bytes() / 1024,
                rig.link_bytes() / 1024]

    time.sleep(3)
    start, before = time.monotonic(), totals()
    time.sleep(seconds)
    took, after = time.monotonic() - start, totals()
    names = ("CPU of all servers, % of a core", "disk writes, KiB/s", "disk growth, KiB/s",
             "link, KiB/s")
    for name, first, last in zip(names, before, after):
        yield name, (last - first) / took
    yield from peaks(rig)


def link_cut(rig: Rig, seconds: int) -> Figures:
    """Alternates, so that a machine's moods fall on both sides."""
    flags = ("--rate", 20_000, "--seconds", seconds / 3, "--lag", "none")
    runs: dict[str, list[Json]] = {"healthy": [], "cut": []}
    for _ in range(5):
        runs["healthy"].append(rig.write(*flags)[0])
        with rig.link_cut():
            report, record = rig.write(*flags)
        runs["cut"].append(report)
        rig.await_mirrored("primary", "dr")
        rig.check("dr", record)
    for percentile in ("p50", "p99"):
        for name, reports in runs.items():
            median = sorted(report["write_ms"][percentile] for report in reports)[2]
            yield f"{name}, write {percentile} ms", median


def fill(rig: Rig, keys: int) -> tuple[int, Path]:
    rate = min(keys, 250_000)
    report, record = rig.write("--hot-percent", 0, "--rate", rate, "--seconds", keys / rate)
    return report["acknowledged"], record


def reads_of(rig: Rig, site: str, record: Path, name: str) -> Figures:
    flags = ("--read", record, "--seconds", 2)
    yield from latency(f"{name}, one at a time", rig.bench(site, *flags, *ONE_AT_A_TIME))
    unpaced = rig.bench(site, *flags, "--rate", 0)
    yield f"{name}, pipelined, a second", unpaced["acknowledged_per_second"]


def scan_all(rig: Rig, site: str, keys: int) -> None:
    found = [key for node in rig.owners(site) for key in rig.client(node).scan_iter(count=1000)]
    require(len(set(found)) == keys, "SCAN misses no key")


def read_log(rig: Rig, site: str) -> float:
    start = time.monotonic()
    lines = rig.verb(site, "log", "read", "--log", 0).splitlines()
    took = time.monotonic() - start
    first, last = (json.loads(line)["position"] for line in (lines[0], lines[-1]))
    require(last - first + 1 == len(lines), "a log has no gaps")
    return len(lines) / took


def reads(keys: int, rig: Rig, _: int) -> Figures:
    keys, record = fill(rig, keys)
    for site in ("primary", "dr"):
        yield f"{site}, log read, entries a second", read_log(rig, site)
        rig.verb(site, "checkpoint")
    yield from peaks(rig, ", writing")
    rig.restart()
    for site in ("primary", "dr"):
        yield from reads_of(rig, site, record, f"{site}, cold")
        rig.check(site, record)
        yield from reads_of(rig, site, record, f"{site}, read before")
        yield f"{site}, SCAN, keys a second", keys / timed(partial(scan_all, rig, site, keys))
    yield from peaks(rig, ", reading")
    rig.restart()
    rig.kill(rig.owners("dr"))
    wait_until(rig.pair.cluster("dr").ends, "other nodes take over")
    yield from reads_of(rig, "dr", record, "dr, cold, 4 nodes down")
    rig.check("dr", record)


def misses(rig: Rig, _: int) -> Figures:
    """Each owner holds five times its cache, so most reads go to the holders."""
    def measure(site: str, name: str) -> Figures:
        rig.bench(site, "--read", record, "--seconds", 1, "--rate", 0)
        yield from latency(f"{name}, one at a time",
                           rig.bench(site, "--read", record, "--seconds", 2, *ONE_AT_A_TIME))
        before = rig.cpu_seconds()
        report = rig.bench(site, "--read", record, "--seconds", 4, "--rate", 0)
        used = rig.cpu_seconds() - before
        yield f"{name}, pipelined, a second", report["acknowledged_per_second"]
        yield f"{name}, CPU of all servers, us a read", 1e6 * used / report["acknowledged"]

    def verify() -> float:
        return timed(lambda: rig.verb("primary", "verify", "--peer", "dr"))

    record = fill(rig, 16_000_000)[1]
    for site in ("primary", "dr"):
        rig.verb(site, "checkpoint")
    rig.restart()
    yield from measure("primary", "primary")
    yield from measure("dr", "dr")
    yield "verify, s", verify()
    owners = rig.owners("dr")
    others = [node for node in rig.nodes("dr") if node not in owners]
    for name, dead in (("dr, 1 node down", others[:1]), ("dr, 4 nodes down", others[1:4])):
        rig.kill(dead)
        yield from measure("dr", name)
    yield "verify, 4 nodes down, s", verify()
    yield from peaks(rig)


def pause_of_switchover(rig: Rig, source: str, target: str) -> float:
    """The longest that a log takes no write on either site. Checks that none is lost."""
    clients = {key: [rig.client_for(site, key) for site in (source, target)] for key in PROBES}
    counts = {key: clients[key][0].incr(key) for key in PROBES}
    written_at = dict.fromkeys(PROBES, time.monotonic())
    moved: set[str] = set()
    longest = 0.0
    command = rig.pair.cluster(source).command("switchover", "--to", target)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as switchover:
        while len(moved) < len(PROBES):
            require(switchover.poll() in (None, 0), "switchover succeeds")
            for key in PROBES:
                for client in clients[key]:
                    with suppress(redis.ReadOnlyError):
                        require(client.incr(key) == counts[key] + 1, "a counter goes on")
                        counts[key] += 1
                        longest = max(longest, time.monotonic() - written_at[key])
                        written_at[key] = time.monotonic()
                        if client is clients[key][1]:
                            moved.add(key)
    require(switchover.returncode == 0, "switchover succeeds")
    return longest


def use_every_log(rig: Rig, site: str) -> None:
    """INCR reads, so this waits for each log's state too."""
    def increments(key: str) -> bool:
        with suppress(redis.RedisError):
            return bool(rig.client_for(site, key).incr(key))
        return False

    for key in PROBES:
        wait_until(partial(increments, key), f"{site} takes writes")


def operations(keys: int, rig: Rig, _: int) -> Figures:
    record = fill(rig, keys)[1]
    export = ("--export", rig.folder / "lost.jsonl")
    yield "verify, s", timed(lambda: rig.verb("primary", "verify", "--peer", "dr"))
    yield "switchover, pause in s", pause_of_switchover(rig, "primary", "dr")
    yield "switchover back, pause in s", pause_of_switchover(rig, "dr", "primary")
    yield from peaks(rig, ", so far")
    yield "restart of both sites, s", rig.restart() + timed(lambda: use_every_log(rig, "primary"))
    rig.await_mirrored("primary", "dr")

    with rig.link_cut():
        stranded = rig.write("--rate", 10_000, "--seconds", 1, "--lag", "none")[0]
        dead = rig.owners("dr")
        rig.kill(dead)
        yield "promotion with 4 owners just killed, s", (
            timed(lambda: rig.verb("dr", "promote", "--yes"))
            + timed(lambda: use_every_log(rig, "dr")))
    rig.check("dr", record)
    rig.launcher.start(*(node["name"] for node in dead))
    yield "rejoin with 10,000 stranded writes, s", (
        timed(lambda: rig.verb("primary", "rejoin", "--from", "dr", *export))
        + timed(lambda: rig.await_mirrored("dr", "primary")))
    require(len(export[1].read_text().splitlines()) == stranded["acknowledged"], "all exported")
    export[1].unlink()

    # With its log trimmed, the source has to copy its rows.
    rig.verb("dr", "checkpoint")
    yield "seeding, s", (
        timed(lambda: rig.verb("primary", "rejoin", "--from", "dr", "--reseed", *export))
        + timed(lambda: rig.await_mirrored("dr", "primary")))
    rig.check("primary", record)
    yield from peaks(rig, ", since the restart")


def tenfold(memory_mib: int, rig: Rig, _: int) -> Figures:
    size, mib_per_second = 4096, 64
    with rig.link_cut():
        report, record = rig.write(
            "--workload", "blobs", "--value-bytes", size, "--hot-percent", 0, "--lag", "none",
            "--rate", mib_per_second * MIB // size, "--seconds", 10 * memory_mib / mib_per_second)
    yield "written with the link cut, MiB", report["acknowledged"] * size / MIB
    yield from latency("write", report)
    yield "catch-up, MiB/s", 10 * memory_mib / timed(lambda: rig.await_mirrored("primary", "dr"))
    yield from reads_of(rig, "dr", record, "dr")
    rig.check("dr", record)
    yield "verify, s", timed(lambda: rig.verb("primary", "verify", "--peer", "dr"))
    yield from peaks(rig)


CASES = {
    **{name: Case(partial(writes, name))
       for name in ("payments", "counters", "setnx", "hashes", "transactions")},
    "blobs-4k": Case(partial(blobs, 4096), settings=["log.retention=0"]),
    "blobs-1m": Case(partial(blobs, MIB), settings=["log.retention=0"]),
    "blobs-16m": Case(partial(blobs, 16 * MIB), settings=["log.retention=0"]),
    "blobs-flood": Case(partial(flood, ("--connections", 2, "--hot-percent", 0)),
                        logs=1, settings=["log.retention=0"]),
    "blobs-flood-16": Case(
        partial(flood, ("--connections", 4, "--hot-percent", 100, "--hot-keys", 64)),
        logs=16, settings=["log.retention=0"]),
    "blobs-crowd": Case(crowd, logs=1, settings=["log.retention=0"]),
    "blobs-crowd-16": Case(crowd, logs=16, settings=["log.retention=0"]),
    "mixed-1m": Case(partial(mixed, MIB), logs=8, settings=["log.retention=0"]),
    "mixed-16m": Case(partial(mixed, 16 * MIB), logs=8, settings=["log.retention=0"]),
    "hash-1k": Case(partial(big_hash, 1000)),
    "hash-1m": Case(partial(big_hash, 1_000_000)),
    "skew": Case(skew, logs=32),
    "idle-4": Case(idle),
    "idle-256": Case(idle, logs=256),
    "link-cut": Case(link_cut),
    "reads-10k": Case(partial(reads, 10_000)),
    "reads-4m": Case(partial(reads, 4_000_000)),
    "misses": Case(misses, settings=["storage.memory=256MiB", "log.retention=0"]),
    "operations-10k": Case(partial(operations, 10_000)),
    "operations-4m": Case(partial(operations, 4_000_000)),
    "tenfold": Case(partial(tenfold, 128), settings=["storage.memory=128MiB", "log.retention=0"]),
    "tenfold-default": Case(tenfold_default, logs=1, settings=["log.retention=0"]),
}
