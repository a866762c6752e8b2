#!/usr/bin/python3
"""What one stalled, silent or killed node does to each figure of lag.

It starts 10 + 18 nodes with 7 logs over a 40 ms link, so that owners, landers and plain holders are
different nodes, and offers 4,000 writes a second to each log. All parts take about ten minutes.

  healthy    No faults.
  roles      Stops one node of each role, and the client, for 50, 120 and 250 ms. Each figure is
             the median of three stalls' peaks.
  random     Stops one random node at a time, for 20 to 400 ms.
  owner      Stops a log's owner for 250 ms, 16 times.
  failover   Kills an owner, or stops it for good.
  resume     The same under a mixed load that has filled the write buffers, and times the first
             write that an heir takes from a client that keeps asking another node.
  confirming A confirming user's writes: one at a time to each log, and at the full rate. It adds a
             user, so it comes last.
  noisy      Stops DR's nodes at random, each for about 3% of the time, as a busy host would.
  slow       Takes a quarter of the time from DR's first lander and three more nodes, in short
             turns, and a twentieth from the others.
  hosts      Takes 2 to 40% of the time from each node of both sites, in turns of about 10 ms.
  losses     Kills or silences a DR lander, alone or with a log's DR owner, and both of a log's
             owners.
  link       Writes beside a link with little room, a round trip of 300 ms, and a cut.
  disaster   Kills all of the primary's nodes at once, and counts the acknowledged writes that DR
             lacks. The link lives on, so only what had not been sent is lost.
"""

import argparse
import itertools
import json
import math
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import Json, LocalPair, Program, slowed, stolen, wait_for
from testkit.audit import resp

LOGS, RATE_A_LOG = 7, 4000
ROLES = ("primary owner", "primary lander", "primary holder", "dr lander", "dr owner", "dr holder",
         "client")
LENGTHS_MS = (50, 120, 250)
FIGURES = {"exposure": "worst_exposure_ms", "any": "worst_any_lag_ms", "owner": "worst_lag_ms"}
TIGHT_BYTES_A_WRITE = 64  # A fifth more than shipping in rounds takes.
AFTERMATH = 0.35  # Seconds after a stall in which its effect is looked for.

Turns = Callable[[], tuple[float, float]]  # Seconds stopped, and then running.
Rows = Iterator[tuple[str, str]]
now = time.monotonic


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - now(), 0))


def listed(values: list[float]) -> str:
    return ", ".join(f"{value:.0f}" for value in values)


