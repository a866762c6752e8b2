#!/usr/bin/python3
"""Loads a promoted standby whose nodes share machines, of which one is down and one is slow.

A machine is a set of cores, to which its nodes are pinned. The primary first takes the same load,
so the standby has seen it. Every answer is checked, and every acknowledged write is read back.

  bench/promoted.py                              equal logs on equal machines
  bench/promoted.py --loads 1 2 3 6              four classes of logs, with rates in this ratio
  bench/promoted.py --cores 2 2 2 2 1 1 1 1 1    uneven machines
"""

import argparse
import json
import os
import re
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from compare import BUILD
from harness import Json, capped, slowed
from rig import Rig, require
from systems import Setup, cpu_seconds

PRIMARY_NODES = 8
TXN_PERCENT = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--harbor", type=Path, default=BUILD / "harbor", help="the servers' program")
    add("--client", type=Path, help="another build, for the load")
    add("--cores", type=int, nargs="+", default=[1] * 9,
        help="of each machine; the last is down, and the one before runs at half speed")
    add("--nodes-a-machine", type=int, default=2)
    add("--logs", type=int, default=32)
    add("--rate", type=int, default=160_000, help="requests a second in all (%(default)s)")
    add("--read-percent", type=int, default=10, help="beside those (%(default)s)")
    add("--loads", type=float, nargs="+", default=[1], help="relative rates of classes of logs")
    add("--accounts", type=int, default=20_000, help="in each log, at least (%(default)s)")
    add("--profile-bytes", type=int, default=500,
        help="of each account, so that payments miss the cache (%(default)s)")
    add("--mirrored-seconds", type=int, default=25, help="of load on the primary (%(default)s)")
    add("--settle-seconds", type=int, default=10,
        help="of load after the promotion that the figures leave out (%(default)s)")
    add("--seconds", type=int, default=10, help="that they cover (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--dir", type=Path, help="for the nodes' disks")
    add("--keep-logs", type=Path, help="copy the nodes' logs here")
    add("--base-port", type=int, default=7000)
    options = parser.parse_args()
    if sum(options.cores) >= len(os.sched_getaffinity(0)):
        parser.error("the machines must leave a core for the clients")
    if (len(options.cores) - 1) * options.nodes_a_machine < 14:
        parser.error("14 nodes must be left when a machine is down")
    return options


