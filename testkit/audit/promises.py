"""Every promise, as a function that yields one finding for each observation."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache

from . import freshness, lanes
from .events import Lease, Page, Probe, Retention, Scan, SlotMap, Watermark
from .freshness import Finding
from .history import History
from .resp import SLOTS

STALL_SECONDS = 5


@cache
def expected(write_id: str) -> str:
    return lanes.digest(lanes.payload(write_id)) if write_id else ""


def durable(history: History) -> Iterator[Finding]:
    """Every acknowledged write is there at the end, unless a promotion dropped it."""
    items = {write_id for read in history.reads if read.final
             for write_id, value in read.items.items() if value}
    for write in history.done:
        outcome = history.outcome_of(write.lane)
        if outcome is None:
            yield False, ("no read-back of", write.lane)
        elif not history.dropped(write.id):
            yield history.includes(outcome.head, write.id) and write.id in items, ("lost", write)


def exactly_once(history: History) -> Iterator[Finding]:
    """A counter equals the number of writes that took effect, and each is one log entry."""
    for read in history.reads:
        yield read.count == history.depth.get(read.head), read
    for write in history.done:
        yield write.count == history.depth.get(write.id), write
    for page in history.all(Page):
        for write_id, position in zip(page.ids, page.positions):
            if write_id:
                yield history.positions[write_id] == position, ("twice in the log", write_id)


def exact_bytes(history: History) -> Iterator[Finding]:
    """A value is what was written, and nil stands only for what was not."""
    for read in history.reads:
        yield read.blob == expected(read.head), read
        for write_id, value in read.items.items():
            if value or history.includes(read.head, write_id):
                yield value == expected(write_id), (write_id, read)


def transactions(history: History) -> Iterator[Finding]:
    """A transaction shows whole or not at all, and commits only if its watched key stood."""
    for read in history.reads:
        strays = [write_id for write_id, value in read.items.items()
                  if value and not history.includes(read.head, write_id)]
        yield read.field == read.head and not strays, read
    for write in history.done:
        yield write.replaced == write.parent, write


def deletes(history: History) -> Iterator[Finding]:
    """A key or field is there from the write that set it until the write that deleted it."""
    for read in history.reads:
        if read.items:
            yield read.marked == ([read.head] * 2 if read.head in read.items else []), read


def traces_of(history: History) -> set[str]:
    """The writes of which anything was ever seen."""
    traces = set(history.positions) | {write.parent for write in history.writes.values()}
    for read in history.reads:
        traces.add(read.head)
        traces.update(write_id for write_id, value in read.items.items() if value)
    return traces


def refusals(history: History) -> Iterator[Finding]:
    """A write that got an error, or nil from EXEC, changed nothing."""
    traces = traces_of(history)
    for write in history.writes.values():
        if write.outcome == "refused":
            yield write.id not in traces, write


def scripts(history: History) -> Iterator[Finding]:
    """No write comes between a script's steps, and one that fails leaves none of them."""
    scripted = [write for write in history.writes.values() if write.scripted]
    if not any(write.outcome == "done" for write in scripted):
        return  # A server that runs no script shows nothing.
    traces = traces_of(history)
    winners = Counter((write.site, write.lane, write.parent) for write in history.done)
    for write in scripted:
        if write.outcome == "refused":
            yield write.id not in traces, write
        elif write.outcome == "done":
            alone = winners[write.site, write.lane, write.parent] == 1
            yield alone and write.count == history.depth.get(write.id), write


def log_order(history: History) -> Iterator[Finding]:
    """Positions are dense, and a position holds the same entry on both sites."""
    digests: dict[tuple[int, int], str] = {}
    for page in history.all(Page):
        yield page.positions == list(range(page.first, page.first + len(page.positions))), page
        if page.end < history.promoted_at:
            for position, digest in zip(page.positions, page.digests):
                if (page.log, position) in digests:
                    yield digests[page.log, position] == digest, ("differs at", position, page)
                digests[page.log, position] = digest


def no_early_trim(history: History) -> Iterator[Finding]:
    """The entry just above a watermark can always be read."""
    for probe in history.all(Retention):
        # A rejoin cuts the old primary's log back to the watermark. `export` checks what it drops.
        rejoining = probe.site == history.primary and probe.end > history.promoted_at
        if not (rejoining and probe.log_ended):
            yield probe.found, probe


