"""What the hosts of one run have written, merged."""

import json
import math
from collections.abc import Iterator
from functools import cached_property
from operator import itemgetter
from pathlib import Path

from ..launcher.cluster import Json
from ..launcher.shell import run

CAUGHT_UP_MS = 500
FIGURES = {"exposure": "worst_exposure_ms", "any": "worst_any_lag_ms", "owner": "worst_lag_ms"}
FAULT_NAMES = {"lose": "loses its disks", "kill": "is killed", "silence": "goes silent",
               "return": "returns"}

Rows = Iterator[tuple[str, str]]


def percentile(values: list[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


class Outputs:
    """Those of one run, anywhere under a folder."""

    def __init__(self, folder: Path, client: str, number: int, cut: list[float] | None,
                 outside: list[tuple[float, str]]) -> None:
        self.folder = folder
        self.client = client
        self.number = number
        self.cut = cut
        self.outside = outside
        self.load = f"run{number}"
        if not self.records(self.load):
            raise RuntimeError(f"{folder} has no record of {self.load}")
        self.plan = self.notes(f"{self.load}-plan")[0]
        # Each by its own host's clock.
        self.starts = {note["host"]: note["at"] for note in self.notes(f"{self.load}-start")}
        self.run = self.merge(self.load, "--series", "--to", self.plan["seconds"])
        self.ticks_per_second = 1000 / self.run["series"]["tick_ms"]
        self.figures = [name for name, field in FIGURES.items() if field in self.run["series"]]

    def records(self, load: str) -> list[Path]:
        return sorted(self.folder.rglob(f"{load}-*.rec"))

    def merge(self, load: str, *flags: object) -> Json:
        return dict(json.loads(run(self.client, "bench", "--json", *flags, "--report",
                                   *self.records(load))))

    def notes(self, name: str) -> list[Json]:
        return sorted((json.loads(line) for file in self.folder.rglob(f"{name}.jsonl")
                       for line in file.read_text().splitlines()), key=itemgetter("time"))

    def second_of(self, note: Json) -> float:
        return float(note["time"] - self.starts[note["host"]])

    def ticks(self, first: float, end: float) -> range:
        return range(round(first * self.ticks_per_second), round(end * self.ticks_per_second))

    def lags(self, first: float, end: float, figure: str = "owner") -> list[float]:
        ticks = self.ticks(first, end)
        return list(self.run["series"][FIGURES[figure]][ticks.start:ticks.stop])

    @cached_property
    def spans(self) -> list[tuple[float, float]]:
        """The whole run, less the cut and its catch-up."""
        end = self.plan["seconds"]
        if not self.cut or self.cut[0] >= end:
            return [(0, end)]
        cut, healed = self.cut
        behind = next((tick for tick, lag in enumerate(self.lags(healed, end))
                       if lag <= CAUGHT_UP_MS), math.inf)
        caught_up = healed + behind / self.ticks_per_second
        return [(0, cut)] + ([(caught_up, end)] if caught_up <= end - 1 else [])

    def events(self) -> list[tuple[float, str]]:
        events = [event for event in self.outside if event[0] < self.plan["seconds"]]
        for fault in self.notes(f"{self.load}-faults"):
            whole = fault["site"] == "dr" or len(fault["nodes"]) > 1
            who = fault["site"].replace("dr", "DR") + (" machine" if whole else " server")
            events.append((self.second_of(fault), f"A {who} {FAULT_NAMES[fault['kind']]}"))
        return sorted(events)
