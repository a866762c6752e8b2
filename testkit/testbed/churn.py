"""Overwrites and deletes values of up to 16 MiB among small ones, and checks every read."""

import hashlib
import json
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..audit.resp import Client, Command, ErrorReply, Site
from .ballast import NO_REPLY, attempt, read
from .client_verbs import run_verb

MIB = 2**20
WRITERS = 4
KEYS_EACH = 16  # In use at a time.
FIELD = "field"
ABSENT = "absent"
PAUSE_SECONDS = 0.2
WAIT_MS = 5000

# The digests that each key may have. There are two if the reply to its last write was lost.
Ledger = dict[str, list[str]]


def digest(value: bytes | None) -> str:
    return ABSENT if value is None else f"{len(value)}:{hashlib.sha256(value).hexdigest()}"


def tag_of(key: str) -> str:
    return key[1:key.index("}")]


def is_hash(key: str) -> bool:
    return key.endswith("hash")


def check_key(client: Client, key: str, allowed: list[str]) -> str:
    command: Command = ("HGET", key, FIELD) if is_hash(key) else ("GET", key)
    found = digest(read(client, tag_of(key), command))
    if found not in allowed:
        raise RuntimeError(f"{client.site.name} has {found} for {key}, not one of {allowed}")
    return found


class Writer:
    """Its keys share a hash tag, so that large and small rows lie side by side in one log."""

    def __init__(self, sites: list[Site], number: int) -> None:
        self.ledger: Ledger = {}
        self.counts: Counter[str] = Counter()
        self._primary, self._standby = map(Client, sites)
        self._tag = f"churn-{number}"
        self._random = random.Random(number)
        self._keys = [self._new_key() for _ in range(KEYS_EACH)]

    def run(self, stop: threading.Event) -> None:
        try:
            while not stop.wait(PAUSE_SECONDS):
                self._write(self._random.randrange(KEYS_EACH))
                self._read(self._random.choice(list(self.ledger)))
        finally:
            stop.set()

    def _new_key(self) -> str:
        kind = "hash" if self._random.random() < 0.2 else "string"
        key = f"{{{self._tag}}}{self._random.randbytes(8).hex()}-{kind}"
        self.ledger[key] = [ABSENT]
        return key

    def _draw(self) -> tuple[str, bytes | None]:
        """From 8 MiB, a flush gives a row a table of its own."""
        kind, least, most = self._random.choice([
            ("deletes", 0, 0), ("small", 1, 200), ("small", 1, 200),
            ("1 to 8 MiB", MIB, 8 * MIB), ("8 to 16 MiB", 8 * MIB, 16 * MIB),
            ("16 MiB", 16 * MIB, 16 * MIB)])
        return kind, self._random.randbytes(self._random.randint(least, most)) or None

    def _write(self, place: int) -> None:
        key = self._keys[place]
        kind, value = self._draw()
        command: Command = ("DEL", key)
        if value is not None and is_hash(key):
            command = ("HSET", key, FIELD, value)
        elif value is not None:
            command = ("SET", key, value)
        reply = attempt(self._primary, self._tag, command)
        if isinstance(reply, ErrorReply):
            self.counts["refused"] += 1
        elif reply is NO_REPLY:
            self.counts["unanswered"] += 1
            self.ledger[key].append(digest(value))
        else:
            self.counts[kind] += 1
            self.ledger[key] = [digest(value)]
        # An unanswered write may still land, so its key is never written again.
        if reply is NO_REPLY or self._random.random() < 0.1:
            self._keys[place] = self._new_key()

    def _read(self, key: str) -> None:
        check_key(self._primary, key, self.ledger[key])
        self.counts["reads of the primary"] += 1
        wait = ("HARBOR.WAIT", key, self._standby.site.name, WAIT_MS)
        if self._random.random() < 0.25 and attempt(self._primary, self._tag, wait) == 1:
            check_key(self._standby, key, self.ledger[key])
            self.counts["reads of the standby"] += 1


def write(sites: list[Site], path: Path) -> str:
    """Until SIGTERM."""
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    writers = [Writer(sites, number) for number in range(WRITERS)]
    with ThreadPoolExecutor(WRITERS) as pool:
        running = [pool.submit(writer.run, stop) for writer in writers]
    path.write_text(json.dumps(
        {key: allowed for writer in writers for key, allowed in writer.ledger.items()}))
    for future in running:
        future.result()
    return json.dumps(sum((writer.counts for writer in writers), Counter()), sort_keys=True)


def check(sites: list[Site], path: Path) -> str:
    """Whatever an unanswered write did, every site and every later check must agree on it."""
    ledger: Ledger = json.loads(path.read_text())
    for client in map(Client, sites):
        for key, allowed in ledger.items():
            ledger[key] = [check_key(client, key, allowed)]
    path.write_text(json.dumps(ledger))
    absent = list(ledger.values()).count([ABSENT])
    return f"{len(ledger) - absent} values are exact, and {absent} keys are absent"


if __name__ == "__main__":
    run_verb(__doc__, write=write, check=check)