class Stalls:
    def __init__(self, pair: LocalPair, options: argparse.Namespace) -> None:
        self.pair = pair
        self.client = Program(options.client)
        self.rate = round(LOGS * RATE_A_LOG * options.scale)
        self.flags = options.bench_flag
        self.dice = random.Random(options.seed)
        self.record = pair.dir / "run.rec"
        self.client_pid = 0

    def await_rest(self) -> None:
        def places() -> list[str]:
            statuses = [self.pair.cluster(site).status() for site in ("primary", "dr")]
            if any(node["state"] != "up" for status in statuses for node in status["nodes"]):
                return []
            return [log["owner"] for one in statuses for log in one["logs"] + one["streams"]]

        def rests() -> bool:
            before = places()
            time.sleep(1.5)
            return bool(before) and before == places()

        wait_for(rests, "logs to stay where they are")

    def choose(self, role: str) -> str:
        """Roles are looked up before each stall, since a stall can move a log."""
        if role == "client":
            return role
        site, part = role.split()
        status = self.pair.cluster(site).status()
        owners = [log["owner"] for log in status["logs"]]
        landers = [stream["owner"] for stream in status["streams"]]
        holders = [node["name"] for node in status["nodes"] if node["name"] not in owners + landers]
        # The first lander is every node's first choice in a site of this size.
        names = {"owner": [name for name in owners if name not in landers], "lander": landers[:1],
                 "holder": holders}[part]
        return str(self.dice.choice(names or owners))

    def stall(self, name: str, ms: float) -> float:
        """Returns when it began."""
        pid = self.client_pid if name == "client" else self.pair.process(name)["pid"]
        began = now()
        os.kill(pid, signal.SIGSTOP)
        try:
            sleep_until(began + ms / 1000)
        finally:
            os.kill(pid, signal.SIGCONT)
        return began

    def cpu_seconds(self, site: str) -> float:
        stats = [Path(f"/proc/{one['pid']}/stat").read_text().rpartition(")")[2].split()
                 for one in self.pair.processes(site) if one["kind"] != "link"]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def bench(self, site: str, *flags: object) -> list[str]:
        return self.client.command("bench", "-c", self.pair.dir / f"{site}.toml", "--json", *flags)

    def read_back(self, *flags: object) -> Json:
        command = self.bench("dr", "--check", self.record, *flags)
        return dict(json.loads(subprocess.run(command, capture_output=True).stdout))

    @contextmanager
    def load(self, seconds: float, *flags: object) -> Iterator[Json]:
        """Yields a dict that has the start, and afterwards the bench's report."""
        run: Json = {"start": now() + 0.5}
        words = self.bench("primary", "--exposure", self.pair.dir / "dr.toml", "--rate", self.rate,
                           "--seconds", seconds, "--series", "--threads", 1, "--record",
                           self.record, "--start-at", f"{time.time() + 0.5:.4f}", *self.flags,
                           *flags)
        with subprocess.Popen(words, stdout=subprocess.PIPE, start_new_session=True) as bench:
            self.client_pid = bench.pid
            yield run
            run.update(json.loads(bench.communicate()[0]))
        if run["wrong"] or not self.read_back()["ok"]:
            raise RuntimeError("an answer was wrong, or DR lacks a covered write")


def peak(run: Json, figure: str, first: float, last: float) -> float:
    def tick(moment: float) -> int:
        return max(int(round((moment - run["start"]) * 1000 / run["series"]["tick_ms"])), 0)

    return float(max(run["series"][FIGURES[figure]][tick(first):tick(last) + 1], default=math.nan))


def overall(what: str, run: Json) -> Rows:
    for name, field in (*FIGURES.items(), ("write ms", "write_ms")):
        digits = int(field == "write_ms")
        yield f"{what}: {name} p50, p99", ", ".join(
            f"{run[field][share]:.{digits}f}" for share in ("p50", "p99"))
    yield f"{what}: unknown outcomes", run["unknown"]


def healthy(stalls: Stalls) -> Rows:
    def used() -> list[float]:
        return [1e6 * stalls.cpu_seconds("primary"), 1e6 * stalls.cpu_seconds("dr"),
                stalls.pair.link_stats()["bytes_to_dr"]]

    before = used()
    with stalls.load(8) as run:
        sleep_until(run["start"] + 8)
        after = used()
    each = [(end - first) / run["acknowledged"] for first, end in zip(before, after)]
    yield from overall("healthy", run)
    yield "healthy: CPU µs a write: primary, DR", listed(each[:2])
    yield "healthy: link bytes a write", listed(each[2:])


def roles(stalls: Stalls) -> Rows:
    plan = [(role, ms) for _ in range(3) for ms in LENGTHS_MS for role in ROLES]
    began: dict[tuple[str, int], list[float]] = {}
    with stalls.load(len(plan) + 1) as run:
        for turn, (role, ms) in enumerate(plan):
            sleep_until(run["start"] + 0.6 + turn)
            name = stalls.choose(role)
            sleep_until(run["start"] + 0.9 + turn + stalls.dice.uniform(0, 0.016))
            began.setdefault((role, ms), []).append(stalls.stall(name, ms))
    for figure in FIGURES:
        for role in ROLES:
            yield f"{role} stops for 50, 120, 250 ms: {figure}", listed([
                statistics.median(peak(run, figure, at, at + ms / 1000 + AFTERMATH)
                                  for at in began[role, ms]) for ms in LENGTHS_MS])


