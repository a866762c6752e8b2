"""Sends large and small writes of one key in one pipeline, and checks their order.

Its ledger is for `churn check`.
"""

import argparse
import json
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..audit.__main__ import add_sites, sites_from
from ..audit.resp import Client, Command, ErrorReply, Site, slot_of
from .churn import ABSENT, MIB, Ledger, check_key, digest, tag_of

WRITERS = 6
TAGS = 2
HEAD_BYTES = 16
PAUSE_SECONDS = 0.5


class Writer:
    """Several share a log, so that one's small writes may pass another's large ones."""

    def __init__(self, site: Site, number: int) -> None:
        self.ledger: Ledger = {}
        self.counts: Counter[str] = Counter()
        self._client = Client(site)
        self._tag = f"pipeline-{number % TAGS}"
        self._random = random.Random(number)
        self._change_key()

    def run(self, stop: threading.Event) -> None:
        try:
            while not stop.wait(self._random.uniform(0, 2 * PAUSE_SECONDS)):
                self._send(self._draw())
        finally:
            stop.set()

    def _change_key(self) -> None:
        self._key = f"{{{self._tag}}}{self._random.randbytes(8).hex()}"
        self._value: bytes | None = None
        self.ledger[self._key] = [ABSENT]

    def _draw(self) -> list[bytes | None]:
        """A value to set, or None for a read. A node takes 8 MiB of a pipeline at a time."""
        small = (HEAD_BYTES, 200)
        large = self._random.choice([(MIB // 4, 4 * MIB), (4 * MIB, 7 * MIB), (4 * MIB, 7 * MIB),
                                     (7 * MIB, 16 * MIB)])
        sizes = [large, small, small, (MIB // 4, MIB), *[None] * self._random.choice([0, 3])]
        self._random.shuffle(sizes)
        return [size and self._random.randbytes(self._random.randint(*size)) for size in sizes]

    def _send(self, steps: list[bytes | None]) -> None:
        key = self._key
        check_key(self._client, key, self.ledger[key])  # Also finds the owner.
        commands: list[Command] = []
        for value in steps:
            if value:
                commands.append(("SET", key, value))
            else:
                commands.append(("GETRANGE", key, 0, HEAD_BYTES - 1))
        try:
            replies = self._client.send(slot_of(tag_of(key)), *commands)
        except OSError:
            self.counts["pipelines unanswered"] += 1
            self.ledger[key] += [digest(value) for value in steps if value]
            self._change_key()
            return
        for value, reply in zip(steps, replies):
            if isinstance(reply, ErrorReply):
                self.counts["commands refused"] += 1
            elif value:
                self._value = value
                self.counts["writes"] += 1
            elif reply == (self._value or b"")[:HEAD_BYTES]:
                self.counts["reads"] += 1
            else:
                sizes = [step and len(step) for step in steps]
                raise RuntimeError(f"{key} was read out of order: {sizes} got {replies}")
        self.counts["pipelines"] += 1
        self.ledger[key] = [digest(self._value)]
        if self._random.random() < 0.2:
            self._change_key()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ledger", type=Path, help="written on SIGTERM")
    add_sites(parser, required=False)
    options = parser.parse_args()
    [site] = sites_from(options)
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    writers = [Writer(site, number) for number in range(WRITERS)]
    with ThreadPoolExecutor(WRITERS) as pool:
        running = [pool.submit(writer.run, stop) for writer in writers]
    for future in running:
        future.result()
    options.ledger.write_text(json.dumps(
        {key: allowed for writer in writers for key, allowed in writer.ledger.items()}))
    print(json.dumps(sum((writer.counts for writer in writers), Counter()), sort_keys=True))


if __name__ == "__main__":
    main()
