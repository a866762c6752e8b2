"""What a host records about itself during a load."""

import base64
import os
import re
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from ..launcher.stages import scrape, stages_between
from .host import Host, stat_of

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
        self.machine: list[int] = []
        self.ticks: dict[int, int] = {}
        self.scraped: dict[str, tuple[list[int], str]] = {}

    def note_cpu(self) -> None:
        machine = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        ticks = {}
        for pid in self.host.pids(self.host.nodes + self.host.etcd):
            with suppress(OSError):
                ticks[pid] = sum(map(int, stat_of(pid)[11:13]))
        if self.machine:
            spent = [now - then for now, then in zip(machine, self.machine)]
            servers = sum(used - self.ticks.get(pid, 0) for pid, used in ticks.items())
            self.host.note(f"{self.load}-cpu", ticks=sum(spent), idle=spent[3] + spent[4],
                           stolen=spent[7], server_seconds=servers / os.sysconf("SC_CLK_TCK"))
        self.machine, self.ticks = machine, ticks

    def note_stages(self) -> None:
        stages, texts = {}, metrics(self.host)
        for node, text in texts.items():
            if not text:
                continue
            pids = self.host.pids([node])
            if node in self.scraped:
                earlier_pids, earlier = self.scraped[node]
                stages[node] = stages_between(earlier if pids == earlier_pids else "", text)
            self.scraped[node] = pids, text
        self.host.note(f"{self.load}-stages", stages=stages)
        self.host.note(f"{self.load}-counters", counters=counters(texts))


@contextmanager
def watching(host: Host, load: str, start: float) -> Iterator[None]:
    over = threading.Event()

    def repeat(note: Callable[[], None], seconds: float) -> None:
        while not over.wait(max(start - time.time(), (start - time.time()) % seconds)):
            note()

    watch = Watch(host, load)
    with ThreadPoolExecutor() as pool:
        # A signal may come while a thread starts, and the pool would then wait for it for ever.
        try:
            watchers = [pool.submit(repeat, watch.note_cpu, 1)]
            if host.site:
                watchers.append(pool.submit(repeat, watch.note_stages, STAGE_SECONDS))
            yield
        finally:
            over.set()
    for watcher in watchers:
        watcher.result()
