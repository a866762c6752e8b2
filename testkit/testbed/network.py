"""A network namespace for each host, a bridge for each site, and a slow link between the sites."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from ..launcher.shell import run
from ..launcher.slowing import Turns, slowed

# Large frames keep the cost of moving packets small beside Harbor's own.
MTU = 60000
NOBODY = "02:00:00:00:ff:ff"


def address_of(site: int, number: int) -> str:
    return f"10.99.{site}.{number}"


def site_of(host: str) -> int:
    return int(host.split(".")[2])


def card_of(host: str) -> str:
    return "02:00:" + ":".join(f"{int(part):02x}" for part in host.split("."))


def port_of(host: str) -> str:
    return "h" + host.replace(".", "-")


def cap(namespace: str, device: str, mbit: float) -> None:
    run("tc", "-n", namespace, "qdisc", "replace", "dev", device, "root", "tbf",
        "rate", f"{mbit}mbit", "burst", "256kb", "latency", "50ms")


@dataclass
class Network:
    name: str
    hosts: list[str]
    folder: Path

    def namespace(self, host: str = "switch") -> str:
        return f"{self.name}-{host}"

    def configure(self, host: str, *lines: str) -> None:
        run("ip", "-n", self.namespace(host), "-batch", "-", lines=list(lines))

    def create(self, round_trip_ms: float) -> None:
        run("ip", "netns", "add", self.namespace())
        self.configure("switch", *(f"link add name site{site} up type bridge" for site in (1, 2)))
        self.delay_link(round_trip_ms)
        self.lay_line("link", {"link1": "site1", "link2": "site2"})
        for host in self.hosts:
            self.add(host)
        self.partition([], [])

    def delay_file(self, line: str) -> Path:
        return self.folder / f"{line}.ms"

    def set_delay(self, line: str, round_trip_ms: float) -> None:
        draft = self.delay_file("next")
        draft.write_text(str(round_trip_ms))
        draft.replace(self.delay_file(line))

    def lay_line(self, line: str, bridges: dict[str, str]) -> None:
        """Joins two bridges, given by the names of their new taps."""
        for tap, bridge in bridges.items():
            self.configure("switch", f"tuntap add dev {tap} mode tap",
                           f"link set dev {tap} mtu {MTU} qlen 10000 master {bridge} up")
        relay = [sys.executable, Path(__file__).with_name("delay_line.py"), *bridges,
                 self.delay_file(line)]
        subprocess.Popen(["ip", "netns", "exec", self.namespace(), *map(str, relay)],
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def delay_link(self, round_trip_ms: float) -> None:
        self.set_delay("link", round_trip_ms)

    def slow_path(self, host: str, round_trip_ms: float) -> None:
        """Moves its cable to a bridge behind a line of its own. With 0, moves it back."""
        if host not in self.hosts:
            raise RuntimeError(f"{self.folder} has no host {host}")
        port = port_of(host)
        laid = self.delay_file(port).exists()
        if round_trip_ms == 0:
            self.plug(host, True)
            if laid:  # The site's bridge must forget that the host was behind the line.
                self.configure("switch", f"link set dev f{port} type bridge_slave fdb_flush")
            return
        self.set_delay(port, round_trip_ms)
        if not laid:
            self.configure("switch", f"link add name b{port} up type bridge")
            self.lay_line(port, {f"n{port}": f"b{port}", f"f{port}": f"site{site_of(host)}"})
        self.configure("switch", f"link set dev {port} master b{port}")

    def add(self, host: str) -> None:
        run("ip", "netns", "add", self.namespace(host))
        self.configure("switch",
                       f"link add name {port_of(host)} mtu {MTU} type veth "
                       f"peer name eth0 mtu {MTU} netns {self.namespace(host)}",
                       f"link set dev {port_of(host)} master site{site_of(host)} up")
        self.configure(host, "link set dev lo up", f"address add {host}/16 dev eth0",
                       f"link set dev eth0 address {card_of(host)} up")

    def cap_card(self, host: str, mbit: float) -> None:
        cap(self.namespace(host), "eth0", mbit)
        cap(self.namespace(), port_of(host), mbit)

    def cap_link(self, mbit: float) -> None:
        for site in (1, 2):
            cap(self.namespace(), f"link{site}", mbit)

    def partition(self, side: list[str], other: list[str], one_way: bool = False) -> None:
        """Replaces the last partition. Frames for a card that nobody has vanish without a reply."""
        for host in self.hosts:
            lost = other if host in side else side if host in other and not one_way else []
            self.configure(host, *(
                f"neighbor replace {peer} lladdr {NOBODY if peer in lost else card_of(peer)} "
                "dev eth0 nud permanent" for peer in self.hosts))

    def plug(self, host: str, plugged: bool) -> None:
        master = f"master site{site_of(host)}" if plugged else "nomaster"
        self.configure("switch", f"link set dev {port_of(host)} {master}")

    def processes(self, host: str) -> list[int]:
        return list(map(int, run("ip", "netns", "pids", self.namespace(host)).split()))

    def signal(self, host: str, number: int) -> None:
        for process in self.processes(host):
            with suppress(ProcessLookupError):
                os.kill(process, number)

    @contextmanager
    def slowed(self, hosts: list[str], turns_of: Callable[[str], Turns]) -> Iterator[None]:
        with ExitStack() as slowing:
            for host in hosts:
                slowing.enter_context(slowed(self.processes(host), turns_of(host)))
            yield

    def kill(self, host: str) -> None:
        while self.processes(host):
            self.signal(host, signal.SIGKILL)
            time.sleep(0.02)

    def remove(self) -> None:
        existing = run("ip", "netns", "list").split()
        for host in [*self.hosts, "switch"]:
            if self.namespace(host) in existing:
                self.kill(host)
                run("ip", "netns", "delete", self.namespace(host))