def random_stalls(stalls: Stalls) -> Rows:
    nodes = stalls.pair.names("primary") + stalls.pair.names("dr")
    with stalls.load(30) as run:
        sleep_until(run["start"] + 0.5)
        while now() < run["start"] + 29:
            stalls.stall(stalls.dice.choice(nodes), 20 * 20 ** stalls.dice.random())
            time.sleep(stalls.dice.uniform(0.1, 0.4))
    yield from overall("random stalls", run)


def owner(stalls: Stalls) -> Rows:
    began = []
    with stalls.load(14) as run:
        for turn in range(16):
            sleep_until(run["start"] + 0.3 + 0.8 * turn)
            name = stalls.choose("primary owner")
            sleep_until(run["start"] + 0.5 + 0.8 * turn + stalls.dice.uniform(0, 0.016))
            began.append(stalls.stall(name, 250))
    for figure in FIGURES:
        peaks = [peak(run, figure, at, at + 0.25 + AFTERMATH) for at in began]
        yield (f"owner stops for 250 ms: {figure} median, max",
               listed([statistics.median(peaks), max(peaks)]))


def failover(stalls: Stalls) -> Rows:
    for what, how in (("is killed", signal.SIGKILL), ("goes silent", signal.SIGSTOP)):
        found: dict[str, list[float]] = {}
        for _ in range(3):
            name = stalls.choose("primary owner")
            try:
                with stalls.load(3) as run:
                    sleep_until(run["start"] + 1 + stalls.dice.uniform(0, 0.25))
                    struck = now()
                    os.kill(stalls.pair.process(name)["pid"], how)
            finally:
                if how == signal.SIGSTOP:
                    stalls.pair.resume(name)
            figures = {figure: peak(run, figure, struck, struck + 2) for figure in FIGURES}
            figures |= {"longest write ms": run["write_ms"]["max"],
                        "unknown outcomes": run["unknown"]}
            for label, value in figures.items():
                found.setdefault(label, []).append(value)
            if how == signal.SIGKILL:
                stalls.pair.start(name)
            stalls.await_rest()
        for label, values in found.items():
            yield f"owner {what}: {label}", listed(values)


def on_bad_hosts(stalls: Stalls, what: str, turns: dict[int, Turns]) -> Rows:
    """`turns` is by process."""
    before = stalls.pair.link_stats()["bytes_to_dr"], stalls.cpu_seconds("dr")
    with stalls.load(20) as run:
        with ExitStack() as stack:
            for pid, its_turns in turns.items():
                stack.enter_context(slowed([pid], its_turns))
            sleep_until(run["start"] + 20)
        cpu = stalls.cpu_seconds("dr") - before[1]
    sent = stalls.pair.link_stats()["bytes_to_dr"] - before[0]
    yield from overall(what, run)
    yield f"{what}: link bytes, DR's CPU µs a write", listed(
        [sent / run["acknowledged"], 1e6 * cpu / run["acknowledged"]])


def noisy(stalls: Stalls) -> Rows:
    def turns(dice: random.Random) -> Turns:
        return lambda: (min(dice.lognormvariate(math.log(0.011), 1), 0.25), dice.expovariate(1.7))

    return on_bad_hosts(stalls, "noisy DR", {
        one["pid"]: turns(random.Random(one["name"]))
        for one in stalls.pair.processes("dr", "node")})


def slow(stalls: Stalls) -> Rows:
    status = stalls.pair.cluster("dr").status()
    first, second = (stream["owner"] for stream in status["streams"][:2])
    others = [name for name in stalls.pair.names("dr") if name not in (first, second)]
    worst = [first, *stalls.dice.sample(others, 3)]
    return on_bad_hosts(stalls, "slow DR", {
        one["pid"]: stolen(one["name"], 0.25 if one["name"] in worst else 0.05)
        for one in stalls.pair.processes("dr", "node")})


