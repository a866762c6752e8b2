#!/usr/bin/python3
"""Lag, failover, CPU, rates and overload, on one machine and any build.

  bench/targets.py                                 every row at full size, on about 32 cores
  bench/targets.py stutter kill --scale 0.1 --seconds 20 --fill 0.1      on a few cores

  healthy    20 + 40 nodes at 100,000 writes a second
  stutter    the same, and then with a tenth of each site stuttering while a disk is rebuilt
  kill       the same, while owners and landers on each site and a plain holder die and return
  pause      the same with SIGSTOP
  faults     healthy, kill, pause and stutter, in turn after one fill
  overload   the same nodes, offered twice what they can take
  cpu        32 + 16 nodes at 160,000 a second
  mixed      the same, with a tenth of the requests payments
  reads      mixed, and then the same with one GET for ten writes
  gets       8 + 16 nodes at 40,000 a second: what those GETs cost; then a lone reader of each log
  logs       mixed, with 320 logs: a connection for each log, and then for each node
  busy       4 + 16 nodes and 40 logs, at 50,000 a second on each node
  promoted   4 logs at 50,000 a second on 18 nodes, and then on their standby, once promoted
  branch     healthy, with and without a branch at a tenth of the load; the time to make one
  backup     healthy, with and without a backup that takes bases, or follows
  agents     MB/s of backing up 4 GB and of restoring it, with 1, 2 and 4 agents
  many       400 + 200 nodes at 100,000 a second, with one lost
  thousand   each node's work among 100 and 1,000 nodes; then each site loses a failure domain
  rate       one log with 2,048 and 16,000 writes in flight, beside Valkey and Kvrocks
  single     one log: its CPU at 50,000 a second beside Valkey's, and its top mixed rate
  light      one log at 5,000 a second, and a lone client
  confirmed  a confirming user's wait: 20 + 40 nodes at 100,000 a second, and one write a log
"""

import argparse
import json
import os
import re
import signal
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import partial
from statistics import mean

from backups import backup_rates, running_agent
from harness import Json, describe_worst, scrape, slowed, stages_between, stolen, stuttering
from rig import Rig, require, wait_until
from systems import KvrocksNoSync, Setup, System, Valkey, compaction_seconds, cpu_seconds, sockets
from table import Figures, common_options, has_peer, tabulating

SITES = ("primary", "dr")
SETTLING_SECONDS = 10
IN_FLIGHT = (2048, 16_000)  # For each log, in unpaced runs.
FAULT_AT, RETURN_AT, FAULT_RUN_SECONDS = 1, 5, 9
MIXED = ("--txn-percent", 10)
READS = ("--read-percent", 10)

# Given the run's start, it does things to the pair meanwhile.
Meddling = Callable[[float], object]


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def worst_lag(run: Json, first_second: int, end_second: int | None) -> float:
    ticks = round(1000 / run["series"]["tick_ms"])
    return float(max(run["series"]["worst_lag_ms"][first_second * ticks:
                                                   end_second and end_second * ticks]))


def lag_p99(run: Json) -> float:
    require(run["kept_up"], "the load is acknowledged in time")
    return float(run["worst_lag_ms"]["p99"])


def lag_figures(run: Json) -> Figures:
    yield "worst log's lag, p99 ms", run["worst_lag_ms"]["p99"]
    yield "worst log's lag, max ms", run["worst_lag_ms"]["max"]
    yield "lag per write, p50 ms", run["lag_ms"]["p50"]
    yield "lag per write, p99 ms", run["lag_ms"]["p99"]
    yield "write p50, ms", run["write_ms"]["p50"]
    yield "write p99, ms", run["write_ms"]["p99"]
    yield "CPU us a write, primary", run["cpu_us"]["primary"]
    yield "CPU us a write, DR", run["cpu_us"]["dr"]
    yield "CPU us a write, both sites", sum(run["cpu_us"].values())
    yield "of which compaction", run["compaction_us"]
    yield "link bytes a write", run["link_bytes"]
    yield "stages", describe_worst(run["stages"])
    if not run["kept_up"]:
        yield "INVALID", f"the load was not all acknowledged in time; {run['unknown']} unknown"


