"""Where a run's time went: by stage, by what the hosts were doing, and in its worst moments."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from ..launcher.stages import quantile
from .causes import Causes
from .outputs import Outputs, percentile

STAGES = {"primary": ("loop_delay", "row_fetch", "stream_trip", "commit", "disk_sync", "clock_wait",
                      "ship_wait", "lander_trip", "sink_trip", "sink_trip_bulk",
                      "sink_trip_no_grant", "sink_trip_new_line", "sink_trip_no_lander",
                      "sink_trip_not_landed"),
          "dr": ("loop_delay", "row_fetch", "sink_wait", "commit", "disk_sync")}
CPU_STATES = {"user": "Computing, in programs", "system": "In the kernel, with sending",
              "stolen": "Stolen by the hypervisor", "iowait": "Idle, with the disk busy",
              "unused": "Idle"}
# The same test at another time shows how often a cause fits by chance.
CONTROL_SHIFT_SECONDS = 15

Lines = Iterator[str]


def table(head: list[str], rows: list[list[str]]) -> Lines:
    for row in (head, ["---"] + ["---:"] * (len(head) - 1), *rows):
        yield f"| {' | '.join(row)} |"
    yield ""


class Breakdown:
    def __init__(self, outputs: Outputs, load: str) -> None:
        self.outputs = outputs
        self.load = load
        self.cpu: dict[str, Counter[str]] = defaultdict(Counter)
        for note in outputs.notes(f"{load}-cpu"):
            self.cpu[note["host"]].update({name: value for name, value in note.items()
                                           if name not in ("host", "time")})
        self.stage_notes = outputs.notes(f"{load}-stages")
        self.site_of = {note["host"]: note["site"] for note in self.stage_notes}

    def share(self, host: str, field: str) -> float:
        return 100 * self.cpu[host][field] / max(self.cpu[host]["ticks"], 1)

    def describe(self, host: str) -> str:
        slowed = "slowed, " if host in self.outputs.plan["slow"] else ""
        return (f"{slowed}{self.share(host, 'stolen'):.0f}% stolen, "
                f"{self.share(host, 'idle'):.0f}% idle")

    def stage_rows(self, site: str, stage: str) -> list[list[str]]:
        below: Counter[str] = Counter()
        by_node: dict[tuple[str, str], Counter[str]] = defaultdict(Counter)
        for note in self.stage_notes:
            for node, stages in note["times"].items():
                if note["site"] == site and stage in stages:
                    below.update(stages[stage]["below"])
                    by_node[note["host"], node].update(count=stages[stage]["count"],
                                                       ms=stages[stage]["ms"])
        if not by_node:
            return []
        means = {node: times["ms"] / times["count"] for node, times in by_node.items()}
        host, _ = max(means, key=means.__getitem__)
        return [[f"{site} `{stage}`", f"{sum(one['count'] for one in by_node.values()):,}",
                 *(f"{quantile(below, share):.1f}" for share in (0.5, 0.99)),
                 *(f"{percentile(list(means.values()), percent):.1f}" for percent in (50, 90, 100)),
                 self.describe(host)]]

    def stages(self) -> Lines:
        return table(["Stage, ms", "Times", "p50", "p99", "Mean on the median node", "90%", "Last",
                      "The last one's host"],
                     [row for site, stages in STAGES.items() for stage in stages
                      for row in self.stage_rows(site, stage)])

    def hosts(self) -> Lines:
        groups: dict[str, list[str]] = defaultdict(list)
        for host in self.cpu:
            groups[self.site_of.get(host, "clients")].append(host)

        def row(label: str, value: Callable[[str], float]) -> list[str]:
            return [label, *("; ".join(f"{percentile(list(map(value, hosts)), percent):,.0f}"
                                       for percent in (50, 90, 100)) for hosts in groups.values())]

        def rate(field: str, scale: float) -> Callable[[str], float]:
            return lambda host: scale * self.cpu[host][field] / self.cpu[host]["seconds"]

        def share(field: str) -> Callable[[str], float]:
            return lambda host: self.share(host, field)

        stalls: Counter[tuple[str, int]] = Counter(
            (note["host"], least) for note in self.outputs.notes(f"{self.load}-stalls")
            for least in (20, 100) if note["ms"] >= least)

        def stalls_a_minute(least: int) -> Callable[[str], float]:
            return lambda host: 60 * stalls[host, least] / self.cpu[host]["seconds"]

        return table(["Hosts: the median; 90%; the highest", *groups], [
            *(row(f"{label}, %", share(state)) for state, label in CPU_STATES.items()),
            row("Of the first two, Harbor and etcd, %", share("server_ticks")),
            row("Mbit/s sent", rate("sent_bytes", 8e-6)),
            row("Packets sent a second", rate("sent_packets", 1)),
            *(row(f"Stalls of a core for {least} ms, a minute", stalls_a_minute(least))
              for least in (20, 100))])

    def tail(self) -> Lines:
        """Each tick goes to the first cause that fits it."""
        outputs, causes = self.outputs, Causes(self.outputs)
        series = outputs.run["series"]
        ticks = [(series["worst_exposure_ms"][tick], tick / outputs.ticks_per_second,
                  series["most_exposed_log"][tick])
                 for span in outputs.spans for tick in outputs.ticks(*span)]
        usual = statistics.median(ms for ms, _, _ in ticks)
        head, columns = ["What happened then, % of the ticks (and by chance)"], []
        for percent in (50, 90, 99):
            least = percentile([ms for ms, _, _ in ticks], percent)
            worst = [tick for tick in ticks if tick[0] >= least]
            head.append(f"Exposure from {least:,.0f} ms, the worst {100 - percent}%")
            columns.append((len(worst), [
                Counter(causes.of((second + shift) % outputs.plan["seconds"], ms, ms - usual, log)
                        for ms, second, log in worst)
                for shift in (0, CONTROL_SHIFT_SECONDS)]))
        labels = sorted({label for _, (found, _) in columns for label in found},
                        key=lambda label: -columns[-1][1][0][label])
        return table(head, [[label, *(f"{100 * found[label] / count:.0f} "
                                      f"({100 * chance[label] / count:.0f})"
                                      for count, (found, chance) in columns)] for label in labels])
