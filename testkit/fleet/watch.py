"""What a host records about itself during a load."""

import base64
import os
import re
import ssl
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from ..launcher.page_cache import bytes_under
from ..launcher.stages import scrape, times_between
from .host import Host, stat_of
from .plan import SITES

STAGE_SECONDS = 10


def metrics(host: Host) -> dict[str, str]:
    keys = host.plan.folder / f"{host.site}-tls"
    login = base64.b64encode(b"admin:" + (keys / "admin.password").read_bytes().strip()).decode()
    tls = ssl.create_default_context(cafile=keys / "ca.crt")
    return {node["name"]: scrape(f"https://{host.name}:{node['http_port']}", f"Basic {login}", tls)
            for node in host.plan.processes_on(host.name, "nodes")}


def total(texts: dict[str, str], name: str) -> float:
    return sum(float(value) for text in texts.values()
               for value in re.findall(rf"^{name}\{{.*\}} (\S+)", text, re.M))


def served(texts: dict[str, str]) -> set[int]:
    """The open logs. Streams have higher numbers than any log."""
    return set(map(int, re.findall(r'harbor_log_open\{.*log="(\d+)".* 1\n',
                                   "".join(texts.values()))))


def machine_counters() -> dict[str, float]:
    """CPU is in ticks of the kernel's clock."""
    user, nice, system, idle, iowait, irq, softirq, stolen = ticks = [
        int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    # A tunnel's traffic passes two devices, so the busiest stands for all.
    sent_bytes, sent_packets = max(
        (int(words[9]), int(words[10])) for words in map(
            str.split, Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]))
    return {"seconds": time.monotonic(), "ticks": sum(ticks), "user": user + nice,
            "system": system + irq + softirq, "idle": idle + iowait, "iowait": iowait,
            "unused": idle, "stolen": stolen, "sent_bytes": sent_bytes,
            "sent_packets": sent_packets}


def counters(texts: dict[str, str]) -> dict[str, float]:
    """Sums over the nodes, and over every label but the method."""
    sums: dict[str, float] = defaultdict(float)
    for name, labels, value in re.findall(r"^(\w+)_total\{(.*)\} (\S+)", "".join(texts.values()),
                                          re.M):
        sums[" ".join([name, *re.findall(r'method="(.*?)"', labels)])] += float(value)
    return {name: value for name, value in sums.items() if value}


class Watch:
    """Each note covers the time since the last."""

    def __init__(self, host: Host, load: str) -> None:
        self.host = host
        self.load = load
        self.machine: dict[str, float] = {}
        self.ticks: dict[int, int] = {}
        self.scraped: dict[str, tuple[list[int], str]] = {}

    def note_cpu(self) -> None:
        machine = machine_counters()
        ticks = {}
        for pid in self.host.pids(self.host.nodes + self.host.etcd):
            with suppress(OSError):
                ticks[pid] = sum(map(int, stat_of(pid)[11:13]))
        if self.machine:
            spent = {name: round(now - self.machine[name], 3) for name, now in machine.items()}
            servers = sum(used - self.ticks.get(pid, 0) for pid, used in ticks.items())
            self.host.note(f"{self.load}-cpu", **spent, server_ticks=servers,
                           server_seconds=servers / os.sysconf("SC_CLK_TCK"))
        self.machine, self.ticks = machine, ticks

    def note_stages(self) -> None:
        times, texts = {}, metrics(self.host)
        for node, text in texts.items():
            if not text:
                continue
            pids = self.host.pids([node])
            if node in self.scraped:
                earlier_pids, earlier = self.scraped[node]
                times[node] = times_between(earlier if pids == earlier_pids else "", text)
            self.scraped[node] = pids, text
        self.host.note(f"{self.load}-stages", site=self.host.site, times=times)
        self.host.note(f"{self.load}-counters", counters=counters(texts))

    def note_sizes(self) -> None:
        host, notes = self.host, f"{self.load}-sizes"
        for member in host.etcd:
            host.note(notes, site=host.site,
                      sizes={"etcd's file": bytes_under(host.folder_of(member) / "member/snap")})
        for site in SITES if host.name == host.plan.clients[0] else ():
            storage = host.status(site).get("storage", {})
            host.note(notes, site=site, sizes={"Kept log": storage.get("log_bytes"),
                                               "Data": storage.get("data_bytes"),
                                               "Disks": storage.get("disk_bytes")})


@contextmanager
def noting_stalls(host: Host, load: str) -> Iterator[None]:
    command = ["setpriv", "--pdeathsig", "KILL", sys.executable,
               str(Path(__file__).with_name("stalls.py")), host.name]
    with (host.out / f"{load}-stalls.jsonl").open("a") as notes:
        with subprocess.Popen(command, stdout=notes) as watcher:
            try:
                yield
            finally:
                watcher.kill()


@contextmanager
def watching(host: Host, load: str, start: float) -> Iterator[None]:
    over = threading.Event()

    def repeat(note: Callable[[], None], seconds: float) -> None:
        while not over.wait(max(start - time.time(), (start - time.time()) % seconds)):
            note()

    watch = Watch(host, load)
    with noting_stalls(host, load), ThreadPoolExecutor() as pool:
        # A signal may come while a thread starts, and the pool would then wait for it for ever.
        try:
            watchers = [pool.submit(repeat, watch.note_cpu, 1)]
            if host.site:
                watchers.append(pool.submit(repeat, watch.note_stages, STAGE_SECONDS))
            if host.plan.depth:
                watchers.append(pool.submit(repeat, watch.note_sizes, STAGE_SECONDS))
            yield
        finally:
            over.set()
    for watcher in watchers:
        watcher.result()
