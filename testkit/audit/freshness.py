"""The promises of the form: once this has been said, later reads include that write."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .events import WAIT_AFTER_READ, Claim, Event, Read, Watermark, Write
from .history import History

# One observation: whether the promise held, and the evidence.
Finding = tuple[bool, object]


@dataclass(frozen=True)
class Debt:
    """From `since` on, every read of the write's lane on `site` must include the write."""

    site: str
    since: float
    write_id: str


def settle(history: History, debts: Iterable[Debt]) -> Iterator[Finding]:
    """Checks each read against the newest write that it is owed."""
    # Writes that a promotion dropped are a branch of their own, so they are followed apart.
    groups: dict[tuple[str, str, bool], list[Debt]] = defaultdict(list)
    for debt in debts:
        if debt.write_id in history.writes and debt.write_id in history.depth:
            lane = history.writes[debt.write_id].lane
            groups[debt.site, lane, history.dropped(debt.write_id)].append(debt)
    reads: dict[tuple[str, str], list[Read]] = defaultdict(list)
    for read in history.reads:
        reads[read.site, read.lane].append(read)
    for (site, lane, dropped), waiting in groups.items():
        if dropped and history.consistent and site == history.standby:
            continue
        waiting.sort(key=lambda debt: debt.since, reverse=True)
        owed = ""
        for read in reads[site, lane]:
            while waiting and (read.final or waiting[-1].since < read.start):
                owed = max(owed, waiting.pop().write_id, key=history.depth.__getitem__)
            may_have_rejoined = site == history.primary and read.end > history.promoted_at
            if owed and not (dropped and may_have_rejoined):
                yield history.includes(read.head, owed), ("must include", owed, read)


@dataclass(frozen=True)
class Branch:
    """A lane's writes on one site: those that a promotion dropped, or the rest."""

    log: int
    lane: str
    site: str
    dropped: bool


class LogIndex:
    """Our writes by log position, as far as either site's log was read."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._promoted_by = min((write.end for write in history.done
                                 if write.site == history.standby), default=math.inf)
        self._lanes: dict[Branch, list[tuple[int, str]]] = defaultdict(list)
        for write_id, position in sorted(history.positions.items(), key=lambda pair: pair[1]):
            if write := history.writes.get(write_id):
                log = history.run.logs[write.lane]
                branch = Branch(log, write.lane, write.site, history.dropped(write_id))
                self._lanes[branch].append((position, write_id))

    def through(self, log: int, position: int, named: Event) -> Iterator[str]:
        """Each lane's newest write at or below a position that this answer named."""
        for branch, writes in self._lanes.items():
            if branch.log == log and self._may_mean(named, branch):
                if at := bisect.bisect_right(writes, position, key=lambda pair: pair[0]):
                    yield writes[at - 1][1]

    def _may_mean(self, named: Event, branch: Branch) -> bool:
        """After a promotion, the positions of dropped writes are used again."""
        history = self._history
        if branch.dropped:
            return named.end <= history.promoted_at
        if history.consistent and branch.site == history.standby:
            # These even take positions that had been named already. A read asks for its position
            # first, so one that spans the promotion may name an old one.
            return named.site == history.standby and named.start > self._promoted_by
        return True


def claimed(history: History, commands: tuple[str, ...]) -> Iterator[Debt]:
    for claim in history.all(Claim):
        if claim.command in commands:
            yield Debt(history.peer_of(claim.site), claim.end, claim.id)


def below_watermarks(history: History) -> Iterator[Debt]:
    index = LogIndex(history)
    for mark in history.all(Watermark):
        for write_id in index.through(mark.log, mark.watermark, mark):
            yield Debt(history.peer_of(mark.site), mark.end, write_id)


def seen(history: History, site: str) -> Iterator[Debt]:
    for read in history.reads:
        if read.site == site and not read.final:
            yield Debt(site, read.end, read.head)


def linearizable(history: History) -> Iterator[Finding]:
    """A read has every write that its site acknowledged or showed before, and none sent after."""
    acknowledged = [Debt(write.site, write.end, write.id) for write in history.done]
    yield from settle(history, [*acknowledged, *seen(history, history.primary)])
    for read in history.reads:
        if read.head and not read.final:
            write = history.writes.get(read.head)
            yield write is not None and write.start < read.end, ("not yet sent", read)


