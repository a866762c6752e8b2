"""Merges the hosts' outputs into a table with a column for each build, and one plot."""

import argparse
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from ..launcher.stages import Stages, bounds_of, describe_worst
from .breakdown import Breakdown
from .depth_report import depth_rows
from .outputs import Outputs, Rows, percentile
from .watch import STAGE_SECONDS

# A fault's figure is the worst lag until the next fault or return, or for this long.
FAULT_SECONDS = 6
SETTLING_SECONDS = 10


class Report(Outputs):
    def lag_rows(self) -> Rows:
        for figure in self.figures:
            lags = [lag for span in self.spans for lag in self.lags(*span, figure)]
            calm = self.lags(0, self.plan["calm"], figure)
            yield f"**Worst log, *{figure}*: p99 ms**", f"**{percentile(lags, 99):,.0f}**"
            yield f"*{figure}*: p50; p90; max; p99 before any fault", "; ".join(
                f"{ms:,.0f}" for ms in (percentile(lags, 50), percentile(lags, 90), max(lags),
                                        percentile(calm, 99)))
        # Histograms merge over one span only, so these are those of the worse.
        parts = [self.merge(self.load, "--from", math.ceil(first), "--to", int(end))
                 for first, end in self.spans]
        for label, field in (("Exposure of a write", "exposure_ms"), ("Lag of a write", "lag_ms"),
                             ("Write", "write_ms"), ("Read", "read_ms")):
            if all(part.get(field) for part in parts):
                yield f"{label}: p50; p99 ms", "; ".join(
                    f"{max(part[field][share] for part in parts):,.0f}" for share in ("p50", "p99"))
        yield "Seconds that count", ", ".join(f"{a:.0f} to {b:.0f}" for a, b in self.spans)
        rate = self.run["acknowledged_per_second"]
        yield "Acknowledged a second, of those offered", f"{rate:,} of {self.plan['rate']:,}"
        yield "Reads a second", f"{self.run.get('reads_per_second', 0):,}"
        yield "Unknown, refused, unsent, wrong", ", ".join(
            f"{self.run[count]:,}" for count in ("unknown", "refused", "unsent", "wrong"))
        yield "Clients' logs reported", f"{self.run['lanes']} of {self.run['lanes_in_run']}"

    def fault_rows(self) -> Rows:
        events = self.events()
        spans, end = defaultdict(list), (self.plan["seconds"], "")
        for (second, label), (following, _) in zip(events, [*events[1:], end]):
            spans[label].append((second, min(second + FAULT_SECONDS, following)))
        for label in sorted(spans):
            yield (f"{label}: worst ms each time, of {'; '.join(self.figures)}", "; ".join(
                ", ".join(f"{max(self.lags(*span, figure), default=0):.0f}"
                          for span in spans[label]) for figure in self.figures))
        done = sum(note["kind"] != "return" for note in self.notes(f"{self.load}-faults"))
        yield "Scheduled faults that took place", f"{done} of {self.plan['faults']}"

    def cpu_rows(self) -> Rows:
        by_host = defaultdict(list)
        for note in self.notes(f"{self.load}-cpu"):
            by_host[note["host"]].append(note)
        seconds = sum(note["server_seconds"] for notes in by_host.values() for note in notes)
        yield "Server CPU a mirrored write, µs", f"{seconds * 1e6 / self.run['acknowledged']:.0f}"
        for label, field, extreme in (("Stolen", "stolen", max), ("Idle", "idle", min)):
            shares = {host: 100 * sum(note[field] for note in notes)
                      / sum(note["ticks"] for note in notes) for host, notes in by_host.items()}
            worst = extreme(shares, key=shares.__getitem__)
            yield (f"{label} CPU, %: the median host; the worst",
                   f"{statistics.median(shares.values()):.0f}; {shares[worst]:.0f} on {worst}")

    def disaster_rows(self) -> Rows:
        load = f"promoted{self.number}"
        for promotion in self.notes(f"{load}-promotion"):
            yield "Promotion, s", f"{promotion['seconds']:.1f}"
        for failover in self.notes(f"{load}-failover"):
            yield "From the disaster to a write, unattended, s", f"{failover['seconds']:.1f}"
        if self.records(load):
            promoted = self.merge(load, "--from", SETTLING_SECONDS)
            p99 = (promoted["write_ms"] or {}).get("p99", math.nan)
            yield "Promoted DR, a machine down: write p99 after 10 s, ms", f"{p99:,.0f}"
            yield "Its writes a second", f"{promoted['acknowledged_per_second']:,}"
        checks = {note["record"]: note for note in self.notes("checks")}
        passed = [check for check in checks.values() if check.get("ok")]
        yield "Writes read back from DR", f"{sum(check['writes_checked'] for check in passed):,}"
        yield "Records that passed", f"{len(passed)} of {len(list(self.folder.rglob('*.rec')))}"

    def rows(self) -> dict[str, str]:
        depth = depth_rows(self) if self.plan.get("depth") else ()
        return dict((*self.lag_rows(), *depth, *self.fault_rows(), *self.cpu_rows(),
                     *self.disaster_rows()))

    def remarks(self) -> Iterator[str]:
        yield "slowed: " + " ".join(self.plan["slow"])
        stages: dict[int, dict[str, Stages]] = defaultdict(dict)
        for note in self.notes(f"{self.load}-stages"):
            end = int(self.second_of(note) // STAGE_SECONDS) * STAGE_SECONDS
            stages[end] |= {node: bounds_of(times) for node, times in note["times"].items()}
        windows = [(max(self.lags(end - STAGE_SECONDS, end)), end) for end in stages
                   if any(first + STAGE_SECONDS <= end <= last for first, last in self.spans)]
        for lag, end in sorted(windows, reverse=True)[:3]:
            yield (f"{lag:,.0f} ms in seconds {end - STAGE_SECONDS} to {end}: "
                   + describe_worst(stages[end], "max"))
        failed = defaultdict(list)
        for failure in self.notes("failures"):
            failed[failure["phase"], failure["error"]].append(failure["host"])
        for (phase, error), hosts in failed.items():
            yield f"{hosts[0]} and {len(hosts) - 1} more failed in {phase}: {error}"

    def breakdown(self) -> Iterator[str]:
        loaded = Breakdown(self, self.load)
        yield from loaded.stages()
        yield from loaded.hosts()
        if "exposure" in self.figures:
            yield from loaded.tail()
        if self.records(load := f"promoted{self.number}"):
            promoted = Breakdown(self, load)
            yield from ("Promoted:", "", *promoted.stages(), *promoted.hosts())


def draw(builds: dict[str, Report], picture: Path) -> None:
    from matplotlib.figure import Figure  # The table does without it.

    figure = Figure(figsize=(10, 5), dpi=110, layout="constrained")
    lag, rate = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    for name, outputs in builds.items():
        seconds = outputs.plan["seconds"]
        lags = outputs.lags(0, seconds, outputs.figures[0])
        lag.plot([tick / outputs.ticks_per_second for tick in range(len(lags))],
                 [value or math.nan for value in lags], linewidth=0.5, alpha=0.8,
                 label=f"{name}: {outputs.figures[0]}")
        done = [second["acknowledged"] for second in outputs.run["series"]["seconds"]]
        rate.stairs(done[:seconds], baseline=None)
    for second, _ in next(iter(builds.values())).events():
        lag.axvline(second, color="gray", linestyle=":", linewidth=0.5)
    lag.set(yscale="log", ylabel="worst log's lag, ms", title="Dotted: faults and returns")
    lag.set_ylim(bottom=10)
    lag.yaxis.set_major_formatter("{x:,g}")
    lag.legend(loc="upper left", frameon=False)
    rate.set(xlabel="seconds", ylabel="writes a second", ylim=(0, None))
    figure.savefig(picture)


def main() -> None:
    parser = argparse.ArgumentParser(prog="fleet.report", description=__doc__)
    add = parser.add_argument
    add("builds", nargs="+", metavar="NAME=FOLDER", help="each holds its hosts' output folders")
    add("--client", default="build/harbor", help="the program that merges records (%(default)s)")
    add("--number", type=int, default=0, help="of the run (%(default)s)")
    add("--cut", nargs=2, type=float, metavar=("FROM", "TO"), help="the seconds of a cut link")
    add("--event", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL"),
        help="another fault from outside, which gets a row")
    add("--plot", type=Path, help="a .png or .svg file")
    options = parser.parse_args()
    try:
        events = [(float(second), label) for second, label in options.event]
        builds = {name: Report(Path(folder or name), options.client, options.number, options.cut,
                               events)
                  for name, _, folder in (build.partition("=") for build in options.builds)}
        columns = [outputs.rows() for outputs in builds.values()]
    except (OSError, RuntimeError) as error:
        sys.exit(f"fleet.report: {error}")
    if options.plot:
        draw(builds, options.plot)
    for name, outputs in builds.items():
        print(*(f"{name}: {remark}" for remark in outputs.remarks()), "", sep="\n")
    print(f"| What | {' | '.join(builds)} |\n| --- |" + " ---: |" * len(builds))
    for label in dict.fromkeys(label for column in columns for label in column):
        print(f"| {label} | {' | '.join(column.get(label, '') for column in columns)} |")
    for name, outputs in builds.items():
        print("", f"Where the time went, in {name}:", "", *outputs.breakdown(), sep="\n")


if __name__ == "__main__":
    main()