@dataclass
class Pair:
    rig: Rig
    rate: int
    options: argparse.Namespace

    def metrics(self) -> dict[tuple[str, int], str]:
        nodes = [node for site in SITES for node in self.rig.nodes(site)]
        with ThreadPoolExecutor(8) as pool:
            found = pool.map(lambda node: scrape(f"http://{node['http']}"), nodes)
        return {(node["name"], node["pid"]): text for node, text in zip(nodes, found)}

    def cpu(self, seconds: Callable[[int], float]) -> dict[tuple[str, int], float]:
        return {(one["cluster"], one["pid"]): seconds(one["pid"])
                for one in self.rig.pair.processes() if one["kind"] != "link"}

    def cpu_meter(self, seconds: Callable[[int], float]) -> Callable[[], dict[str, float]]:
        """Gives the seconds that each site has used since this call."""
        def read() -> dict[str, float]:
            sites = dict.fromkeys(SITES, 0.0)
            for process, used in self.cpu(seconds).items():
                sites[process[0]] += max(used - before.get(process, 0), 0)
            return sites

        before = self.cpu(seconds)
        return read

    def load(self, seconds: int, *flags: object, meddle: Meddling = lambda start: None) -> Json:
        rig, record = self.rig, self.rig.folder / "run.rec"
        metrics, link = self.metrics(), rig.link_bytes()
        compaction, cpu = self.cpu_meter(compaction_seconds), self.cpu_meter(cpu_seconds)
        start = time.time() + 1 + rig.setup.logs / 100
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(
                rig.run_bench, *rig.primary, "--rate", self.rate, "--seconds", seconds, "--json",
                "--series", "--start-at", f"{start:.3f}", "--record", record, "--drain-seconds",
                120, "--timeout-seconds", 120, "--burst-ms", self.options.burst_ms, *flags,
                *["--by-node"] * self.options.by_node)
            meddle(start)
        run: Json = json.loads(loading.result())
        done = run["acknowledged"]
        run["cpu_us"] = {site: used * 1e6 / done for site, used in cpu().items()}
        run["compaction_us"] = sum(compaction().values()) * 1e6 / done
        run["link_bytes"] = (rig.link_bytes() - link) / done
        run["stages"] = {node[0]: stages_between(metrics.get(node, ""), text)
                         for node, text in self.metrics().items()}
        require(run["covered"] == done, f"DR covered {run['covered']} of {done} writes")
        if not self.options.no_check:
            rig.run_bench(*rig.replica, "--check", record, "--timeout-seconds", 120)
        return run

    def await_rest(self) -> None:
        """Until every node is up, and no log has moved for two seconds."""
        def places() -> list[object]:
            return [(log["owner"], log.get("epoch")) for status in map(self.rig.status, SITES)
                    for log in status["logs"] + status.get("streams", [])]

        def at_rest() -> bool:
            before = places()
            time.sleep(2)
            return before == places() and all(
                node["state"] == "up" for site in SITES for node in self.rig.status(site)["nodes"])

        wait_until(at_rest, "the pair comes to rest")

    def lose_disk(self, node: Json, moment: float) -> None:
        sleep_until(moment)
        self.rig.kill([node])
        wait_until(lambda: any(one["name"] == node["name"] and one["state"] == "down"
                               for one in self.rig.status("dr")["nodes"]), "it is seen to be down")
        self.rig.verb("dr", "nodes", "evict", node["name"])

    def lose_domain(self, site: str, moment: float) -> None:
        listed = tomllib.loads((self.rig.folder / f"{site}.toml").read_text())["nodes"]
        names = {node["name"] for node in listed if node["domain"] == listed[0]["domain"]}
        sleep_until(moment)
        self.rig.kill([node for node in self.rig.nodes(site) if node["name"] in names])

    def work_of_a_node(self, seconds: int) -> Figures:
        run = self.load(seconds)
        for site in SITES:
            pids = [node["pid"] for node in self.rig.nodes(site)]
            yield (f"{site}: mean CPU with etcd's, % of a core",
                   run["cpu_us"][site] * run["acknowledged"] / 1e4 / seconds / len(pids))
            yield f"{site}: peak MiB", self.rig.peak_mib(site)
            yield f"{site}: mean sockets", mean(map(sockets, pids))
            yield f"{site}: most sockets", max(map(sockets, pids))
        yield "worst log's lag, p99 ms", run["worst_lag_ms"]["p99"]

    def victim(self, role: str, turn: int) -> Json | None:
        site = "primary" if role.startswith("primary-") else "dr"
        status = self.rig.status(site)
        owners = {log["owner"] for log in status["logs"]}
        landers = {stream["owner"] for stream in status.get("streams", [])}
        nodes = self.rig.nodes(site)
        names = {"lander": landers, "primary-lander": landers & owners,
                 "dr-holder": {node["name"] for node in nodes} - owners - landers}.get(role, owners)
        fitting = [node for node in nodes if node["name"] in names]
        return fitting[turn % len(fitting)] if fitting else None

    def interrupt(self, node: Json, kill: bool, start: float) -> None:
        sleep_until(start + FAULT_AT)
        os.kill(node["pid"], signal.SIGKILL if kill else signal.SIGSTOP)
        sleep_until(start + RETURN_AT)
        if kill:
            self.rig.launcher.start(node["name"])
        else:
            os.kill(node["pid"], signal.SIGCONT)

    def upsets(self) -> Counter[str]:
        """How often each of these has happened so far."""
        shunned = {f"nodes shunned for their {symptom}": f"this node is shunned: its {symptom}"
                   for symptom in ("cpu", "disk", "network")}
        patterns = {"false deaths": r"mark\w* \S+ down", **shunned, "logs moved": "handed to"}
        return Counter({what: self.count_in_logs(pattern) for what, pattern in patterns.items()})

    @contextmanager
    def robbed(self, share: float) -> Iterator[None]:
        """Each node is stopped for this share of the time, in turns of its own."""
        with ExitStack() as slowing:
            for site in SITES if share else ():
                for node in self.rig.nodes(site):
                    slowing.enter_context(slowed([node["pid"]], stolen(node["name"], share)))
            yield

    def count_in_logs(self, pattern: str) -> int:
        return sum(len(re.findall(pattern, log.read_text(errors="replace")))
                   for log in (self.rig.folder / "logs").glob("*.log"))


