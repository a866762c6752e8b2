"""The depth run's chain of rebuilds: each DR host in turn loses a disk as the last one ends."""

import itertools
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from ..launcher.cluster import Json
from ..launcher.page_cache import bytes_under
from .host import Host, sleep_until
from .watch import metrics, total

POLL_SECONDS = 1


def is_whole(status: Json) -> bool:
    return bool(status) and status["stripes"]["degraded"] == status["stripes"]["unreadable"] == 0


def rebuilt_in(status: Json) -> int | None:
    return status["repair"]["bytes_rebuilt"] if status else None


class Rebuilds:
    """A host tells the next that its turn has come by connecting to it."""

    def __init__(self, host: Host, load: str, at: float) -> None:
        self.host = host
        self.load = load
        self.at = at
        self.end = at + host.plan.seconds - host.plan.tail
        self.ring = host.plan.node_hosts("dr")

    def turns(self) -> Iterator[str]:
        """Yields the node that is to lose its disk now."""
        host, plan = self.host, self.host.plan
        if host.name not in self.ring:
            return
        place = self.ring.index(host.name)
        with socket.create_server((plan.listen or host.name, plan.meeting_port)) as door:
            sleep_until(self.at + plan.calm)
            for turn, node in enumerate(itertools.cycle(host.nodes)):
                if (turn > 0 or place > 0) and not self.await_turn(door):
                    return
                yield node
                if time.time() >= self.end - POLL_SECONDS:
                    return
                following = self.ring[(place + 1) % len(self.ring)]
                socket.create_connection((following, plan.meeting_port), 30).close()

    def await_turn(self, door: socket.socket) -> bool:
        door.settimeout(max(self.end - time.time(), 0.001))
        with suppress(TimeoutError):
            door.accept()[0].close()
            return True
        return False

    @contextmanager
    def timing(self, node: str) -> Iterator[None]:
        """Around a node's loss and return. It then waits for the rebuild, or for the run's end."""
        host = self.host
        lost, before = bytes_under(host.blocks_of(node)), rebuilt_in(host.status("dr"))
        forgotten = total({node: metrics(host)[node]}, "harbor_repair_rebuilt_bytes_total")
        began = time.time()
        yield
        over = self.at + host.plan.seconds
        while not is_whole(after := host.status("dr")) and time.time() < over:
            time.sleep(POLL_SECONDS)
        since = rebuilt_in(after)
        rebuilt = None if before is None or since is None else since - before + forgotten
        host.note(f"{self.load}-rebuilds", node=node, seconds=time.time() - began, lost=lost,
                  rebuilt=rebuilt, whole=is_whole(after),
                  nodes=len(host.plan.clusters["dr"]["nodes"]))
