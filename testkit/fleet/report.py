"""Merges the hosts' outputs into a table with a column for each build, and one plot."""

import argparse
import json
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from operator import itemgetter
from pathlib import Path

from ..launcher.cluster import Json
from ..launcher.shell import run
from ..launcher.stages import describe_worst
from .watch import STAGE_SECONDS

# A fault's figure is the worst lag until the next fault or return, or for this long.
FAULT_SECONDS = 6
CAUGHT_UP_MS = 500
SETTLING_SECONDS = 10
FAULT_NAMES = {"lose": "loses its disks", "kill": "is killed", "silence": "goes silent",
               "return": "returns"}

Rows = Iterator[tuple[str, str]]


def percentile(values: list[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


class Outputs:
    """Those of one run, anywhere under a folder."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder = folder
        self.options = options
        self.load = f"run{options.number}"
        if not self.records(self.load):
            raise RuntimeError(f"{folder} has no record of {self.load}")
        self.plan = self.notes(f"{self.load}-plan")[0]
        # Each by its own host's clock.
        self.starts = {note["host"]: note["at"] for note in self.notes(f"{self.load}-start")}
        self.run = self.merge(self.load, "--series", "--to", self.plan["seconds"])
        self.ticks_per_second = 1000 / self.run["series"]["tick_ms"]

    def records(self, load: str) -> list[Path]:
        return sorted(self.folder.rglob(f"{load}-*.rec"))

    def merge(self, load: str, *flags: object) -> Json:
        return dict(json.loads(run(self.options.client, "bench", "--json", *flags, "--report",
                                   *self.records(load))))

    def notes(self, name: str) -> list[Json]:
        return sorted((json.loads(line) for file in self.folder.rglob(f"{name}.jsonl")
                       for line in file.read_text().splitlines()), key=itemgetter("time"))

    def second_of(self, note: Json) -> float:
        return float(note["time"] - self.starts[note["host"]])

    def lags(self, first: float, end: float) -> list[float]:
        return list(self.run["series"]["worst_lag_ms"][round(first * self.ticks_per_second):
                                                       round(end * self.ticks_per_second)])

    @cached_property
    def spans(self) -> list[tuple[float, float]]:
        """The whole run, less the cut and its catch-up."""
        end = self.plan["seconds"]
        if not self.options.cut or self.options.cut[0] >= end:
            return [(0, end)]
        cut, healed = self.options.cut
        behind = next((tick for tick, lag in enumerate(self.lags(healed, end))
                       if lag <= CAUGHT_UP_MS), math.inf)
        caught_up = healed + behind / self.ticks_per_second
        return [(0, cut)] + ([(caught_up, end)] if caught_up <= end - 1 else [])

    def lag_rows(self) -> Rows:
        lags = [lag for span in self.spans for lag in self.lags(*span)]
        yield "**Worst log's lag, p99 ms**", f"**{percentile(lags, 99):,.0f}**"
        yield "The same, p50 and max", f"{percentile(lags, 50):,.0f}; {max(lags):,.0f}"
        yield "Its p99 before any fault", f"{percentile(self.lags(0, self.plan['calm']), 99):,.0f}"
        # Histograms merge over one span only, so these are those of the worse.
        parts = [self.merge(self.load, "--from", math.ceil(first), "--to", int(end))
                 for first, end in self.spans]
        for label, field in (("Lag per write", "lag_ms"), ("Write", "write_ms")):
            yield f"{label}, p99 ms", f"{max(part[field]['p99'] for part in parts):,.0f}"
        yield "Seconds that count", ", ".join(f"{a:.0f} to {b:.0f}" for a, b in self.spans)
        rate = self.run["acknowledged_per_second"]
        yield "Acknowledged a second, of those offered", f"{rate:,} of {self.plan['rate']:,}"
        yield "Unknown, refused, unsent, wrong", ", ".join(
            f"{self.run[count]:,}" for count in ("unknown", "refused", "unsent", "wrong"))
        yield "Clients' logs reported", f"{self.run['lanes']} of {self.run['lanes_in_run']}"

    def events(self) -> list[tuple[float, str]]:
        events = [(float(second), label) for second, label in self.options.event
                  if float(second) < self.plan["seconds"]]
        for fault in self.notes(f"{self.load}-faults"):
            whole = fault["site"] == "dr" or len(fault["nodes"]) > 1
            who = fault["site"].replace("dr", "DR") + (" machine" if whole else " server")
            events.append((self.second_of(fault), f"A {who} {FAULT_NAMES[fault['kind']]}"))
        return sorted(events)

    def fault_rows(self) -> Rows:
        events = self.events()
        worst = defaultdict(list)
        for (second, label), (following, _) in zip(events, [*events[1:], (math.inf, "")]):
            worst[label].append(max(self.lags(second, min(second + FAULT_SECONDS, following)),
                                    default=0))
        for label, lags in sorted(worst.items()):
            yield (f"{label}: worst lag, median and max ms",
                   f"{statistics.median(lags):,.0f}; {max(lags):,.0f} ({len(lags)} times)")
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
        load = f"promoted{self.options.number}"
        for promotion in self.notes(f"{load}-promotion"):
            yield "Promotion, s", f"{promotion['seconds']:.1f}"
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
        return dict((*self.lag_rows(), *self.fault_rows(), *self.cpu_rows(), *self.disaster_rows()))

    def remarks(self) -> Iterator[str]:
        yield "slowed: " + " ".join(self.plan["slow"])
        stages: dict[int, Json] = defaultdict(dict)
        for note in self.notes(f"{self.load}-stages"):
            end = int(self.second_of(note) // STAGE_SECONDS) * STAGE_SECONDS
            stages[end] |= note["stages"]
        windows = [(max(self.lags(end - STAGE_SECONDS, end)), end) for end in stages
                   if any(first + STAGE_SECONDS <= end <= last for first, last in self.spans)]
        for lag, end in sorted(windows, reverse=True)[:3]:
            yield (f"{lag:,.0f} ms in seconds {end - STAGE_SECONDS} to {end}: "
                   + describe_worst(stages[end], "max"))
        for failure in self.notes("failures"):
            yield f"{failure['host']} failed in {failure['phase']}: {failure['error']}"


def draw(builds: dict[str, Outputs], picture: Path) -> None:
    from matplotlib.figure import Figure  # The table does without it.

    figure = Figure(figsize=(10, 5), dpi=110, layout="constrained")
    lag, rate = figure.subplots(2, sharex=True, height_ratios=[3, 1])
    for name, outputs in builds.items():
        seconds = outputs.plan["seconds"]
        lags = outputs.lags(0, seconds)
        lag.plot([tick / outputs.ticks_per_second for tick in range(len(lags))],
                 [value or math.nan for value in lags], linewidth=0.5, alpha=0.8, label=name)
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
        builds = {name: Outputs(Path(folder or name), options)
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


if __name__ == "__main__":
    main()
