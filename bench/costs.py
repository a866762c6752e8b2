#!/usr/bin/python3
"""What a request costs on a mirrored pair, and then on its standby, promoted with a node down.

The load is mixed, with reads, and with payments on accounts that are in tables. The commit tick is
fixed. Calls, packets and wake-ups are counted too, since they are dear on separate machines. The
packets are all those of the loopback, so give it a network namespace of its own, or a quiet host.
"""

import argparse
import os
import re
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from compare import BUILD
from harness import Json, scrape
from rig import Rig
from systems import Setup, cpu_seconds, proc_number

DR_NODES = 17
CALLS = re.compile(r'^harbor_calls_total\{.*method="([^"]+)".*\} (\S+)$', re.MULTILINE)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--harbor", type=Path, default=BUILD / "harbor", help="the servers' program")
    add("--client", type=Path, help="another build, for the load")
    add("--nodes", type=int, default=32, help="of the primary (%(default)s)")
    add("--logs", type=int, default=32)
    add("--rate", type=int, default=160_000, help="writes a second in all (%(default)s)")
    add("--read-percent", type=int, default=10)
    add("--accounts", type=int, default=40_000, help="in each log (%(default)s)")
    add("--settle-seconds", type=int, default=6, help="of load before the counts (%(default)s)")
    add("--seconds", type=int, default=5, help="that they cover (%(default)s)")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for Harbor")
    add("--base-port", type=int, default=7000)
    return parser.parse_args()


def count(nodes: list[Json]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for node in nodes:
        counts[node["cluster"]] += round(1e6 * cpu_seconds(node["pid"]))
        for method, calls in CALLS.findall(scrape(f"http://{node['http']}")):
            counts[f"call {method}"] += int(float(calls))
        for thread in os.listdir(f"/proc/{node['pid']}/task"):
            with suppress(OSError):
                counts["wake-ups"] += int(proc_number(node["pid"], f"task/{thread}/status",
                                                      "voluntary_ctxt_switches"))
    loopback = Path("/proc/net/dev").read_text().split("lo:")[1].split()
    counts["packets"] = int(loopback[1])
    return counts


def report(rig: Rig, options: argparse.Namespace, site: str, nodes: list[Json]) -> None:
    accounts, start = options.accounts * options.logs // 2, time.time() + 1.5
    flags = ["--first-account", accounts, "--lag", "none"] if site == "dr" else []
    with ThreadPoolExecutor() as pool:
        load = pool.submit(
            rig.bench, site, "--start-at", f"{start:.3f}", "--rate", options.rate, "--seconds",
            options.settle_seconds + options.seconds + 1, "--by-node", "--burst-ms", 5,
            "--txn-percent", 10, "--read-percent", options.read_percent, "--accounts", accounts,
            *flags)
        time.sleep(start + options.settle_seconds - time.time())
        began, before = time.time(), count(nodes)
        time.sleep(max(began + options.seconds - time.time(), 0))
        writes, used = options.rate * (time.time() - began), count(nodes) - before
    run = load.result()
    cpu = " + ".join(f"{used[name] / writes:.1f}" for name in ("primary", "dr") if used[name])
    times = "; ".join(f"{name[:-3]} {run[name]['p50']:.0f}/{run[name]['p99']:.0f}"
                      for name in ("write_ms", "read_ms", "worst_lag_ms", "worst_any_lag_ms")
                      if run.get(name) and run[name].get("p50"))
    calls = [f"{name[5:]} {1000 * made / writes:.0f}" for name, made in used.most_common()
             if name.startswith("call ")]
    print(f"{site}: {cpu} us, {used['packets'] / writes:.2f} packets and",
          f"{used['wake-ups'] / writes:.2f} wake-ups a write; p50/p99 ms: {times};",
          f"calls in 1000 writes: {', '.join(calls[:5])}", flush=True)


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cores = sorted(os.sched_getaffinity(0))
    servers = len(cores) * 5 // 6
    with tempfile.TemporaryDirectory() as folder:
        setup = Setup(options.harbor.resolve(), Path(), Path(folder), options.base_port, 40,
                      cores[:servers], cores[servers:],
                      ["log.commit_interval=8ms", "storage.memory=256MiB", *options.set],
                      options.nodes, DR_NODES, options.logs, client=options.client)
        with (rig := Rig(setup)):
            rig.bench("primary", "--workload", "accounts", "--rate", 0, "--seconds", 600,
                      "--accounts", options.accounts * options.logs, "--profile-bytes", 300)
            for site in ("primary", "dr"):
                rig.verb(site, "checkpoint")
            primary, standby = rig.nodes("primary"), rig.nodes("dr")
            report(rig, options, "primary", primary + standby)
            rig.await_mirrored("primary", "dr")
            rig.kill(primary + standby[-1:])
            time.sleep(2)
            rig.verb("dr", "promote", "--yes")
            report(rig, options, "dr", standby[:-1])


if __name__ == "__main__":
    main()
