#!/usr/bin/env python3
"""Measures a day's history on one of Tidewater's logs, with its writes and flushes scaled down."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

WRITES_A_DAY = 5000 * 86_400
FLUSH_BYTES = 64 << 20
HOT_KEYS = 10_000_000
SAMPLES_A_DAY = 24


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--harbor", default=Path(__file__).parents[1] / "build/harbor")
    parser.add_argument("--scale", type=int, default=256)
    parser.add_argument("--day-seconds", type=int, default=100)
    parser.add_argument("--days", type=int, default=6)
    parser.add_argument("--base-port", type=int, default=7000)
    args = parser.parse_args()

    def harbor(*words: object) -> str:
        return subprocess.check_output([str(word) for word in (args.harbor, *words)], text=True)

    with tempfile.TemporaryDirectory() as folder:
        dr = "-c", f"{folder}/dr.toml"
        harbor("up", "--dir", folder, "--logs", 1, "--dr", 14, "--base-port", args.base_port,
               "--set", "log.retention=0", "--set", "log.extent_size=256KiB",
               "--set", f"dr:storage.flush_size={FLUSH_BYTES // args.scale}")
        try:
            harbor("history", "set", *dr, "--keep", f"{args.day_seconds}s")
            with subprocess.Popen(
                    [args.harbor, "bench", "-c", f"{folder}/primary.toml",
                     f"--rate={WRITES_A_DAY / args.scale / args.day_seconds}",
                     f"--hot-keys={HOT_KEYS // args.scale}",
                     f"--seconds={args.days * args.day_seconds}"]):
                began = time.monotonic()
                for day in range(args.days):
                    samples: list[Any] = []
                    for sample in range(1, SAMPLES_A_DAY + 1):
                        due = began + (day + sample / SAMPLES_A_DAY) * args.day_seconds
                        time.sleep(max(due - time.monotonic(), 0))
                        samples.append(json.loads(harbor("status", *dr, "--json")))
                    history = [status["history"]["disk_bytes"] / 1e6 for status in samples]
                    hours = samples[-1]["history"]["reach_ms"] / 1000 / args.day_seconds * 24
                    print(f"day {day + 1}: {samples[-1]['storage']['data_bytes'] / 1e6:.0f} MB of "
                          f"data; history reaches {hours:.1f} h, and takes "
                          f"{sum(history) / len(history):.0f} MB of disk, at most "
                          f"{max(history):.0f}", flush=True)
        finally:
            harbor("down", "--dir", folder)


if __name__ == "__main__":
    main()
