"""A record, indexed for the checks."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import TypeVar

from .events import Event, Page, Probe, Read, Run, Write

AnEvent = TypeVar("AnEvent", bound=Event)


class History:
    def __init__(self, events: list[Event], promoted: bool = False,
                 exported: list[str] | None = None, clock_skew: float = 0.25,
                 switched_over: bool = False, cut_off: list[str] | None = None) -> None:
        """`exported` is what rejoin exported, and `cut_off` what `promote --consistent` did."""
        self._events = sorted(events, key=lambda event: event.start)
        self.consistent = cut_off is not None
        self.promoted = promoted or switched_over or self.consistent
        self.switched_over = switched_over
        self.exported = exported
        self.cut_off = Counter(cut_off or [])
        self.clock_skew = clock_skew
        [self.run] = self.all(Run)
        self.primary, self.standby = self.run.site, self.run.standby
        self.writes = {write.id: write for write in self.all(Write)}
        self.done = [write for write in self.writes.values() if write.outcome == "done"]
        self.reads = self.all(Read)
        self.positions = {write_id: position for page in self.all(Page)
                          for write_id, position in zip(page.ids, page.positions) if write_id}
        self.promoted_at = self._last_refusal() if self.promoted else math.inf
        self.depth: dict[str, int] = {}
        self._span: dict[str, list[int]] = {}
        self._walk_tree()
        self.final = {(read.site, read.lane): read for read in self.reads if read.final}

    def all(self, kind: type[AnEvent]) -> list[AnEvent]:
        return [event for event in self._events if isinstance(event, kind)]

    def peer_of(self, site: str) -> str:
        return self.standby if site == self.primary else self.primary

    def includes(self, head: str, write_id: str) -> bool:
        """Whether a lane with this head has had this write."""
        if head not in self._span or write_id not in self._span:
            return False
        first, last = self._span[write_id]
        return first <= self._span[head][0] <= last

    def chain(self, head: str) -> Iterator[str]:
        """The writes that a lane with this head has had, newest first."""
        while head in self.writes:
            yield head
            head = self.writes[head].parent

    def outcome_of(self, lane: str) -> Read | None:
        """The lane at the end, on the site that has to hold it."""
        return self.final.get((self.standby if self.promoted else self.primary, lane))

    def dropped(self, write_id: str) -> bool:
        """Whether a promotion left this write behind on the old primary. No switchover may."""
        write = self.writes.get(write_id)
        if not self.promoted or self.switched_over or write is None or write.site != self.primary:
            return False
        outcome = self.outcome_of(write.lane)
        return outcome is not None and not self.includes(outcome.head, write_id)

    def _last_refusal(self) -> float:
        """The last time at which the standby is known not to have been promoted yet."""
        last = self.run.start
        for probe in self.all(Probe):
            if probe.site == self.standby and probe.counts:
                break
            if probe.site == self.standby and probe.error.startswith("READONLY"):
                last = probe.start
        return last

    def _walk_tree(self) -> None:
        """Numbers the writes depth first, so that each one's descendants form a range."""
        children = defaultdict(list)
        for write in self.writes.values():
            children[write.parent].append(write.id)
        stack = [("", 0)]
        while stack:
            node, depth = stack.pop()
            if node in self._span:
                self._span[node][1] = len(self._span) - 1
                continue
            self.depth[node] = depth
            self._span[node] = [len(self._span), 0]
            stack.append((node, depth))
            stack.extend((child, depth + 1) for child in children[node])
