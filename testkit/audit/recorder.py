"""Runs clients against both sites. Every kind runs on both, since the roles may change."""

import itertools
import random
import secrets
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import events, lanes
from .events import now
from .lanes import Refused, checked, key, text
from .resp import Client, Command, ErrorReply, Site, first_error, slot_of

WRITERS_PER_LANE = 2  # so that they race for WATCH
WAIT_MS = 300
LEASE_MS = 3000
PROBE_LENGTH = 8
SCRIPT_SHARE = 0.3
RECENT_ITEMS = 6
OLD_ITEMS = 2  # which have left memory for tables


class Recorder:
    def __init__(self, sites: list[Site], path: Path, lane_count: int, rate: float) -> None:
        self._sites = sites
        self._name = "audit-" + secrets.token_hex(4)
        self._serial = itertools.count(1)
        self._stop = threading.Event()
        self._pause = 1 / rate
        self._lanes = lanes.spread(self._name, lane_count)
        self._sent: dict[str, list[str]] = {lane: [] for lane in self._lanes}
        self._logs = {lane: self._find_log(lane) for lane in self._lanes}
        self._record = events.Recording(path, "x")
        self._record.add(events.Run(sites[0].name, now(), now(), events.VERSION, self._name,
                                    sites[1].name, self._logs))

    def stop(self) -> None:
        self._stop.set()

    def run(self, seconds: float) -> None:
        jobs = [job for pair in (self._sites, self._sites[::-1]) for job in self._jobs(*pair)]
        with ThreadPoolExecutor(len(jobs)) as pool:
            running = [pool.submit(self._repeat, *job) for job in jobs]
            self._stop.wait(seconds)
            self._stop.set()
        for future in running:
            future.result()

    def _find_log(self, lane: str) -> int:
        """Asks both sites, so that a wrong address, name or password fails the run at once."""
        primary, standby = self._sites
        slot, head = slot_of(lane), key(lane, "head")
        checked(Client(primary).ask(slot, ("HARBOR.WATERMARK", head, standby.name)))
        [(log, _)] = checked(Client(standby).ask(slot, ("HARBOR.POSITION", head)))
        return int(log)

    def _new_id(self) -> str:
        return f"{self._name}.{next(self._serial)}"

    def _jobs(self, site: Site, peer: Site) -> Iterator[tuple[Any, ...]]:
        for lane in self._lanes:
            for _ in range(WRITERS_PER_LANE):
                yield self._write, self._pause * WRITERS_PER_LANE, Client(site), Client(peer), lane
            yield self._read, self._pause, Client(site), lane
        for lane in {log: lane for lane, log in self._logs.items()}.values():
            yield self._watch_peer, 0.25, Client(site), peer.name, lane
            yield self._read_above_watermark, 0.25, Client(site), peer.name, lane
            yield self._follow_log, 0.1, Client(site), lane, [0]
            yield self._read_and_wait, 0.5, Client(site), Client(peer), lane
        yield self._scan, 2, Client(site)
        yield self._probe, 0.2, Client(site)
        yield self._lease, 0.5, Client(site), Client(peer)
        yield self._read_slot_map, 0.5, site

    def _repeat(self, step: Callable[..., None], pause: float, *arguments: Any) -> None:
        site = getattr(arguments[0], "site", arguments[0]).name
        try:
            while not self._stop.wait(random.uniform(0, 2 * pause)):
                start = now()
                try:
                    step(*arguments)
                except (OSError, Refused) as error:
                    self._record.add(events.Failure(site, start, now(), str(error)))
                    self._stop.wait(0.3)
        finally:
            self._stop.set()  # a client that crashed ends the run, which then fails

    def _write(self, client: Client, peer: Client, lane: str) -> None:
        slot, head = slot_of(lane), key(lane, "head")
        parent = checked(client.ask(slot, ("UNWATCH",), ("WATCH", head), ("GET", head)))[-1]
        if random.random() < 0.1:
            self._stop.wait(self._pause)  # lets the other writer in, so that some EXECs must fail
        write = events.Write(client.site.name, now(), 0, lane, self._new_id(), text(parent),
                             "unknown", scripted=random.random() < SCRIPT_SHARE)
        self._sent[lane].append(write.id)
        commands = lanes.script if write.scripted else lanes.transaction
        try:
            result = client.send(slot, *commands(lane, write.id, write.parent))[-1]
            if result is None or isinstance(result, ErrorReply):
                write.outcome, write.error = "refused", first_error([result])
            else:
                write.outcome, write.count, write.replaced = "done", result[0], text(result[1])
        finally:
            write.end = now()
            self._record.add(write)
        if write.outcome == "done" and random.random() < 0.3:
            self._confirm(client, peer, write)

    def _confirm(self, client: Client, peer: Client, write: events.Write) -> None:
        """Waits for the peer, and reads there at once, which is when a false claim shows."""
        # Some waits are too short to succeed, to catch a timeout that is reported as success.
        wait_ms = random.choice([1, WAIT_MS, WAIT_MS])
        waits: list[tuple[Command, object]] = [
            (("WAIT", 1, wait_ms), 1),
            (("WAITAOF", 0, 1, wait_ms), [1, 1]),
            (("HARBOR.WAIT", key(write.lane, "head"), peer.site.name, wait_ms), 1),
        ]
        command, success = random.choice(waits)
        start = now()
        if checked(client.send(slot_of(write.lane), command)) == [success]:
            self._record.add(events.Claim(write.site, start, now(), str(command[0]), write.id))
            self._read(peer, write.lane)

    def _read_and_wait(self, client: Client, peer: Client, lane: str) -> None:
        wait = ("WAIT", 1, random.choice([1, WAIT_MS]))
        start = now()
        head, peers = checked(client.ask(slot_of(lane), ("GET", key(lane, "head")), wait))
        if head and peers == 1:
            self._record.add(
                events.Claim(client.site.name, start, now(), events.WAIT_AFTER_READ, text(head)))
            self._read(peer, lane)

    def _scan(self, client: Client) -> None:
        lane = random.choice(self._lanes)
        slot, get = slot_of(lane), ("GET", key(lane, "head"))
        options = ("MATCH", key(lane, self._name + ".*"), "COUNT", 1000)
        start = now()
        [head] = checked(client.ask(slot, get))
        # The reads show that this node had the log when it began. The cursor follows the log.
        _, (cursor, names), _ = checked(client.send(slot, get, ("SCAN", 0, *options), get))
        while cursor != b"0":
            if self._stop.is_set():
                return
            [(cursor, more)] = checked(client.send(slot, ("SCAN", cursor, *options)))
            names += more
        ids = [text(name).removeprefix(key(lane, "")) for name in names]
        self._record.add(events.Scan(client.site.name, start, now(), text(head), ids))

    def _read(self, client: Client, lane: str) -> None:
        sent = self._sent[lane]
        ids = {*sent[-RECENT_ITEMS:], *random.choices(sent, k=min(OLD_ITEMS, len(sent)))}
        self._record.add(lanes.read_lane(client, lane, list(ids)))

    def _watch_peer(self, client: Client, peer: str, lane: str) -> None:
        """Does nothing else, since `never-waits` needs samples under a second apart."""
        if mark := ask_watermark(client, peer, lane):
            self._record.add(mark)

    def _read_above_watermark(self, client: Client, peer: str, lane: str) -> None:
        mark = ask_watermark(client, peer, lane)
        if mark is None or mark.last <= mark.watermark:
            return
        position = mark.watermark + 1
        page = read_log(client, slot_of(lane), mark.log, position, 1)
        if not is_trimmed(page):
            checked([page])
        found = bool(page) and not is_trimmed(page) and page[0][0] == position
        # If the watermark has moved on, the entry may have been trimmed with good reason.
        again = ask_watermark(client, peer, lane)
        if again and again.watermark == mark.watermark:
            self._record.add(events.Retention(mark.site, mark.start, now(), mark.log, position,
                                              found, log_ended=page == []))

    def _follow_log(self, client: Client, lane: str, cursor: list[int]) -> None:
        slot, log = slot_of(lane), self._logs[lane]
        [(_, last)] = checked(client.ask(slot, ("HARBOR.POSITION", key(lane, "head"))))
        if not 0 < cursor[0] <= last + 1:
            cursor[0] = last + 1
        start = now()
        page = read_log(client, slot, log, cursor[0], 1000)
        if is_trimmed(page):
            cursor[0] = 0
        checked([page])
        if page:
            self._record.add(events.Page(
                client.site.name, start, now(), log, cursor[0], [entry[0] for entry in page],
                [lanes.digest(repr(entry).encode()) for entry in page],
                [self._write_in(entry[2]) for entry in page]))
            cursor[0] = page[-1][0] + 1

    def _write_in(self, effects: list[Any]) -> str:
        for op, name, *rest in effects:
            if op == b"set" and name.endswith(b"}head") and self._name.encode() in name:
                return text(rest[0])
        return ""

    def _probe(self, client: Client) -> None:
        lane = random.choice(self._lanes)
        name = key(lane, self._new_id())
        checked(client.ask(slot_of(lane), ("EXISTS", name)))
        start = now()
        replies = client.send(slot_of(lane), *[("INCR", name)] * PROBE_LENGTH)
        counts = [reply for reply in replies if isinstance(reply, int)]
        self._record.add(events.Probe(client.site.name, start, now(), counts, first_error(replies)))

    def _lease(self, client: Client, peer: Client) -> None:
        lane = random.choice(self._lanes)
        slot, name = slot_of(lane), key(lane, self._new_id())
        checked(client.ask(slot, ("EXISTS", name)))
        deadline_ms = int(now() * 1000) + LEASE_MS
        commands: list[Command] = [("SET", name, "held", "PXAT", deadline_ms),
                                   ("HARBOR.WAIT", name, peer.site.name, LEASE_MS)]
        if checked(client.send(slot, *commands))[1] != 1:
            return
        while now() * 1000 < deadline_ms + LEASE_MS / 2 and not self._stop.wait(0.2):
            for reader in (client, peer):
                self._read_lease(reader, slot, name, deadline_ms)

    def _read_lease(self, client: Client, slot: int, name: str, deadline_ms: int) -> None:
        start = now()
        [(log, last)] = checked(client.ask(slot, ("HARBOR.POSITION", name)))
        page = read_log(client, slot, log, last, 1)
        log_time_ms = page[0][1] if isinstance(page, list) and page else 0
        no_op = ("DEL", name + "-absent")
        before, *replies, after = client.send(
            slot, no_op, ("GET", name), ("PEXPIRETIME", name), no_op)
        value, reported_ms = checked(replies)
        self._record.add(events.Lease(client.site.name, start, now(), name, deadline_ms,
                                      value is not None, reported_ms, before == after == 0,
                                      log_time_ms))

    def _read_slot_map(self, site: Site) -> None:
        start = now()
        [ranges] = checked(Client(site).send(0, ("CLUSTER", "SLOTS")))
        covered = {slot for low, high, *_ in ranges for slot in range(low, high + 1)}
        self._record.add(events.SlotMap(site.name, start, now(), len(covered)))


def ask_watermark(client: Client, peer: str, lane: str) -> events.Watermark | None:
    start = now()
    [(log, last, watermark)] = checked(
        client.ask(slot_of(lane), ("HARBOR.WATERMARK", key(lane, "head"), peer)))
    if watermark is None:
        return None
    return events.Watermark(client.site.name, start, now(), log, last, watermark)


def read_log(client: Client, slot: int, log: int, first: int, count: int) -> Any:
    """The entries, or the error. Each page is checked by itself, so it names no earlier one."""
    [reply] = client.ask(slot, ("HARBOR.LOG", log, first, count, "AFTER", 0))
    return reply if isinstance(reply, ErrorReply) else reply[1]


def is_trimmed(reply: Any) -> bool:
    return isinstance(reply, ErrorReply) and reply.text.startswith("ERR")
