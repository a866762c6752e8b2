"""What is stored.

A lane is a hash tag. Each write names the one before it, so a lane's writes form a tree, and one
read of its head tells exactly which of them have taken effect.
"""

import hashlib
import itertools
from typing import Any

from .events import Read, now
from .resp import SLOTS, Client, Command, first_error, slot_of


class Refused(Exception):
    """The reply was an error."""


def checked(replies: list[Any]) -> list[Any]:
    if error := first_error(replies):
        raise Refused(error)
    return replies


def spread(prefix: str, count: int) -> list[str]:
    """One lane in each equal range of slots, so that no log is left out by chance."""
    names = (f"{prefix}-{n}" for n in itertools.count())
    return [next(name for name in names if slot_of(name) * count // SLOTS == part)
            for part in range(count)]


def key(lane: str, name: str) -> str:
    return f"{{{lane}}}{name}"


def text(value: bytes | None) -> str:
    return (value or b"").decode(errors="backslashreplace")


def digest(value: bytes | None) -> str:
    return "" if value is None else hashlib.sha256(value).hexdigest()[:16]


def payload(write_id: str) -> bytes:
    """Bytes of every value. Most payloads are small; a few span many blocks, or are empty."""
    source = hashlib.shake_128(write_id.encode())
    rank, size = source.digest(2)
    return source.digest(size * 1021 if rank == 0 else size * 37 if rank < 16 else size)


def transaction(lane: str, write_id: str) -> list[Command]:
    return [
        ("MULTI",),
        ("INCR", key(lane, "count")),
        ("SET", key(lane, "head"), write_id, "GET"),
        ("SET", key(lane, "blob"), payload(write_id)),
        ("SET", key(lane, write_id), payload(write_id)),
        ("HSET", key(lane, "hash"), "head", write_id),
        ("EXEC",),
    ]


def read_lane(client: Client, lane: str, ids: list[str], final: bool = False) -> Read:
    """Reads the lane's state, and the items of these writes, in one transaction."""
    slot = slot_of(lane)
    start = now()
    [(_, position)] = checked(client.ask(slot, ("HARBOR.POSITION", key(lane, "head"))))
    keys = [key(lane, name) for name in ["head", "count", "blob", *ids]]
    commands = [("MULTI",), ("MGET", *keys), ("HGET", key(lane, "hash"), "head"), ("EXEC",)]
    (head, count, blob, *items), field = checked(client.ask(slot, *commands))[-1]
    digests = dict(zip(ids, map(digest, items), strict=True))
    return Read(client.site.name, start, now(), lane, position, text(head), int(count or 0),
                text(field), digest(blob), digests, final)