def never_waits(history: History) -> Iterator[Finding]:
    """While a log's watermark stands still, its writes are still answered."""
    marks = sorted((mark for mark in history.all(Watermark) if mark.end < history.promoted_at),
                   key=lambda mark: (mark.site, mark.log))
    for (site, log, _), group in itertools.groupby(
            marks, key=lambda mark: (mark.site, mark.log, mark.watermark)):
        behind = [mark for mark in group if mark.last > mark.watermark]
        # Only time in which the owner answered counts: it may have been down itself.
        gaps = [after.start - before.end for before, after in itertools.pairwise(behind)]
        if sum(gap for gap in gaps if gap < 1) < STALL_SECONDS:
            continue
        answered = [write for write in history.writes.values()
                    if write.site == site and history.run.logs[write.lane] == log
                    and behind[0].end < write.start and write.end < behind[-1].start
                    and (write.outcome == "done" or (write.error and not write.scripted))]
        for write in answered:
            yield True, write
        if not answered:
            yield False, ("no write was answered between", behind[0], behind[-1])


def expiry(history: History) -> Iterator[Finding]:
    """A key keeps its deadline, is there before it, and is gone after it.

    A standby shows its source as of its last entry, so there that entry's time is the time.
    """
    for lease in history.all(Lease):
        deadline = lease.deadline_ms / 1000
        if lease.end < deadline - history.clock_skew:
            yield lease.present and lease.reported_ms == lease.deadline_ms, lease
        elif (lease.log_time_ms >= lease.deadline_ms
              or (lease.writable and lease.start > deadline + history.clock_skew)):
            yield not lease.present, lease


def pipeline_order(history: History) -> Iterator[Finding]:
    """A connection's commands for one log take effect in the order sent."""
    for probe in history.all(Probe):
        if probe.counts:
            yield probe.counts == list(range(1, len(probe.counts) + 1)), probe


def read_only(history: History) -> Iterator[Finding]:
    """A standby refuses writes."""
    for probe in history.all(Probe):
        if probe.site == history.standby and probe.start <= history.promoted_at:
            yield not probe.counts, probe


def slot_map(history: History) -> Iterator[Finding]:
    """The slot map has no holes."""
    for answer in history.all(SlotMap):
        yield answer.covered == SLOTS, answer


def scan(history: History) -> Iterator[Finding]:
    """A scan that finishes returns each key that exists throughout exactly once."""
    for answer in history.all(Scan):
        times = Counter(answer.ids)
        # A rejoin may remove dropped writes while the scan runs.
        wrong = [(write_id, times[write_id]) for write_id in history.chain(answer.head)
                 if times[write_id] != 1 and not history.dropped(write_id)]
        yield not wrong, (answer.site, answer.start, answer.end, "times returned", wrong)


def converged(history: History) -> Iterator[Finding]:
    """At the end both sites hold the same."""
    for (site, lane), ours in history.final.items():
        if site == history.primary and (theirs := history.final.get((history.standby, lane))):
            yield ours.head == theirs.head, (ours.head, theirs)


def export(history: History) -> Iterator[Finding]:
    """Rejoin exports each acknowledged write that the promotion dropped, once, and no kept one."""
    if history.exported is None:
        return
    times = Counter(history.exported)
    for write in history.writes.values():
        if times[write.id] or (write.outcome == "done" and history.dropped(write.id)):
            held = times[write.id] == 1 and history.dropped(write.id) and write.outcome != "refused"
            yield held, (f"exported {times[write.id]} times", write)


PROMISES: dict[str, Callable[[History], Iterator[Finding]]] = {
    "watermark": freshness.watermark,
    "prefix": freshness.prefix,
    "log-order": log_order,
    "exactly-once": exactly_once,
    "exact-bytes": exact_bytes,
    "never-waits": never_waits,
    "no-early-trim": no_early_trim,
    "durable": durable,
    "linearizable": freshness.linearizable,
    "transactions": transactions,
    "scripts": scripts,
    "deletes": deletes,
    "refusals": refusals,
    "pipeline-order": pipeline_order,
    "expiry": expiry,
    "wait": freshness.wait,
    "wait-read": freshness.wait_read,
    "harbor-wait": freshness.harbor_wait,
    "read-only": read_only,
    "slot-map": slot_map,
    "scan": scan,
    "converged": converged,
    "promotion": freshness.promotion,
    "export": export,
}


@dataclass
class Verdict:
    observations: int
    violations: list[object]

    @property
    def word(self) -> str:
        if self.violations:
            return "VIOLATED"
        return "ok" if self.observations else "UNOBSERVED"


def judge(history: History, promise: str) -> Verdict:
    verdict = Verdict(0, [])
    for held, evidence in PROMISES[promise](history):
        verdict.observations += 1
        if not held:
            verdict.violations.append(evidence)
    return verdict
