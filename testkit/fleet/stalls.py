"""Prints a line of JSON each time that a sleeping thread on one of this host's cores wakes late.

It is a process of its own, so that nothing but the host can hold it up.
"""

import json
import os
import sys
import threading
import time

NAP_SECONDS = 0.01
SHORTEST_STALL_SECONDS = 0.015
MOST_CORES = 8


def watch(host: str, core: int) -> None:
    os.sched_setaffinity(0, {core})
    woke = time.monotonic()
    while True:
        time.sleep(NAP_SECONDS)
        slept, woke = woke, time.monotonic()
        if (late := woke - slept - NAP_SECONDS) >= SHORTEST_STALL_SECONDS:
            note = {"host": host, "time": round(time.time(), 3), "ms": round(late * 1000)}
            os.write(sys.stdout.fileno(), f"{json.dumps(note)}\n".encode())


if __name__ == "__main__":
    for number in sorted(os.sched_getaffinity(0))[:MOST_CORES]:
        threading.Thread(target=watch, args=(sys.argv[1], number)).start()
