"""A primary and a DR cluster on a testbed. Each site's first host is its operator's."""

import tomllib
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..launcher.cluster import Cluster, Program
from ..launcher.shell import wait_for
from .network import site_of
from .testbed import Testbed


class Site(Cluster):
    def __init__(self, testbed: Testbed, harbor: Path, logs: Path, name: str, number: int) -> None:
        self.testbed = testbed
        self.logs = logs
        self.name = name
        self.operator, *self.hosts = [host for host in testbed.hosts if site_of(host) == number]
        super().__init__(Program(harbor.resolve(), partial(testbed.on, self.operator)),
                         testbed.folder / f"{name}.toml")
        password = testbed.folder / f"{name}-tls" / "admin.password"
        self.login = ["--user", "admin", "--password-file", password]

    def init(self, *options: object) -> None:
        self.run("init", "--data-dir", self.testbed.data, "--hosts", *self.hosts, *options)

    def names_on(self, host: str, kind: str) -> list[str]:
        listed = tomllib.loads(self.file.read_text())[kind]
        return [entry["name"] for entry in listed if entry["host"] == host]

    def start(self, hosts: list[str]) -> None:
        for host in hosts:
            there = replace(self.harbor, place=partial(self.testbed.on, host))
            for verb, kind in (("etcd", "etcd"), ("node", "nodes")):
                for name in self.names_on(host, kind):
                    there.launch(self.logs / f"{name}.log", verb, "-c", self.file, name)


class Pair:
    def __init__(self, testbed: Testbed, harbor: Path, logs: Path) -> None:
        self.primary = Site(testbed, harbor, logs, "primary", 1)
        self.dr = Site(testbed, harbor, logs, "dr", 2)

    def await_current(self) -> None:
        wait_for(lambda: self.dr.is_current() and self.primary.is_current(), "DR to be current")
