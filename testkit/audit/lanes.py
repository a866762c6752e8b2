"""What is stored.

A lane is a hash tag. Each write names the one before it, so a lane's writes form a tree, and one
read of its head tells exactly which of them have taken effect.
"""

import hashlib
import itertools
from typing import Any

from .events import Read, now
from .resp import SLOTS, Client, Command, first_error, slot_of

# Takes the parent, and then commands, each after its length. It looks at the parent last, so that
# a script that lost the race has writes to take back.
SCRIPT = """
local replies, at = {}, 2
while at <= #ARGV do
  local last = at + ARGV[at]
  replies[#replies + 1] = redis.call(unpack(ARGV, at + 1, last))
  at = last + 1
end
if (replies[2] or '') ~= ARGV[1] then error('lost the race') end
return replies
"""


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


def mark(lane: str, write_id: str) -> str:
    return key(lane, "mark-" + write_id)


def text(value: bytes | None) -> str:
    return (value or b"").decode(errors="backslashreplace")


def digest(value: bytes | None) -> str:
    return "" if value is None else hashlib.sha256(value).hexdigest()[:16]


def payload(write_id: str) -> bytes:
    """Bytes of every value. Most payloads are small; a few span many blocks, or are empty."""
    source = hashlib.shake_128(write_id.encode())
    rank, size = source.digest(2)
    return source.digest(size * 1021 if rank == 0 else size * 37 if rank < 16 else size)


def changes(lane: str, write_id: str, parent: str) -> list[Command]:
    """A write marks itself with a key and a field, and deletes those of its parent."""
    return [
        ("INCR", key(lane, "count")),
        ("SET", key(lane, "head"), write_id, "GET"),
        ("SET", key(lane, "blob"), payload(write_id)),
        ("SET", key(lane, write_id), payload(write_id)),
        ("SET", mark(lane, write_id), 1),
        ("DEL", mark(lane, parent)),
        ("HSET", key(lane, "hash"), "head", write_id, write_id, 1),
        ("HDEL", key(lane, "hash"), parent),
    ]


def transaction(lane: str, write_id: str, parent: str) -> list[Command]:
    return [("MULTI",), *changes(lane, write_id, parent), ("EXEC",)]


def script(lane: str, write_id: str, parent: str) -> list[Command]:
    words = [word for command in changes(lane, write_id, parent)
             for word in (len(command), *command)]
    return [("EVAL", SCRIPT, 1, key(lane, "head"), parent, *words)]


def read_lane(client: Client, lane: str, ids: list[str], final: bool = False) -> Read:
    """Reads the lane's state, and the items of these writes, in one transaction."""
    slot = slot_of(lane)
    start = now()
    [(_, position)] = checked(client.ask(slot, ("HARBOR.POSITION", key(lane, "head"))))
    keys = [key(lane, name) for name in ["head", "count", "blob", *ids]]
    commands = [("MULTI",), ("MGET", *keys), ("HMGET", key(lane, "hash"), "head", *ids),
                *(("GET", mark(lane, write_id)) for write_id in ids), ("EXEC",)]
    (head, count, blob, *items), (field, *fields), *marks = checked(client.ask(slot, *commands))[-1]
    digests = dict(zip(ids, map(digest, items), strict=True))
    marked = [write_id for write_id, value in zip(ids * 2, marks + fields, strict=True) if value]
    return Read(client.site.name, start, now(), lane, position, text(head), int(count or 0),
                text(field), digest(blob), digests, marked, final)
