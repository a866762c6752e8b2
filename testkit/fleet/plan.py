"""What every host knows beforehand: who is who, the load, and the schedule of faults."""

import json
import re
import tomllib
from dataclasses import asdict, dataclass
from functools import cached_property
from pathlib import Path

from ..launcher.cluster import Json
from ..launcher.shell import run

SITES = ("primary", "dr")
ETCD_MEMBERS = 3
# Each load pays from its own part of the accounts: one for each run, and one after its promotion.
RUNS = 4
# Seconds into a phase.
FLOW_SECONDS = 12  # The load must be flowing.
PROMOTE_AT = 2
PROMOTED_LOAD_AT = 20


@dataclass
class Fault:
    second: float
    ends: float
    kind: str  # "lose" (the disks), "kill" or "silence".
    site: str
    host: str
    nodes: list[str]


@dataclass
class Plan:
    folder: Path
    harbor: str
    client: str
    primary: list[str]
    dr: list[str]
    clients: list[str]
    etcd_alone: bool
    listen: str
    meeting_port: int
    witness_port: int | None
    logs: int
    rate: int
    txn_percent: int
    read_percent: int
    exposure: bool
    burst_ms: float
    accounts: int
    profile_bytes: int
    fill_writes: int
    seconds: int
    calm: int
    tail: int
    period: float
    slow_share: float
    stutter: bool
    depth: bool
    promoted_seconds: int

    @staticmethod
    def read(file: Path) -> "Plan":
        return Plan(file.parent, **json.loads(file.read_text()))

    def write(self, file: Path) -> None:
        fields = {name: value for name, value in asdict(self).items() if name != "folder"}
        file.write_text(json.dumps(fields, indent=1) + "\n")

    def create(self, nodes: dict[str, int], options: list[str]) -> None:
        """Writes both clusters' files. Nodes keep their data beside them."""
        self.folder.mkdir(parents=True)
        roles: dict[str, list[object]] = {
            "dr": ["--role=standby", "--logs", self.logs],
            "primary": ["--role=primary", "--peer", self.file("dr"),
                        *(["--code=rs(10,4)"] if self.depth else [])]}
        for site, role in roles.items():
            etcd = ["--etcd-hosts", *self.hosts_of(site)[:ETCD_MEMBERS]] if self.etcd_alone else []
            run(self.harbor, "init", "-c", self.file(site), *role, "--secure", "--nodes",
                nodes[site], *options, "--hosts", *self.node_hosts(site), *etcd)
            # A relative path follows the file to each host's own folder.
            self.file(site).write_text(re.sub(r"(?m)^data_dir = .*", 'data_dir = "data"',
                                              self.file(site).read_text()))
        self.write(self.folder / "plan.json")

    @property
    def hosts(self) -> list[str]:
        return self.primary + self.dr + self.clients

    def hosts_of(self, site: str) -> list[str]:
        return self.primary if site == "primary" else self.dr

    def node_hosts(self, site: str) -> list[str]:
        return self.hosts_of(site)[ETCD_MEMBERS if self.etcd_alone else 0:]

    def file(self, site: str) -> Path:
        return self.folder / f"{site}.toml"

    @cached_property
    def clusters(self) -> dict[str, Json]:
        return {site: tomllib.loads(self.file(site).read_text()) for site in SITES}

    def processes_on(self, host: str, kind: str) -> list[Json]:
        return [one for site in SITES for one in self.clusters[site][kind] if one["host"] == host]

    def slow_hosts(self, site: str) -> list[str]:
        """The last ones, since the first have etcd."""
        hosts = self.node_hosts(site)
        count = max(round(self.slow_share * len(hosts)), self.slow_share > 0)
        return hosts[len(hosts) - count:]

    def victim(self, site: str, turn: int) -> str:
        hosts = [host for host in self.node_hosts(site) if host not in self.slow_hosts(site)]
        return hosts[-1 - turn % len(hosts)]

    def faults(self) -> list[Fault]:
        """In each period a DR machine is lost, and in every other a primary server is killed.

        Once on each site a whole machine goes silent. Nothing coincides, so that each has a figure.
        The depth run kills a primary server in each period, and has its own chain of rebuilds.
        """
        faults: list[Fault] = []

        def add(begins: float, ends: float, kind: str, site: str) -> None:
            host = self.victim(site, turn)
            nodes = [node["name"] for node in self.processes_on(host, "nodes")]
            # The depth run comes to each host many times.
            killed = nodes[turn // len(self.node_hosts(site)) % len(nodes) if self.depth else 0]
            faults.append(Fault(self.calm + (turn + begins) * self.period,
                                self.calm + (turn + ends) * self.period, kind, site, host,
                                [killed] if kind == "kill" else nodes))

        for turn in range(int((self.seconds - self.calm - self.tail) // self.period)):
            if self.depth:
                add(1 / 2, 3 / 4, "kill", "primary")
                continue
            add(0, 2 / 3, "silence" if turn == 1 else "lose", "dr")
            if turn % 2 == 0:
                add(1 / 3, 5 / 6, "kill", "primary")
            if turn == 1:
                add(1 / 3, 5 / 6, "silence", "primary")
        return faults