@dataclass
class Machine:
    cores: list[int]
    nodes: list[Json]

    def pin(self) -> None:
        for node in self.nodes:
            for thread in os.listdir(f"/proc/{node['pid']}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), self.cores)

    def cpu_seconds(self) -> float:
        return sum(cpu_seconds(node["pid"]) for node in self.nodes)


class Trial:
    def __init__(self, rig: Rig, options: argparse.Namespace, cores: list[int]) -> None:
        self.rig, self.options = rig, options
        nodes, count = rig.nodes("dr"), len(options.cores)
        self.machines = [Machine(cores[sum(options.cores[:i]):][:size], nodes[i::count])
                         for i, size in enumerate(options.cores)]
        self.pool = ThreadPoolExecutor(len(options.loads) + 1)

    def accounts_for(self, seconds: int) -> int:
        loads = self.options.loads
        busiest = self.options.rate * max(loads) * len(loads) / sum(loads)
        return int(max(busiest * seconds * TXN_PERCENT / 100, 2000 * self.options.logs))

    def offer(self, site: str, start: float, seconds: int, *flags: object) -> list[Path]:
        loads = self.options.loads

        def offer_class(number: int) -> Path:
            record = self.rig.folder / f"{site}-{number}.rec"
            self.rig.run_bench(
                "-c", self.rig.folder / f"{site}.toml", "--clients", len(loads), "--client", number,
                "--start-at", f"{start:.3f}", "--seconds", seconds, "--record", record,
                "--rate", round(self.options.rate * loads[number] * len(loads) / sum(loads)),
                "--by-node", "--burst-ms", 5, "--lag", "none", "--txn-percent", TXN_PERCENT,
                "--read-percent", self.options.read_percent, "--drain-seconds", 60,
                "--timeout-seconds", 60, *flags)
            return record

        return list(self.pool.map(offer_class, range(len(loads))))

    def count_in_logs(self, pattern: str) -> int:
        return sum(len(re.findall(pattern, file.read_text()))
                   for file in (self.rig.folder / "logs").glob("dr*.log"))

    def run(self) -> None:
        rig, options = self.rig, self.options
        for machine in self.machines:
            machine.pin()
        length = options.settle_seconds + options.seconds
        before, after = self.accounts_for(options.mirrored_seconds), self.accounts_for(length)
        after = max(after, options.accounts * options.logs - before)
        rig.bench("primary", "--workload", "accounts", "--accounts", before + after, "--rate", 0,
                  "--seconds", 600, "--profile-bytes", options.profile_bytes)
        for site in ("primary", "dr"):
            rig.verb(site, "checkpoint")
        self.offer("primary", time.time() + 1, options.mirrored_seconds, "--accounts", before)
        rig.await_mirrored("primary", "dr")
        *whole, slow, down = self.machines
        rig.kill(rig.nodes("primary") + down.nodes)
        with ExitStack() as during:
            during.enter_context(slowed([node["pid"] for node in slow.nodes], capped(0.5)))
            time.sleep(2)
            rig.verb("dr", "promote", "--yes")
            start, moves = time.time() + 1, self.count_in_logs(" handed to ")
            load = self.pool.submit(self.offer, "dr", start, length, "--accounts", after,
                                    "--first-account", before)
            time.sleep(start + options.settle_seconds - time.time())
            used = [machine.cpu_seconds() for machine in whole + [slow]]
            settling = self.count_in_logs(" handed to ") - moves
            time.sleep(start + length - time.time())
            used = [machine.cpu_seconds() - then for machine, then in zip(whole + [slow], used)]
            later = self.count_in_logs(" handed to ") - moves - settling
            owners = [log["owner"] for log in rig.status("dr")["logs"]]
            records = load.result()
        run = json.loads(rig.run_bench("--report", *records, "--json",
                                       "--from", options.settle_seconds))
        for record in records:
            rig.check("dr", record)
        shares = [100 * spent / options.seconds / len(machine.cores)
                  for machine, spent in zip(whole, used)]
        mean = 100 * sum(used[:-1]) / options.seconds / sum(options.cores[:-2])
        print("logs; % busy:", "  ".join(
            "+".join(str(owners.count(node["name"])) for node in machine.nodes) + f"; {share:.0f}"
            for machine, share in zip(whole + [slow], shares + [200 * used[-1] / options.seconds
                                                                / len(slow.cores)])))
        print(f"write p50 {run['write_ms']['p50']:.0f} p99 {run['write_ms']['p99']:.0f} ms;",
              f"read p99 {run['read_ms']['p99']:.0f};" if options.read_percent else "",
              f"busiest over mean {max(shares) / mean:.2f};",
              f"{1e6 * sum(used) / options.seconds / options.rate:.1f} us a request;",
              f"moves {settling} then {later}; shunned {self.count_in_logs('is shunned')}")
        require(run["acknowledged"] == run["offered"], f"every request answered: {run}")


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    spare = cores[sum(options.cores):]
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        setup = Setup(options.harbor.resolve(), Path(), Path(folder), options.base_port, 40,
                      spare if len(spare) >= PRIMARY_NODES else cores, spare, options.set,
                      PRIMARY_NODES, len(options.cores) * options.nodes_a_machine, options.logs,
                      client=options.client, keep_logs=options.keep_logs)
        with (rig := Rig(setup)):
            Trial(rig, options, cores).run()


if __name__ == "__main__":
    main()
