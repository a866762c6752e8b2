"""Measures writes and lag at Tidewater's rate for each primary node, with every disk capped."""

import argparse
import json
from pathlib import Path

from .lost_node import DISK_IOPS, DISK_MIB_PER_SECOND
from .pair import Pair, Site
from .testbed import Testbed

WRITES_PER_LOG = 5000
SECTOR_BYTES = 512


def written(testbed: Testbed, site: Site) -> tuple[float, float]:
    """The mean operations, flushes included, and bytes that the site's disks have written."""
    devices = [Path(testbed.disk(host).devices()[0]).name for host in site.hosts]
    stats = [Path(f"/sys/block/{device}/stat").read_text().split() for device in devices]
    return (sum(int(stat[4]) for stat in stats) / len(stats),
            sum(int(stat[6]) for stat in stats) / len(stats) * SECTOR_BYTES)


def measure(testbed: Testbed, pair: Pair, record: Path, seconds: int) -> str:
    primary, dr = pair.primary, pair.dr
    before = [written(testbed, site) for site in (primary, dr)]
    report = json.loads(primary.run(
        "bench", *primary.login, "--rate", WRITES_PER_LOG * len(primary.hosts), "--burst-ms=0.2",
        "--seconds", seconds, "--drain-seconds=120", "--record", record, "--json"))
    after = [written(testbed, site) for site in (primary, dr)]
    dr.run("bench", *dr.login, "--check", record)

    write, lag = report["write_ms"], report["worst_lag_ms"]
    cells = ["yes" if report["kept_up"] else "no", f"{write['p50']:.1f} / {write['p99']:.1f}",
             f"{lag['p99']:.0f} / {lag['max']:.0f}"]
    for start, end in zip(before, after):
        operations, size = ((last - first) / seconds for first, last in zip(start, end))
        cells.append(f"{operations:.0f} / {size / 2**20:.1f}")
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the disks; best under /dev/shm")
    parser.add_argument("out", type=Path, help="for the records and the nodes' logs")
    parser.add_argument("--iops", nargs="+", type=int, default=[0, DISK_IOPS],
                        help="one run for each; 0 is no cap")
    parser.add_argument("--harbor", type=Path, default=Path("build/harbor"))
    parser.add_argument("--primary", type=int, default=8, help="nodes, and logs")
    parser.add_argument("--dr", type=int, default=16, help="nodes")
    parser.add_argument("--seconds", type=int, default=60, help="of each run")
    parser.add_argument("--set", action="append", default=[], help="as for `harbor init`")
    options = parser.parse_args()

    options.out.mkdir(parents=True, exist_ok=True)
    testbed = Testbed.create(options.folder, (options.primary + 1, options.dr + 1), 40, 32)
    try:
        pair = Pair(testbed, options.harbor, options.out)
        settings = [f"--set={setting}" for setting in options.set]
        pair.dr.init("--role=standby", "--logs", options.primary, *settings)
        pair.primary.init("--role=primary", "--peer", pair.dr.file, *settings)
        for site in (pair.dr, pair.primary):
            site.start(site.hosts)
        pair.await_current()
        print("| IOPS cap | Kept up | Write p50 / p99 ms | Worst lag p99 / max ms "
              "| A primary disk, writes and MiB a second | A DR disk |")
        for number, iops in enumerate(options.iops):
            for host in pair.primary.hosts + pair.dr.hosts:
                testbed.disk(host).cap(iops, DISK_MIB_PER_SECOND if iops else 0)
            row = measure(testbed, pair, options.out / f"{number}.rec", options.seconds)
            print(f"| {iops or 'None'} | {row} |", flush=True)
    finally:
        testbed.remove()


if __name__ == "__main__":
    main()
