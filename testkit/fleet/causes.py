"""Lays a moment of high exposure beside the faults, the log's moves, and its owner's host."""

import bisect
import re
from collections import defaultdict
from datetime import datetime

from ..launcher.cluster import Json
from .outputs import Outputs
from .watch import STAGE_SECONDS

OPENING = re.compile(r"^(\S+) info log (\d+) open at", re.M)
# A fault or a move explains a tick whose oldest write was acknowledged up to this long after it.
AFTERMATH_SECONDS = 1
# Hosts agree on the start to within this.
CLOCK_SLACK_SECONDS = 0.03
# A stall explains a tick if it fills so much of what the tick has above the median.
EXPLAINED_SHARE = 0.5
# Half of the round trip is not exposure.
WAY_BACK_MS = 20


class Causes:
    def __init__(self, outputs: Outputs) -> None:
        self.events = outputs.events()
        self.stalls: dict[str, list[tuple[float, float]]] = defaultdict(list)  # End and length.
        for note in outputs.notes(f"{outputs.load}-stalls"):
            self.stalls[note["host"]].append((outputs.second_of(note), note["ms"] / 1000))
        self.times: dict[tuple[str, int], Json] = {}  # By node, and the stretch that ends then.
        self.host_of: dict[str, str] = {}
        for note in outputs.notes(f"{outputs.load}-stages"):
            for node, times in note["times"].items():
                self.times[node, round(outputs.second_of(note) / STAGE_SECONDS)] = times
                self.host_of[node] = note["host"]
        # By site and log, when which node opened it.
        self.openings: dict[tuple[str, int], list[tuple[float, str]]] = defaultdict(list)
        for file in outputs.folder.rglob("logs/*.log"):
            if (node := file.stem) in self.host_of:
                for date, log in OPENING.findall(file.read_text(errors="replace")):
                    at = datetime.fromisoformat(date).timestamp()
                    bisect.insort(self.openings[node.split("-")[0], int(log)],
                                  (at - outputs.starts[self.host_of[node]], node))

    def last_opening(self, site: str, log: int, second: float) -> tuple[float, str]:
        openings = self.openings[site, log]
        return openings[max(bisect.bisect(openings, (second,)) - 1, 0)]

    def longest_stall(self, host: str, first: float, last: float) -> float:
        """Its part between those seconds."""
        stalls = self.stalls[host]
        near = stalls[bisect.bisect(stalls, (first,)):bisect.bisect(stalls, (last + 2,))]
        return max((min(end, last) - max(end - length, first) for end, length in near), default=0)

    def took_as_long(self, node: str, stage: str, second: float, ms: float) -> bool:
        """Whether some time in that stretch was in the bucket of `ms`, or above it."""
        times = self.times.get((node, int(second // STAGE_SECONDS) + 1), {}).get(stage)
        return times is not None and times["count"] > max(
            (count for bound, count in times["below"].items() if float(bound) < ms), default=0)

    def of(self, second: float, ms: float, excess_ms: float, log: int) -> str:
        """The first that fits."""
        first, last = second - ms / 1000 - CLOCK_SLACK_SECONDS, second + CLOCK_SLACK_SECONDS
        for at, label in self.events:
            if first - AFTERMATH_SECONDS < at < last:
                return label
        for site, name in (("primary", "the primary"), ("dr", "DR")):
            opened_at, _ = self.last_opening(site, log, last + AFTERMATH_SECONDS)
            if opened_at > first - AFTERMATH_SECONDS:
                return f"The log moved on {name}"
        _, owner = self.last_opening("primary", log, second)
        stalled_ms = 1000 * self.longest_stall(self.host_of[owner], first, last)
        if stalled_ms > EXPLAINED_SHARE * max(excess_ms, ms / 2):
            return "A core of its owner's host stalled"
        for stage, label in (("sink_trip", "A trip to its owner on DR took as long"),
                             ("lander_trip", "A trip to a lander on DR took as long")):
            if self.took_as_long(owner, stage, second, ms + WAY_BACK_MS):
                return label
        return "None of these"