def hosts(stalls: Stalls) -> Rows:
    def turns(dice: random.Random, share: float) -> Turns:
        return lambda: (dice.expovariate(100), dice.expovariate(100) * (1 / share - 1))

    by_process = {}
    for site in ("primary", "dr"):
        landers = [stream["owner"] for stream in stalls.pair.cluster(site).status()["streams"]]
        # Landers keep to the calmest hosts.
        nodes = sorted(stalls.pair.processes(site, "node"),
                       key=lambda one: (one["name"] not in landers, one["name"]))
        for rank, one in enumerate(nodes):
            share = 0.02 * 20 ** (rank / (len(nodes) - 1))
            by_process[one["pid"]] = turns(random.Random(one["name"]), share)
    return on_bad_hosts(stalls, "noisy hosts", by_process)


def losses(stalls: Stalls) -> Rows:
    def victims(what: str) -> list[str]:
        primary, dr = (stalls.pair.cluster(site).status() for site in ("primary", "dr"))
        lander, log = dr["streams"][0]["owner"], stalls.dice.randrange(LOGS)
        source, sink = primary["logs"][log]["owner"], dr["logs"][log]["owner"]
        return list({"a DR lander": {lander}, "it and a DR owner": {lander, sink},
                     "both owners": {source, sink}}[what])

    for what in ("a DR lander", "it and a DR owner", "both owners"):
        for fault, how in (("killed", signal.SIGKILL), ("silent", signal.SIGSTOP)):
            peaks = []
            for _ in range(3):
                names = victims(what)
                pids = [stalls.pair.process(name)["pid"] for name in names]
                try:
                    with stalls.load(4) as run:
                        sleep_until(run["start"] + 1 + stalls.dice.uniform(0, 0.25))
                        struck = now()
                        for pid in pids:
                            os.kill(pid, how)
                finally:
                    for name in names:
                        (stalls.pair.resume if how == signal.SIGSTOP else stalls.pair.start)(name)
                peaks.append(peak(run, "exposure", struck, struck + 2.5))
                stalls.await_rest()
            yield f"{what} {fault}: exposure", listed(peaks)


def link(stalls: Stalls) -> Rows:
    pair = stalls.pair
    pair.link("--mbit", stalls.rate * TIGHT_BYTES_A_WRITE * 8 / 1e6)
    before = pair.link_stats()["bytes_to_dr"]
    with stalls.load(12) as run:
        pass
    yield from overall("tight link", run)
    yield "tight link: bytes a write", listed([
        (pair.link_stats()["bytes_to_dr"] - before) / run["acknowledged"]])
    for what, flags in (("300 ms link", ("--mbit", 0, "--rtt-ms", 300)), ("cut link", ("--cut",))):
        pair.link(*flags)
        with stalls.load(4, "--drain-seconds", 0.5) as run:
            pass
        yield f"{what}: write ms p50, p99", ", ".join(
            f"{run['write_ms'][share]:.1f}" for share in ("p50", "p99"))
    pair.link("--heal", "--rtt-ms", 40)


def disaster(stalls: Stalls) -> Rows:
    """Each write has a key of its own, so reading DR checks the bench's count of exposed ones."""
    lacking, exposed = [], []
    for _ in range(3):
        nodes = stalls.pair.processes("primary", "node")
        with stalls.load(2, "--drain-seconds", 0.5, "--hot-percent", 0) as run:
            sleep_until(run["start"] + 1.5 + stalls.dice.uniform(0, 0.016))
            for how in (signal.SIGSTOP, signal.SIGKILL):
                for node in nodes:
                    os.kill(node["pid"], how)
        lacking.append(stalls.read_back("--acknowledged")["missing"])
        exposed.append(run["exposed_at_end"])
        stalls.pair.harbor("up", "--dir", stalls.pair.dir)
        stalls.await_rest()
    yield "all primary nodes die: acknowledged writes that DR lacks", listed(lacking)
    yield "all primary nodes die: those that the bench saw exposed", listed(exposed)