def prefix(history: History) -> Iterator[Finding]:
    """The standby never goes back, and shows no entry of a log without all those before it."""
    index = LogIndex(history)
    debts = list(seen(history, history.standby))
    for read in history.reads:
        if read.site != history.standby:
            continue
        log = history.run.logs[read.lane]
        for write_id, value in read.items.items():
            yield bool(value) == history.includes(read.head, write_id), (write_id, read)
        for write_id in index.through(log, read.position, read):
            if history.writes[write_id].lane == read.lane:
                yield history.includes(read.head, write_id), ("must include", write_id, read)
        shown = max(read.position, history.positions.get(read.head, 0))
        if not read.final:
            debts += [Debt(read.site, read.end, write_id)
                      for write_id in index.through(log, shown, read)]
    yield from settle(history, debts)


def watermark(history: History) -> Iterator[Finding]:
    """Once a watermark is reported, the peer holds and serves every entry through it."""
    debts = list(below_watermarks(history))
    yield from settle(history, debts)
    # A standby that has lost its data gives only errors, which contradict nothing.
    for lane in {history.writes[debt.write_id].lane for debt in debts
                 if debt.site == history.standby}:
        yield (history.standby, lane) in history.final, ("no read-back of", lane)
    if history.consistent:
        return  # The standby's positions go back.
    waiting = sorted(history.all(Watermark), key=lambda mark: mark.end, reverse=True)
    floors: dict[tuple[str, int], int] = {}
    for read in history.reads:
        while waiting and waiting[-1].end < read.start:
            mark = waiting.pop()
            where = history.peer_of(mark.site), mark.log
            floors[where] = max(floors.get(where, 0), mark.watermark)
        if floor := floors.get((read.site, history.run.logs[read.lane])):
            yield read.position >= floor, ("below the watermark", floor, read)


def wait(history: History) -> Iterator[Finding]:
    """After WAIT or WAITAOF counts the peer, the peer has the connection's writes."""
    return settle(history, claimed(history, ("WAIT", "WAITAOF")))


def wait_read(history: History) -> Iterator[Finding]:
    """After WAIT counts the peer, the peer has what the connection read."""
    return settle(history, claimed(history, (WAIT_AFTER_READ,)))


def harbor_wait(history: History) -> Iterator[Finding]:
    """After HARBOR.WAIT answers 1, the peer has the write."""
    return settle(history, claimed(history, ("HARBOR.WAIT",)))


def one_moment(history: History) -> Iterator[Finding]:
    """No write that is kept was sent after one that is dropped had been acknowledged."""
    last_kept = max((write.start for write in history.writes.values()
                     if write.site == history.primary and history.outcome_of(write.lane)
                     and not history.dropped(write.id)), default=0)
    for write in history.done:
        if history.dropped(write.id):
            yield last_kept < write.end + history.clock_skew, ("kept one from", last_kept, write)


def held_by_standby(history: History) -> Iterator[Write]:
    """The primary's writes that were claimed for the standby, or read from it."""
    debts = [*claimed(history, ("WAIT", "WAITAOF", "HARBOR.WAIT", WAIT_AFTER_READ)),
             *below_watermarks(history), *seen(history, history.standby)]
    for write_id in sorted({debt.write_id for debt in debts if debt.site == history.standby}):
        write = history.writes.get(write_id)
        if write and write.site == history.primary and history.outcome_of(write.lane):
            yield write


def promotion(history: History) -> Iterator[Finding]:
    """A promoted standby keeps all that it held, or else one moment and an export of the rest."""
    if not any(write.site == history.standby for write in history.done):
        return
    if history.consistent:
        yield from one_moment(history)
    for write in held_by_standby(history):
        yield not history.dropped(write.id) or write.id in history.cut_off, ("lost", write)
    for write_id, times in history.cut_off.items():
        if write_id in history.writes:
            yield times == 1 and history.dropped(write_id), (f"exported {times} times", write_id)
