"""Keeps asking for confirmation of writes while roles change, and checks each that is given."""

import itertools
import json
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from ..audit.resp import Client, Command, Site, first_error, slot_of
from .ballast import read
from .client_verbs import run_verb

ARRIVAL_SECONDS = 0.125
POLL_SECONDS = 0.02
LONG_WAIT_MS = 2000
MOST_WAITERS = 2000
READERS = 32
RECENT_KEYS = 50
CONFIRMED = "confirmed"
CAME_BACK = "refused after a time as a standby"


@dataclass
class Waiter:
    """One connection, which writes or reads one key and then only waits."""

    key: str
    reads: bool
    command: str
    outcome: str = "unanswered"


def uses_key(client: Client, waiter: Waiter) -> bool:
    slot = slot_of(waiter.key)
    if not waiter.reads:
        return not first_error(client.ask(slot, ("SET", waiter.key, waiter.key)))
    info = ("INFO", "harbor")
    before, value, after = client.ask(slot, info, ("GET", waiter.key), info)
    # What is read from a standby does not count.
    return b"harbor_role:standby" not in before + after and bool(value == waiter.key.encode())


def ask_until_told(client: Client, peer: Site, waiter: Waiter, stop: threading.Event) -> str:
    # A wait that is in progress ends with the role. Only short ones live to see the next role.
    wait_ms = random.choice([1, 1, LONG_WAIT_MS])
    waits: dict[str, tuple[Command, Any]] = {
        "WAIT": (("WAIT", 1, wait_ms), 1),
        "WAITAOF": (("WAITAOF", 0, 1, wait_ms), [1, 1]),
        "HARBOR.WAIT": (("HARBOR.WAIT", waiter.key, peer.name, wait_ms), 1),
    }
    command, success = waits[waiter.command]
    was_standby = False
    while not stop.wait(POLL_SECONDS):
        replies = client.send(slot_of(waiter.key), command)
        error = first_error(replies)
        if replies == [success]:
            return CONFIRMED
        if "replica" in error:
            was_standby = True
        elif error and not error.startswith("READONLY"):
            return CAME_BACK if was_standby else "refused"
    return "still waiting"


def has_key(site: Site, key: str) -> bool:
    return read(Client(site), key, ("GET", key)) == key.encode()


def attend(site: Site, peer: Site, waiter: Waiter, written: list[str],
           stop: threading.Event) -> Waiter | None:
    client = Client(site)
    try:
        if not uses_key(client, waiter):
            return None
        if not waiter.reads:
            written.append(waiter.key)
        waiter.outcome = ask_until_told(client, peer, waiter, stop)
    except OSError:
        return waiter
    if waiter.outcome == CONFIRMED and not has_key(peer, waiter.key):
        raise RuntimeError(f"{peer.name} lacks what {site.name} has just confirmed: {waiter}")
    return waiter


def wait(sites: list[Site], path: Path) -> str:
    """Until SIGTERM."""
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    written: dict[str, list[str]] = {site.name: [] for site in sites}
    numbers = itertools.count()
    running = []
    with ThreadPoolExecutor(MOST_WAITERS) as pool:
        while not stop.is_set():
            time.sleep(ARRIVAL_SECONDS)
            for site, peer in (sites, sites[::-1]):
                keys = written[site.name]
                reads = bool(keys) and random.random() < 0.4
                key = random.choice(keys[-RECENT_KEYS:]) if reads else f"waiter:{next(numbers)}"
                waiter = Waiter(key, reads, random.choice(["WAIT", "WAITAOF", "HARBOR.WAIT"]))
                running.append(pool.submit(attend, site, peer, waiter, keys, stop))
    waiters = [asdict(ended) for future in running if (ended := future.result())]
    path.write_text(json.dumps(waiters))
    return f"{len(waiters)} waiters"


def fate_of(sites: list[Site], waiter: Waiter) -> str:
    held = {has_key(site, waiter.key) for site in sites}
    if len(held) > 1 or (waiter.outcome == CONFIRMED and held != {True}):
        raise RuntimeError(f"a site lacks the key of {waiter}")
    return f"{'kept' if held == {True} else 'dropped'}, {waiter.outcome}"


def check(sites: list[Site], path: Path) -> str:
    """Once the standby has caught up."""
    waiters = [Waiter(**fields) for fields in json.loads(path.read_text())]
    with ThreadPoolExecutor(READERS) as pool:
        counts = Counter(pool.map(lambda waiter: fate_of(sites, waiter), waiters))
    if not counts[f"kept, {CONFIRMED}"] or not counts[f"dropped, {CAME_BACK}"]:
        raise RuntimeError(f"no wait was confirmed, or none outlived a rejoin: {counts}")
    return json.dumps(counts, sort_keys=True)


if __name__ == "__main__":
    run_verb(__doc__, wait=wait, check=check)
