"""The record: one JSON object a line, each an exchange with one site."""

import json
import time
from dataclasses import asdict, dataclass
from pathlib import Path

VERSION = 2


@dataclass
class Event:
    """Times are Unix seconds, from just before the request to just after the reply."""

    site: str
    start: float
    end: float


@dataclass
class Run(Event):
    """The first line. Its site is the primary at the start."""

    version: int
    name: str
    standby: str
    logs: dict[str, int]  # of each lane


@dataclass
class Write(Event):
    """A transaction or script that makes `id` its lane's head, provided that `parent` still is."""

    lane: str
    id: str
    parent: str
    outcome: str  # done, refused or unknown
    error: str = ""
    count: int = 0
    replaced: str = ""
    scripted: bool = False


@dataclass
class Read(Event):
    """A lane at one moment. Values are given as digests, and what is absent as ''."""

    lane: str
    position: int  # of the lane's log, answered before the rest was sent
    head: str
    count: int
    field: str
    blob: str
    items: dict[str, str]
    marked: list[str]  # the items whose key is still there, and then those whose field is
    final: bool = False


@dataclass
class Claim(Event):
    """The site said, in reply to `command`, that its peer holds this write."""

    command: str
    id: str


WAIT_AFTER_READ = "GET, WAIT"  # a claim's command, on a connection that never writes


@dataclass
class Watermark(Event):
    log: int
    last: int
    watermark: int


@dataclass
class Retention(Event):
    """A read of the entry just above a watermark that did not move meanwhile."""

    log: int
    position: int
    found: bool
    log_ended: bool = False  # Before this position, so the entry was dropped and not trimmed.


@dataclass
class Page(Event):
    """A reply to HARBOR.LOG: each entry's position, digest and write, if it is one of ours."""

    log: int
    first: int
    positions: list[int]
    digests: list[str]
    ids: list[str]


@dataclass
class Probe(Event):
    """Pipelined increments of a new key, which show whether the site takes writes."""

    counts: list[int]
    error: str


@dataclass
class Lease(Event):
    """A read of a key that both sites hold, and that expires at `deadline_ms`."""

    key: str
    deadline_ms: int
    present: bool
    reported_ms: int
    writable: bool  # whether the site took writes, just before and just after
    log_time_ms: int  # of the log's last entry, just before


@dataclass
class Scan(Event):
    """A finished SCAN of a lane's owner: the writes whose items it returned."""

    head: str  # when the scan began
    ids: list[str]


@dataclass
class SlotMap(Event):
    covered: int


@dataclass
class Failure(Event):
    """An exchange that gave an error, or no reply."""

    error: str


KINDS = {kind.__name__: kind for kind in Event.__subclasses__()}
_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps."""
    return _EPOCH + time.monotonic()


class Recording:
    """Each event is one system call, so threads need no lock. Busy ones would queue for it."""

    def __init__(self, path: Path, mode: str) -> None:
        self._file = path.open(mode + "b", buffering=0)

    def add(self, event: Event) -> None:
        line = json.dumps({"kind": type(event).__name__, **asdict(event)})
        self._file.write(line.encode() + b"\n")


def parse(line: str) -> Event:
    try:
        fields = json.loads(line)
        return KINDS[fields.pop("kind")](**fields)
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise ValueError(f"not an event: {line[:80]!r}") from error


def load(path: Path) -> list[Event]:
    with path.open() as lines:
        events = [parse(line) for line in lines]
    if not events or not isinstance(events[0], Run) or events[0].version != VERSION:
        raise ValueError(f"{path} is not a record of version {VERSION}")
    return events
