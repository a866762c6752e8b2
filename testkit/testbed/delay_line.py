"""Passes Ethernet frames between two tap devices, late. Many kernels are built without netem."""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress
from pathlib import Path

TUNSETIFF = 0x400454CA
IFF_TAP_WITHOUT_HEADER = 0x1002
LARGEST_FRAME = 65536
REREAD_SECONDS = 0.1


def open_tap(name: str) -> int:
    tap = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_WITHOUT_HEADER))
    return tap


def relay(first: int, second: int, round_trip_ms: Path) -> None:
    """Follows changes to the file. Frames keep their order."""
    held: deque[tuple[float, int, bytes]] = deque()
    reread_at = delay = 0.0
    while True:
        wait = max(held[0][0] - time.monotonic(), 0) if held else None
        for source in select.select([first, second], [], [], wait)[0]:
            if time.monotonic() >= reread_at:
                delay = float(round_trip_ms.read_text()) / 2000
                reread_at = time.monotonic() + REREAD_SECONDS
            target = second if source == first else first
            with suppress(BlockingIOError):
                for _ in range(64):
                    held.append((time.monotonic() + delay, target, os.read(source, LARGEST_FRAME)))
        while held and held[0][0] <= time.monotonic():
            _, target, frame = held.popleft()
            os.write(target, frame)


if __name__ == "__main__":
    relay(open_tap(sys.argv[1]), open_tap(sys.argv[2]), Path(sys.argv[3]))
