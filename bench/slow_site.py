#!/usr/bin/python3
"""Writes and reads on a primary whose packets and hosts are as slow as on overbooked machines.

Every packet to or from a node of the primary is held back, and its nodes are stopped at random.
The load is that of testkit/fleet: 5,000 requests a second on each log, a tenth of them payments on
cold rows, and one read for ten. Run it as root, in a network of its own: `unshare -n`.

  calm     Only the packets are slow.
  noisy    Each node also loses a tenth of its time.
  starved  The same, but the first log's owner loses half.
"""

import argparse
import fcntl
import heapq
import itertools
import json
import multiprocessing
import os
import random
import select
import struct
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness import Json, LocalPair, Program, run, scrape, slowed, stolen
from testkit.launcher.stages import times_between
from testkit.testbed.delay_line import LARGEST_FRAME, TUNSETIFF

BASE_PORT = 7000
IFF_TUN_WITHOUT_HEADER = 0x1001
TXN_PERCENT = 10
# The time that the first log's owner loses, and that any other node does.
PARTS = {"calm": (0, 0), "noisy": (0.1, 0.1), "starved": (0.5, 0.1)}


def delay_packets(tun: int, least_ms: float, jitter_ms: float) -> None:
    """Those of one connection keep their order."""
    dice, order = random.Random(1), itertools.count()
    held: list[tuple[float, int, bytes]] = []
    last: dict[bytes, float] = {}
    while True:
        wait = max(held[0][0] - time.monotonic(), 0) if held else None
        if select.select([tun], [], [], wait)[0]:
            packet = os.read(tun, LARGEST_FRAME)
            due = time.monotonic() + (least_ms + jitter_ms * dice.expovariate(1)) / 1000
            ports = packet[20:24]
            last[ports] = max(due, last.get(ports, 0))
            heapq.heappush(held, (last[ports], next(order), packet))
        while held and held[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(held)[2])


def slow_down(ports: list[str], options: argparse.Namespace) -> None:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", IFF_TUN_WITHOUT_HEADER))
    multiprocessing.Process(target=delay_packets, args=(tun, options.delay_ms, options.jitter_ms),
                            daemon=True).start()
    for name in ("route_localnet", "accept_local"):
        Path(f"/proc/sys/net/ipv4/conf/all/{name}").write_text("1")
    run("ip", "-batch", "-", lines=[
        "link set lo up", "link set slow mtu 60000 qlen 10000 up",
        "route add default dev slow src 127.0.0.1 table 1",
        "rule add pref 1 iif slow lookup local",
        *(f"rule add pref 2 {end} {some} lookup 1" for some in ports for end in ("sport", "dport")),
        "rule add pref 3 lookup local", "rule del pref 0"])


def packets() -> int:
    line = next(one for one in Path("/proc/net/dev").read_text().splitlines() if "slow:" in one)
    return int(line.split()[2])


class Trial:
    def __init__(self, pair: LocalPair, options: argparse.Namespace) -> None:
        self.pair, self.options = pair, options
        self.nodes = pair.processes("primary", "node")

    def bench(self, *flags: object) -> Json:
        return dict(json.loads(Program(self.options.client)(
            "bench", "-c", self.pair.dir / "primary.toml", "--json", "--drain-seconds", 60,
            "--timeout-seconds", 60, *flags).stdout))

    def fill(self) -> None:
        self.bench("--workload", "accounts", "--accounts", self.options.accounts, "--rate", 0,
                   "--seconds", 600, "--profile-bytes", 200)
        self.pair.cluster("primary").run("checkpoint")

    def cpu_seconds(self) -> float:
        stats = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
                 for node in self.nodes]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def metrics(self) -> list[str]:
        return [scrape(f"http://{node['http']}") for node in self.nodes]

    def load(self, part: str, turn: int) -> str:
        options = self.options
        owner = self.pair.cluster("primary").status()["logs"][0]["owner"]
        accounts = options.accounts // len(options.parts)
        metrics, cpu, sent = self.metrics(), self.cpu_seconds(), packets()
        with ExitStack() as noise:
            for node in self.nodes:
                if share := PARTS[part][node["name"] != owner]:
                    noise.enter_context(slowed([node["pid"]], stolen(node["name"], share)))
            found = self.bench(
                "--rate", options.rate * options.logs, "--seconds", options.seconds, "--by-node",
                "--burst-ms", 5, "--txn-percent", TXN_PERCENT, "--accounts", accounts,
                "--first-account", turn * accounts, "--read-percent", options.read_percent)
        if found["wrong"] or found["acknowledged"] != found["offered"]:
            raise RuntimeError(f"not every write got its right answer: {found}")
        cpu, sent = self.cpu_seconds() - cpu, packets() - sent
        stages = [times_between(*both) for both in zip(metrics, self.metrics())]
        means = []
        for stage in ("row_fetch", "stream_trip", "commit"):
            times = [one[stage] for one in stages if stage in one]
            count = sum(one["count"] for one in times)
            means.append(f"{stage} {sum(one['ms'] for one in times) / max(count, 1):.0f} ms "
                         f"x {count / options.seconds:.0f}/s")
        latencies = "".join(f"{kind} {ms['p50']:.0f}; {ms['p99']:.0f}  "
                            for kind in ("write", "read") if (ms := found.get(f"{kind}_ms")))
        return (f"{part:<8} {latencies}"
                f"{1e6 * cpu / found['offered']:.0f} µs  {sent / found['offered']:.2f} packets  "
                + ", ".join(means))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("parts", nargs="*", default=list(PARTS), help="by default all")
    add("--harbor", nargs="+", default=["build/harbor"], help="the servers' programs, in turn")
    add("--client", default="build/harbor", help="the program that offers the load")
    add("--dir", help="for the nodes' data; /dev/shm takes a shared disk out of the figures")
    add("--logs", type=int, default=4)
    add("--rate", type=int, default=5000, help="for each log")
    add("--read-percent", type=int, default=10, help="reads for each hundred writes")
    add("--seconds", type=int, default=10, help="of each part")
    add("--accounts", type=int, default=1_500_000)
    add("--delay-ms", type=float, default=2, help="the least that a packet takes")
    add("--jitter-ms", type=float, default=2, help="the mean of what it takes beyond that")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"no part is named {unknown.pop()}")
    if any(link["ifname"] != "lo" for link in json.loads(run("ip", "-json", "link", "show", "up"))):
        parser.error("it changes the routes, so it needs a network of its own: use unshare -n")
    nodes = 2 * options.logs
    # The clients' ports and the nodes', as `harbor up` lays them out.
    slow_down([f"{first}-{first + nodes - 1}" for first in (BASE_PORT, BASE_PORT + 50)], options)
    print("ms at p50; p99, and the primary's cost of a write", flush=True)
    for harbor in options.harbor:
        with tempfile.TemporaryDirectory(prefix="slow-", dir=options.dir) as folder:
            pair = LocalPair(Program(harbor), Path(folder))
            try:
                pair.launch(BASE_PORT, ["storage.memory=256MiB"], primary=nodes, dr=14,
                            logs=options.logs)
                trial = Trial(pair, options)
                trial.fill()
                for turn, part in enumerate(options.parts):
                    print(Path(harbor).name, trial.load(part, turn), flush=True)
            finally:
                pair.down()


if __name__ == "__main__":
    main()
