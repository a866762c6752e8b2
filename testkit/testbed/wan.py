"""Two sites in two network namespaces, joined by real TCP over a link that can be long and faulty.

The link of `harbor up` is a proxy, so it hides loss, packet sizes and TCP's own behaviour.
The caller must be root in a network and mounts of its own. It stays in the primary's namespace.
"""

import json
import os
import random
import select
import subprocess
import threading
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path

from ..launcher.cluster import Cluster, Program
from ..launcher.shell import run, words
from .delay_line import LARGEST_FRAME, open_tap

SUBNETS = {"primary": "127.0.1", "dr": "127.0.2"}
ETHERNET_HEADER_BYTES = 14
IPV4 = b"\x08\x00"


@dataclass
class Conditions:
    """They may be changed at any time, and hold in both directions."""
    round_trip_ms: float = 40
    loss: float = 0
    largest_packet: int = LARGEST_FRAME  # Larger ones vanish, with no ICMP.
    unreachable: set[str] = field(default_factory=set)  # Hosts to which nothing crosses.

    def drops(self, frame: bytes, dice: random.Random) -> bool:
        if frame[12:ETHERNET_HEADER_BYTES] != IPV4:
            return False
        packet = frame[ETHERNET_HEADER_BYTES:]
        return (len(packet) > self.largest_packet or dice.random() < self.loss
                or str(IPv4Address(packet[16:20])) in self.unreachable)


class Wan:
    """A `3x` pair. Each node has a host of its own, which `host_of` gives."""

    def __init__(self, harbor: Path | str, folder: Path, nodes: int = 6, logs: int = 4) -> None:
        self.link = Conditions()
        self._folder, self._nodes, self._logs = folder, nodes, logs
        self._children: list[subprocess.Popen[bytes]] = []
        self.primary = Cluster(Program(harbor), folder / "primary.toml")
        self.dr = Cluster(Program(harbor, partial(words, "ip", "netns", "exec", "dr")),
                          folder / "dr.toml")
        self._lay_link()

    @staticmethod
    def host_of(node: str) -> str:
        site, number = node.split("-")
        return f"{SUBNETS[site]}.{int(number) + 1}"

    def start(self) -> None:
        for cluster, role in ((self.dr, ["standby", "--code", "3x", "--logs", self._logs]),
                              (self.primary, ["primary", "--peer", self.dr.file])):
            site = cluster.file.stem
            nodes = [f"{site}-{number}" for number in range(self._nodes)]
            cluster.run("init", "--role", *role, "--hosts", *map(self.host_of, nodes),
                        "--nodes", self._nodes, "--etcd-hosts", f"{SUBNETS[site]}.100",
                        "--data-dir", self._folder)
        for cluster in (self.dr, self.primary):
            for process in json.loads(cluster.run("config", "list", "--json")):
                self._children.append(cluster.harbor.launch(
                    self._folder / f"{process['name']}.log", process["kind"], "-c", cluster.file,
                    process["name"]))

    def stop(self) -> None:
        for child in self._children:
            child.kill()
            child.wait()

    def _lay_link(self) -> None:
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        run("ip", "netns", "add", "dr")
        taps = open_tap("primary"), open_tap("dr")
        run("ip", "link", "set", "dr", "netns", "dr")
        for cluster, other in ((self.primary, "dr"), (self.dr, "primary")):
            site = cluster.file.stem
            # Sites on loopback addresses need no passwords.
            run(*cluster.harbor.place("sh", "-ec", f"""
                echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
                echo reno > /proc/sys/net/ipv4/tcp_congestion_control
                ip link set lo up; ip link set {site} arp off address 02:00:00:00:00:01 up
                ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo
                ip address add {SUBNETS[site]}.1/24 dev lo
                ip route add {SUBNETS[other]}.0/24 dev {site} src {SUBNETS[site]}.1"""))
        for ends in (taps, taps[::-1]):
            threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: int, target: int) -> None:
        dice = random.Random(source)
        held: deque[tuple[float, bytes]] = deque()
        while True:
            wait = max(held[0][0] - time.monotonic(), 0) if held else None
            if select.select([source], [], [], wait)[0]:
                frame = os.read(source, LARGEST_FRAME)
                if not self.link.drops(frame, dice):
                    held.append((time.monotonic() + self.link.round_trip_ms / 2000, frame))
            while held and held[0][0] <= time.monotonic():
                with suppress(OSError):
                    os.write(target, held.popleft()[1])