@dataclass
class Rows:
    setup: Setup
    options: argparse.Namespace

    @contextmanager
    def pair(self, primary: int, dr: int, rate: int, fill: bool = True,
             logs_a_node: int = 1) -> Iterator[Pair]:
        scale = self.options.scale
        nodes = max(round(primary * scale), min(primary, 5))
        logs = nodes * (self.options.logs_a_node or logs_a_node)
        with (rig := Rig(replace(self.setup, primary_nodes=nodes, logs=logs,
                                 dr_nodes=max(round(dr * scale), min(dr, 18))))):
            if writes := round(fill * self.options.fill * 1e6 * nodes):
                rig.run_bench(*rig.primary, "--rate", 0, "--requests", writes, "--drain-seconds",
                              600, "--timeout-seconds", 600)
            pair = Pair(rig, round(rate * scale), self.options)
            pair.await_rest()
            yield pair

    def healthy(self) -> Figures:
        with self.pair(20, 40, 100_000) as pair:
            yield from lag_figures(pair.load(self.options.seconds))

    def branch(self) -> Figures:
        def create(*at: str) -> tuple[str, float]:
            began = time.time()
            made = json.loads(pair.rig.verb("dr", "branch", "create", "drill", "--json", *at))
            return made["addresses"][0], time.time() - began

        def time_to_create(*at: str) -> float:
            took = create(*at)[1]
            pair.rig.verb("dr", "branch", "drop", "drill")
            return took

        def drill(address: str, start: float) -> None:
            pair.rig.run_bench("--server", address, "--rate", pair.rate // 10, "--seconds", seconds,
                               "--start-at", f"{start:.3f}", "--lag", "none")

        seconds = self.options.seconds
        with self.pair(20, 40, 100_000, fill=False) as pair:
            for tenths in (1, 9):
                writes = round(tenths * self.options.fill * 1e5 * pair.rig.setup.logs)
                pair.rig.bench("primary", "--rate", 0, "--requests", writes)
                yield (f"seconds to make one after {writes:,} more writes",
                       " ".join(f"{time_to_create():.1f}" for _ in range(3)))
            alone, beside = [], []
            for _ in range(3):
                alone.append(lag_p99(pair.load(seconds)))
                beside.append(lag_p99(pair.load(seconds, meddle=partial(drill, create()[0]))))
                pair.rig.verb("dr", "branch", "drop", "drill")
            yield "worst log's lag p99 alone, ms", " ".join(f"{ms:.0f}" for ms in alone)
            yield "beside a branch", " ".join(f"{ms:.0f}" for ms in beside)
            took: list[float] = []
            for at in map(str.split, ["", f"--at {5 * seconds}s"]):
                run = pair.load(10, meddle=lambda start: took.append(time_to_create(*at)))
                yield f"seconds to make one under load {' '.join(at)}", took[-1]
                yield f"lag meanwhile {' '.join(at)}, max ms", run["worst_lag_ms"]["max"]

    def backup(self) -> Figures:
        lags: dict[str, list[float]] = {"alone": [], "during a base": [], "beside a follower": []}
        with self.pair(20, 40, 100_000) as pair:
            for _ in range(3):
                lags["alone"].append(lag_p99(pair.load(self.options.seconds)))
                for what, follows in (("during a base", False), ("beside a follower", True)):
                    with running_agent(pair.rig, follows):
                        lags[what].append(lag_p99(pair.load(self.options.seconds)))
        for what, runs in lags.items():
            yield f"worst log's lag p99 {what}, ms", " ".join(f"{ms:.0f}" for ms in runs)

    def agents(self) -> Figures:
        with self.pair(8, 18, 0, fill=False, logs_a_node=4) as pair:
            yield from backup_rates(pair.rig, round(self.options.fill * 4e9),
                                    checks=not self.options.no_check)

    def stutter(self) -> Figures:
        with self.pair(20, 40, 100_000) as pair:
            yield from self.stutter_in(pair, pair.load(self.options.seconds))

    def stutter_in(self, pair: Pair, healthy: Json) -> Figures:
        def meddle(start: float) -> None:
            with ExitStack() as slowing:
                for site in SITES:
                    nodes = pair.rig.nodes(site)
                    for node in nodes[1::10]:
                        slowing.enter_context(slowed([node["pid"]], stuttering(node["name"])))
                pair.lose_disk(pair.rig.nodes("dr")[0], start + FAULT_AT)
                sleep_until(start + seconds)

        seconds = SETTLING_SECONDS + self.options.seconds
        run = pair.load(seconds, "--from", SETTLING_SECONDS, meddle=meddle)
        yield from lag_figures(run)
        yield "worst log's lag in the first 10 s, ms", worst_lag(run, 0, SETTLING_SECONDS)
        if not healthy["kept_up"]:
            yield "INVALID", "the healthy load was not all acknowledged in time"
        for what, field in (("worst log's lag", "worst_lag_ms"), ("write", "write_ms")):
            yield f"{what} p99 when healthy, ms", healthy[field]["p99"]
            yield f"{what} p99, in times that", run[field]["p99"] / healthy[field]["p99"]

    def failover(self, pair: Pair, kill: bool) -> Figures:
        runs = []
        for role in self.options.victims:
            of_role = []
            for turn in range(self.options.repeats):
                if node := pair.victim(role, turn):
                    of_role.append(pair.load(FAULT_RUN_SECONDS,
                                             meddle=partial(pair.interrupt, node, kill)))
                    pair.await_rest()
            if not of_role:
                yield role, "there is none"
                continue
            yield (f"{role}: worst log's lag, ms",
                   max(worst_lag(run, FAULT_AT, RETURN_AT) for run in of_role))
            yield (f"{role}: the same on its return",
                   max(worst_lag(run, RETURN_AT, None) for run in of_role))
            yield f"{role}: longest write, ms", max(run["write_ms"]["max"] for run in of_role)
            runs += of_role
        require(runs, "some node has such a role")
        worst = max(runs, key=lambda run: worst_lag(run, FAULT_AT, None))
        yield "any node: worst log's lag, ms", worst_lag(worst, FAULT_AT, None)
        yield "compaction, CPU us a write", mean(run["compaction_us"] for run in runs)
        yield "writes refused or never sent", sum(run["refused"] + run["unsent"] for run in runs)
        yield "unknown outcomes", sum(run["unknown"] for run in runs)
        yield "stages of that run", describe_worst(worst["stages"], "max")

    def kill(self) -> Figures:
        with self.pair(20, 40, 100_000) as pair:
            yield from self.failover(pair, kill=True)

    def pause(self) -> Figures:
        with self.pair(20, 40, 100_000) as pair:
            yield from self.failover(pair, kill=False)

    def faults(self) -> Figures:
        with self.pair(20, 40, 100_000) as pair:
            healthy = pair.load(self.options.seconds)
            parts = {"healthy": lag_figures(healthy), "kill": self.failover(pair, kill=True),
                     "pause": self.failover(pair, kill=False),
                     "stutter": self.stutter_in(pair, healthy)}
            for part, figures in parts.items():
                yield from ((f"{part}: {what}", figure) for what, figure in figures)

    def overload(self) -> Figures:
        def top_rate(in_flight: int) -> int:
            return int(pair.load(seconds, "--pipeline", in_flight)["acknowledged_per_second"])

        seconds = min(self.options.seconds, 20)
        with self.pair(20, 40, 0, fill=False) as pair, pair.robbed(self.options.steal):
            before = pair.upsets()
            peak, in_flight = max((top_rate(depth), depth) for depth in IN_FLIGHT)
            # The backlog must press on the servers, and not wait in the client.
            run = replace(pair, rate=2 * peak).load(seconds, "--connections", 4,
                                                    "--pipeline", 1_000_000)
            yield "the peak, writes a second", peak
            yield "done at twice that, % of it", run["acknowledged_per_second"] / peak * 100
            # The first peak is that of empty sites, which have little to compact.
            later_peak = top_rate(in_flight)
            yield "the peak just afterwards", later_peak
            yield "done, % of that", run["acknowledged_per_second"] / later_peak * 100
            yield from ((what, count - before[what]) for what, count in pair.upsets().items())
            yield "unknown outcomes", run["unknown"]
            yield "the clients' errors", json.dumps(run["error_examples"])
            yield "worst log's lag, max ms", run["worst_lag_ms"]["max"]
            yield "the same until the clients' backlog is done", worst_lag(run, 0, None)
            yield "stages", describe_worst(run["stages"])

    def cpu(self) -> Figures:
        with self.pair(32, 16, 160_000) as pair:
            yield from lag_figures(pair.load(self.options.seconds))

    def mixed(self) -> Figures:
        with self.pair(32, 16, 160_000) as pair:
            yield from lag_figures(pair.load(self.options.seconds, *MIXED))

    def reads(self) -> Figures:
        with self.pair(32, 16, 160_000) as pair:
            yield from lag_figures(pair.load(self.options.seconds, *MIXED))
            run = pair.load(self.options.seconds, *MIXED, *READS)
            yield from ((f"with reads: {what}", figure) for what, figure in lag_figures(run))
            yield "read p99, ms", run["read_ms"]["p99"]

    def gets(self) -> Figures:
        seconds = self.options.seconds
        with self.pair(8, 16, 40_000) as pair:
            without, run = pair.load(seconds), pair.load(seconds, *READS)
            require(without["kept_up"] and run["kept_up"], "the load is answered in time")
            more = run["cpu_us"]["primary"] - without["cpu_us"]["primary"]
            yield "CPU us a GET", more * run["acknowledged"] / run["reads_answered"]
            yield "read p50, ms", run["read_ms"]["p50"]
            yield "read p99, ms", run["read_ms"]["p99"]
            lone = json.loads(pair.rig.run_bench(
                *pair.rig.primary, "--read", pair.rig.folder / "run.rec", "--rate", 0, "--pipeline",
                1, "--seconds", 2, "--json"))
            yield "a lone reader: p50, ms", lone["write_ms"]["p50"]

    def logs(self) -> Figures:
        with self.pair(32, 16, 160_000, logs_a_node=10) as pair:
            yield from lag_figures(pair.load(self.options.seconds, *MIXED))
            run = pair.load(self.options.seconds, *MIXED, "--by-node")
            yield from ((f"by node: {what}", figure) for what, figure in lag_figures(run))

    def busy(self) -> Figures:
        with self.pair(4, 16, 200_000, logs_a_node=10) as pair:
            yield from lag_figures(pair.load(self.options.seconds))

    def promoted(self) -> Figures:
        def serve(site: str) -> Figures:
            cpu = Pair(rig, rate, self.options).cpu_meter(cpu_seconds)
            run = rig.bench(site, "--rate", rate, "--seconds", self.options.seconds,
                            "--lag", "none")
            yield f"{site}: write p50, ms", run["write_ms"]["p50"]
            yield f"{site}: write p99, ms", run["write_ms"]["p99"]
            yield f"{site}: CPU us a write", cpu()[site] * 1e6 / run["acknowledged"]

        rate = round(50_000 * self.options.scale)
        with (rig := Rig(replace(self.setup, primary_nodes=18, dr_nodes=18, logs=4))):
            yield from serve("primary")
            rig.await_mirrored("primary", "dr")
            rig.kill(rig.nodes("primary"))
            rig.verb("dr", "promote", "--yes")
            yield from serve("dr")

    def many(self) -> Figures:
        def meddle(start: float) -> None:
            pair.lose_disk(pair.rig.owners("dr")[0], start + self.options.seconds / 3)

        with self.pair(400, 200, 100_000, fill=False) as pair:
            yield from lag_figures(pair.load(self.options.seconds, meddle=meddle))

    def thousand(self) -> Figures:
        def meddle(start: float) -> None:
            pair.lose_domain("dr", start + FAULT_AT)
            pair.lose_domain("primary", start + RETURN_AT)

        racked = replace(self, setup=replace(self.setup, domains=11))
        for primary, dr in ((67, 33), (667, 333)):
            with racked.pair(primary, dr, 50 * primary, fill=False) as pair:
                size = f"{pair.rig.setup.primary_nodes + pair.rig.setup.dr_nodes:,} nodes"
                for what, figure in pair.work_of_a_node(self.options.seconds):
                    yield f"{size}, {what}", figure
                run = pair.load(FAULT_RUN_SECONDS, meddle=meddle)
            yield f"{size}, a DR domain lost: worst lag, ms", worst_lag(run, FAULT_AT, RETURN_AT)
            yield f"{size}, then a primary one", worst_lag(run, RETURN_AT, None)
            yield f"{size}, writes covered meanwhile", run["covered"]
        yield "stages", describe_worst(run["stages"], "max")

    def one_log(self, kind: type[System], *flags: object) -> Json:
        with kind(self.setup) as system:
            record = system.folder / "run.rec"
            cpu = system.cpu_seconds()
            run: Json = json.loads(system.run_bench(
                *system.primary, "--seconds", min(self.options.seconds, 30), "--json", "--record",
                record, "--drain-seconds", 120, "--timeout-seconds", 120, *flags))
            run["cpu_us"] = (system.cpu_seconds() - cpu) * 1e6 / run["acknowledged"]
            require(run["covered"] == run["offered"], f"every write mirrored: {run}")
            if not self.options.no_check:
                system.run_bench(*system.replica, "--check", record)
        return run

    def rate(self) -> Figures:
        kinds = (("Valkey", Valkey), ("unsynced Kvrocks", KvrocksNoSync))
        peers = {name: kind for name, kind in kinds if has_peer(self.options, kind.program)}
        for in_flight in IN_FLIGHT:
            def top(kind: type[System]) -> Json:
                return self.one_log(kind, "--rate", 0, "--pipeline", in_flight // kind.connections)

            ours = top(Rig)
            yield f"{in_flight:,} in flight: writes a second", ours["acknowledged_per_second"]
            yield f"{in_flight:,} in flight: worst lag, max ms", ours["worst_lag_ms"]["max"]
            for name, kind in peers.items():
                theirs = top(kind)["acknowledged_per_second"]
                yield f"{in_flight:,} in flight: {name}'s rate", theirs
                yield (f"{in_flight:,} in flight: times {name}'s",
                       ours["acknowledged_per_second"] / theirs)

    def single(self) -> Figures:
        yield "CPU us a write at 50,000 a second", self.one_log(Rig, "--rate", 50_000)["cpu_us"]
        if has_peer(self.options, Valkey.program):
            yield "Valkey's", self.one_log(Valkey, "--rate", 50_000)["cpu_us"]
        for in_flight in IN_FLIGHT:
            run = self.one_log(Rig, "--rate", 0, "--pipeline", in_flight, *MIXED)
            yield f"{in_flight:,} in flight: mixed, a second", run["acknowledged_per_second"]

    def light(self) -> Figures:
        run = self.one_log(Rig, "--rate", 5000, "--burst-ms", 0.2)
        yield "write p50 at 5,000 a second, ms", run["write_ms"]["p50"]
        yield "write p99 at 5,000 a second, ms", run["write_ms"]["p99"]
        run = self.one_log(Rig, "--rate", 0, "--pipeline", 1)
        yield "a lone client, writes a second", run["acknowledged_per_second"]
        yield "a lone client, write p99 ms", run["write_ms"]["p99"]

    def confirmed(self) -> Figures:
        with self.pair(20, 40, 100_000, fill=False) as pair:
            password = ("--password-file", pair.rig.folder / "payments.password")
            pair.rig.verb("primary", "user", "add", "payments", "--access", "read-write",
                          "--confirm", *password)
            time.sleep(2)  # Each node reads the changed file within a second.
            loads = {"under load": ("--rate", pair.rate), "singly": ("--rate", 0, "--pipeline", 1)}
            for name, load in loads.items():
                run = pair.rig.bench("primary", "--user", "payments", *password, *load,
                                     "--seconds", self.options.seconds, "--lag", "none")
                yield f"{name}: confirmed write p50, ms", run["write_ms"]["p50"]
                yield f"{name}: confirmed write p99, ms", run["write_ms"]["p99"]


def main() -> None:
    rows = ["healthy", "stutter", "kill", "pause", "faults", "overload", "cpu", "mixed", "reads",
            "gets", "logs", "busy", "promoted", "branch", "backup", "agents",
            "many", "thousand", "rate", "single", "light", "confirmed"]
    victims = ["primary-owner", "primary-lander", "dr-owner", "lander", "dr-holder"]
    parser = common_options(__doc__, rows, seconds=90)
    add = parser.add_argument
    add("--scale", type=float, default=1,
        help="multiplies rates and nodes, of which 5 + 18 at least remain (%(default)s)")
    add("--fill", type=float, default=1,
        help="millions of writes that each node takes first, so that it compacts (%(default)s)")
    add("--burst-ms", type=float, default=1, help="as for harbor bench (%(default)s)")
    add("--logs-a-node", type=int, help="in place of the row's own number")
    add("--by-node", action="store_true", help="as for harbor bench")
    add("--steal", type=float, default=0,
        help="the share of the time for which overload stops each node (%(default)s)")
    add("--victims", nargs="+", choices=victims, default=victims, help="of kill and pause")
    add("--repeats", type=int, default=1, help="victims of each kind (%(default)s)")
    options = parser.parse_args()
    if min(options.scale, options.seconds, options.repeats) <= 0:
        parser.error("--scale, --seconds and --repeats must be above 0")
    if not 0 <= options.steal < 1:
        parser.error("--steal must be at least 0, and below 1")
    with tabulating(options) as (table, setup):
        for row in options.rows:
            table.measure(row, getattr(Rows(setup, options), row))


if __name__ == "__main__":
    main()
