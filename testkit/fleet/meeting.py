"""How the hosts agree on a start. It is chosen once all are ready, so it cannot have passed."""

import socket
import time
from contextlib import ExitStack

from .host import Host

# Time for a client to connect to every log.
LEAD_SECONDS = 8


def common_start(host: Host, load: str, patience: float) -> float:
    """By this host's clock. A host that comes back after a loss of power keeps the start it had."""
    if noted := host.notes(f"{load}-start"):
        return float(noted[0]["at"])
    meet = gather if host.name == host.plan.hosts[0] else join
    met = meet(host, load, time.monotonic() + patience)
    # Clients' records merge only if they name one start. A server's clock may be set wrong.
    at = (time.time() if host.site else met) + LEAD_SECONDS
    host.note(f"{load}-start", at=at)
    return at


def gather(host: Host, load: str, deadline: float) -> float:
    """Waits for every other host, and then tells them all the time."""
    missing = {f"{load} {name}\n": name for name in host.plan.hosts[1:]}
    ready = []
    with ExitStack() as sockets:
        door = sockets.enter_context(socket.create_server(
            (host.plan.listen or host.name, host.plan.meeting_port), backlog=len(missing)))
        while missing:
            door.settimeout(max(deadline - time.monotonic(), 0.001))
            try:
                guest = sockets.enter_context(door.accept()[0])
                guest.settimeout(door.gettimeout())
                if missing.pop(guest.makefile().readline(), None):
                    ready.append(guest)
            except TimeoutError:
                raise RuntimeError(f"never ready: {' '.join(missing.values())}") from None
        met = time.time()
        for guest in ready:
            guest.sendall(f"{met}\n".encode())
    return met


def join(host: Host, load: str, deadline: float) -> float:
    first = host.plan.hosts[0]
    while (left := deadline - time.monotonic()) > 0:
        try:
            with socket.create_connection((first, host.plan.meeting_port), left) as door:
                door.sendall(f"{load} {host.name}\n".encode())
                # The first host has counted us, so only it may call the start off.
                door.settimeout(None)
                if not (met := door.makefile().readline()):
                    raise RuntimeError(f"{first} called the start off; it says why")
                return float(met)
        except (ConnectionRefusedError, TimeoutError):
            time.sleep(0.2)
    raise RuntimeError(f"never ready: {first}")