def first_write(pair: LocalPair, log: int, struck: str) -> None:
    """Returns once another node than `struck` has taken a write to the log."""
    keys = (f"resume:{number}" for number in itertools.count())
    key = next(key for key in keys if resp.slot_of(key) * LOGS // resp.SLOTS == log)
    site = resp.Site("primary", [], None, None, 10)
    others = [one["client"] for one in pair.processes("primary", "node") if one["name"] != struck]
    lines: dict[str, resp.Connection] = {}
    address, give_up = others[0], now() + 30
    while now() < give_up:
        if address not in lines:
            lines[address] = resp.Connection(site, resp.parse_address(address))
        if not (error := resp.first_error(lines[address].exchange(("INCR", key)))):
            return
        address = named if (named := error.split()[-1]) in others else others[0]
        time.sleep(0.002)
    raise RuntimeError(f"log {log} takes no writes")


def resume(stalls: Stalls) -> Rows:
    pair, mixed = stalls.pair, ("--txn-percent", 10)
    with stalls.load(15, *mixed):
        pass
    for what, how in (("is killed", signal.SIGKILL), ("goes silent", signal.SIGSTOP)):
        found = []
        for _ in range(3):
            name = stalls.choose("primary owner")
            log = [one["owner"] for one in pair.cluster("primary").status()["logs"]].index(name)
            try:
                with stalls.load(3, *mixed) as run:
                    sleep_until(run["start"] + 1.5 + stalls.dice.uniform(0, 0.5))
                    struck = now()
                    os.kill(pair.process(name)["pid"], how)
                    first_write(pair, log, name)
                    found.append((now() - struck) * 1000)
            finally:
                if how == signal.SIGSTOP:
                    pair.resume(name)
            if how == signal.SIGKILL:
                pair.start(name)
            stalls.await_rest()
        yield f"owner {what}: an heir takes a write after ms", listed(found)


def confirming(stalls: Stalls) -> Rows:
    pair = stalls.pair
    password = ("--password-file", pair.dir / "payments.password")
    pair.harbor("user", "add", "payments", "-c", pair.dir / "primary.toml", "--access",
                "read-write", "--confirm", *password)
    time.sleep(2)  # Each node reads the changed file within a second.
    loads = {"singly": ("--rate", 0, "--pipeline", 1), "under load": ("--rate", stalls.rate)}
    for what, load in loads.items():
        command = stalls.bench("primary", "--user", "payments", *password, *load, "--seconds", 5,
                               "--lag", "none")
        run = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        yield (f"confirmed writes {what}: ms p50, p99",
               f"{run['write_ms']['p50']:.1f}, {run['write_ms']['p99']:.1f}")


PARTS: dict[str, Callable[[Stalls], Rows]] = {
    "healthy": healthy, "roles": roles, "random": random_stalls, "owner": owner,
    "failover": failover, "resume": resume, "noisy": noisy, "slow": slow, "hosts": hosts,
    "losses": losses, "link": link, "disaster": disaster, "confirming": confirming}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("parts", nargs="*", help="by default all")
    add("--harbor", default="build/harbor", help="the servers' program")
    add("--client", default="build/harbor", help="the program that offers the load")
    add("--dir", help="for the nodes' data; /dev/shm takes a shared disk out of the figures")
    add("--base-port", type=int, default=7000)
    add("--scale", type=float, default=1, help="multiplies the rate")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for both sites")
    add("--witness", action="store_true", help="as for harbor up")
    add("--bench-flag", action="append", default=[], metavar="FLAG", help="for harbor bench")
    add("--seed", type=int, default=1)
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"no part is named {unknown.pop()}")
    with tempfile.TemporaryDirectory(prefix="stall-", dir=options.dir) as folder:
        pair = LocalPair(Program(options.harbor), Path(folder))
        try:
            pair.launch(options.base_port, options.set, primary=10, dr=18, logs=LOGS,
                        **({"witness": True} if options.witness else {}))
            stalls = Stalls(pair, options)
            for part in options.parts or PARTS:
                stalls.await_rest()
                for name, value in PARTS[part](stalls):
                    print(f"{name:<60} {value}", flush=True)
        finally:
            pair.down()


if __name__ == "__main__":
    main()
