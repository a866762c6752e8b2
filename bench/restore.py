#!/usr/bin/env python3
"""Times `harbor restore` as the data, and the part of it that changed, grow."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from datetime import datetime, timezone
from functools import partial
from pathlib import Path

from redis.cluster import RedisCluster

BATCH = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--harbor", default=Path(__file__).parents[1] / "build/harbor")
    parser.add_argument("--most", type=int, default=1_000_000, help="changed keys, or members")
    parser.add_argument("--base-port", type=int, default=7000)
    args = parser.parse_args()

    def harbor(*words: object) -> str:
        return subprocess.check_output([str(word) for word in (args.harbor, *words)], text=True)

    def fill(count: int, value: str) -> None:
        for first in range(0, count, BATCH):
            numbers = range(first, min(first + BATCH, count))
            client.mset({f"{{{first}}}:{number}": f"{number:{value}>100}" for number in numbers})

    def time_undoing(what: str, keys: int, damage: Callable[[], object]) -> None:
        seconds = []
        for _ in range(3):
            time.sleep(0.3)
            restore = ("restore", "-c", f"{folder}/primary.toml", "--from", "dr", "--json", "--yes",
                       "--at", datetime.now(timezone.utc).isoformat())
            time.sleep(1.5)
            damage()
            began = time.monotonic()
            restored = json.loads(harbor(*restore))["restored"]
            seconds.append(f"{time.monotonic() - began:.1f}")
            if (restored, json.loads(harbor(*restore))["restored"]) != (keys, 0):
                raise RuntimeError(f"{what} were not restored")
        print(f"{what}: {', '.join(seconds)} s", flush=True)

    with tempfile.TemporaryDirectory() as folder:
        harbor("up", "--dir", folder, "--base-port", args.base_port)
        try:
            client: RedisCluster[bytes] = RedisCluster("127.0.0.1", args.base_port)
            fill(200, "a")
            time_undoing("200 of 200 strings", 200, partial(fill, 200, "b"))
            fill(5 * args.most, "a")
            time_undoing("200, just after the others were written", 200, partial(fill, 200, "b"))
            harbor("checkpoint", "-c", f"{folder}/dr.toml")
            for count in (200, args.most // 10, args.most):
                time_undoing(f"{count:,} of {5 * args.most:,} strings", count,
                             partial(fill, count, "b"))
            for first in range(0, args.most, BATCH):
                client.zadd("board", {str(n): n for n in range(first, first + BATCH)})
            time_undoing(f"{args.most:,} members of a sorted set", 1,
                         partial(client.delete, "board"))
        finally:
            harbor("down", "--dir", folder)


if __name__ == "__main__":
    main()
