"""A primary and a DR cluster on a testbed. Each site's first host is its operator's."""

import json
import subprocess
import tomllib
from pathlib import Path
from typing import Any

from .network import site_of
from .shell import run, wait_for
from .testbed import Testbed

Json = dict[str, Any]


class Site:
    def __init__(self, testbed: Testbed, harbor: Path, logs: Path, name: str, number: int) -> None:
        self.testbed = testbed
        self.harbor = harbor.resolve()
        self.logs = logs
        self.name = name
        self.operator, *self.hosts = [host for host in testbed.hosts if site_of(host) == number]
        self.file = testbed.folder / f"{name}.toml"
        password = testbed.folder / f"{name}-tls" / "admin.password"
        self.login = ["--user", "admin", "--password-file", password]

    def command(self, *arguments: object) -> list[str]:
        return self.testbed.on(self.operator, self.harbor, *arguments, "-c", self.file)

    def run(self, *arguments: object) -> str:
        return run(*self.command(*arguments))

    def status(self) -> Json:
        return dict(json.loads(self.run("status", "--json")))

    def is_current(self) -> bool:
        check = self.command("status", "--check")
        return subprocess.run(check, capture_output=True).returncode == 0

    def init(self, *options: object) -> None:
        self.run("init", "--data-dir", self.testbed.data, "--hosts", *self.hosts, *options)

    def names_on(self, host: str, kind: str) -> list[str]:
        listed = tomllib.loads(self.file.read_text())[kind]
        return [entry["name"] for entry in listed if entry["host"] == host]

    def start(self, hosts: list[str]) -> None:
        for host in hosts:
            for verb, kind in (("etcd", "etcd"), ("node", "nodes")):
                for name in self.names_on(host, kind):
                    command = self.testbed.on(host, self.harbor, verb, "-c", self.file, name)
                    with (self.logs / f"{name}.log").open("a") as log:
                        subprocess.Popen(command, stdout=log, stderr=log)


class Pair:
    def __init__(self, testbed: Testbed, harbor: Path, logs: Path) -> None:
        self.primary = Site(testbed, harbor, logs, "primary", 1)
        self.dr = Site(testbed, harbor, logs, "dr", 2)

    def await_current(self) -> None:
        wait_for(lambda: self.dr.is_current() and self.primary.is_current(), "DR to be current")
