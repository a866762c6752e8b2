"""Fills a cluster with large values, deletes some, and checks both against a ledger."""

import argparse
import hashlib
import json
import time
from pathlib import Path
from typing import Any

from ..audit.__main__ import add_sites, sites_from
from ..audit.resp import Client, Command, ErrorReply, slot_of
from ..launcher.shell import wait_for

VALUE_BYTES = 2**20
REFUSALS_WHEN_FULL = 20
PAUSE_SECONDS = 0.05
NO_REPLY = object()

# Whether each key must be present, or None if nobody can know.
Ledger = dict[str, bool | None]


def value_of(key: str) -> bytes:
    return hashlib.shake_128(key.encode()).digest(VALUE_BYTES)


def attempt(client: Client, key: str, command: Command) -> Any:
    try:
        return client.ask(slot_of(key), command)[0]
    except OSError:
        return NO_REPLY


def store(client: Client, ledger: Ledger) -> Any:
    key = f"ballast:{len(ledger)}"
    reply = attempt(client, key, ("SET", key, value_of(key)))
    ledger[key] = None if reply is NO_REPLY else reply == b"OK"
    return reply


def fill(client: Client, ledger: Ledger) -> str:
    """Waits for room, and then takes all of it."""
    before = len(ledger)
    wait_for(lambda: store(client, ledger) == b"OK", "room")
    refusals = 0
    while refusals < REFUSALS_WHEN_FULL:
        reply = store(client, ledger)
        if reply == b"OK":
            refusals = 0
            continue
        refusals += isinstance(reply, ErrorReply) and reply.text.startswith("OOM")
        time.sleep(PAUSE_SECONDS)
    outcomes = list(ledger.values())[before:]
    return f"{outcomes.count(True)} values stored, {outcomes.count(False)} refused"


def delete_key(client: Client, key: str) -> list[Any]:
    """Returns every reply. A refused delete must have left the key for the next."""
    replies: list[Any] = []

    def deleted() -> bool:
        replies.append(attempt(client, key, ("DEL", key)))
        return isinstance(replies[-1], int)

    wait_for(deleted, f"the deletion of {key}")
    if replies[-1] != 1 and NO_REPLY not in replies:
        raise RuntimeError(f"{key} was gone before it was deleted: {replies}")
    return replies


def delete(client: Client, ledger: Ledger) -> str:
    """Every third value, so that no table is left empty."""
    keys = [key for key, present in ledger.items() if present][::3]
    replies = []
    for key in keys:
        replies += delete_key(client, key)
        ledger[key] = False
        time.sleep(PAUSE_SECONDS)
    errors = [reply.text for reply in replies if isinstance(reply, ErrorReply)]
    return (f"{len(keys)} deleted, after {sum(text.startswith('OOM') for text in errors)} refusals "
            f"for space and {replies.count(NO_REPLY)} lost replies")


def read(client: Client, tag: str, command: Command) -> bytes | None:
    replies: list[Any] = []

    def answered() -> bool:
        replies[:] = [attempt(client, tag, command)]
        return replies[0] is None or isinstance(replies[0], bytes)

    wait_for(answered, f"a read of {command[1]!r}")
    return replies[0] and bytes(replies[0])


def check(client: Client, ledger: Ledger) -> str:
    for key, present in ledger.items():
        value = read(client, key, ("GET", key))
        if value not in (None, value_of(key)) or present not in (None, value is not None):
            raise RuntimeError(f"{client.site.name} is wrong about {key}; present: {present}")
    outcomes = list(ledger.values())
    return f"{outcomes.count(True)} values are exact, and {outcomes.count(False)} keys are absent"


def main() -> None:
    verbs = {"fill": fill, "delete": delete, "check": check}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("ledger", type=Path)
    add_sites(parser, required=False)
    options = parser.parse_args()
    [site] = sites_from(options)
    ledger = json.loads(options.ledger.read_text()) if options.ledger.exists() else {}
    print(verbs[options.verb](Client(site), ledger))
    options.ledger.write_text(json.dumps(ledger))


if __name__ == "__main__":
    main()
