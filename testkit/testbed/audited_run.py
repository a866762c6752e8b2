"""A pair under load and under the audit's eyes, with the means to hurt it and to judge the end."""

import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from ..launcher.cluster import Json
from ..launcher.shell import run, wait_for
from .pair import Pair, Site
from .testbed import Testbed

AUDIT = [sys.executable, "-m", "testkit.audit"]
BALLAST = [sys.executable, "-m", "testkit.testbed.ballast"]
CHURN = [sys.executable, "-m", "testkit.testbed.churn"]
PIPELINES = [sys.executable, "-m", "testkit.testbed.pipelines"]
WAITERS = [sys.executable, "-m", "testkit.testbed.waiters"]
WAITING = "waiting for "  # How a log's problem begins when it names nodes.


class AuditedRun:
    def __init__(self, testbed: Testbed, harbor: Path, out: Path) -> None:
        self.testbed = testbed
        self.out = out
        self.pair = Pair(testbed, harbor, out)
        self.primary, self.dr = self.pair.primary, self.pair.dr
        self.record, self.load_record = out / "audit.jsonl", out / "load.rec"
        self.export = out / "export.jsonl"
        self.down = set(self.primary.hosts + self.dr.hosts)
        self.clients: dict[str, subprocess.Popen[bytes]] = {}

    def note(self, text: str) -> None:
        with (self.out / "faults.txt").open("a") as file:
            print(time.strftime("%H:%M:%S"), text, file=file)

    def site_of(self, host: str) -> Site:
        return self.primary if host in self.primary.hosts else self.dr

    def begin(self, logs: int, rate: int, workload: list[str], settings: list[str]) -> None:
        options = [f"--set={setting}" for setting in settings]
        self.dr.init("--role=standby", "--logs", logs, *options)
        self.primary.init("--role=primary", "--peer", self.dr.file, *options)
        self.start(self.dr.hosts + self.primary.hosts)
        self.pair.await_current()
        self.start_load(self.primary, rate, workload)
        self.spawn("record", self.audit("record", "--seconds=3600", "--lanes", max(2 * logs, 4)))
        wait_for(self.record.exists, "the recorder")

    def start_load(self, site: Site, rate: int, workload: list[str]) -> None:
        self.spawn("load", site.command(
            "bench", *site.login, "--rate", rate, *workload, "--seconds=3600", "--json",
            "--record", self.load_record))

    def spawn(self, name: str, command: list[str]) -> None:
        with (self.out / f"{name}.txt").open("w") as file:
            self.clients[name] = subprocess.Popen(command, stdout=file, stderr=file)

    def client_options(self, site: Site) -> list[object]:
        nodes = tomllib.loads(site.file.read_text())["nodes"]
        tls = self.testbed.folder / f"{site.name}-tls"
        return [f"--{site.name}", *(f"{node['host']}:{node['client_port']}" for node in nodes),
                f"--{site.name}-ca", tls / "ca.crt",
                f"--{site.name}-password-file", tls / "admin.password"]

    def audit(self, verb: str, *options: object) -> list[str]:
        """It runs on an operator's host, which no fault touches."""
        return self.testbed.on(self.dr.operator, *AUDIT, verb, self.record, *options,
                               *self.client_options(self.primary), *self.client_options(self.dr))

    def ballast(self, verb: str, site: Site) -> None:
        self.note(f"{site.name}: {verb} ballast")
        self.note(run(*self.testbed.on(site.operator, *BALLAST, verb, self.out / "ballast.json",
                                       *self.client_options(site))))

    def churn(self, verb: str) -> list[str]:
        return self.testbed.on(self.primary.operator, *CHURN, verb, self.out / "churn.json",
                               *self.client_options(self.primary), *self.client_options(self.dr))

    def pipelines(self) -> list[str]:
        return self.testbed.on(self.primary.operator, *PIPELINES, self.out / "churn.json",
                               *self.client_options(self.primary))

    def waiters(self, verb: str) -> list[str]:
        return self.testbed.on(self.primary.operator, *WAITERS, verb, self.out / "waiters.json",
                               *self.client_options(self.primary), *self.client_options(self.dr))

    def status(self, site: Site) -> Json:
        """Waits for a site that is only starting."""
        return dict(wait_for(site.status, f"the status of {site.name}"))

    def host_of(self, site: Site, node: str) -> str:
        return next(host for host in site.hosts if node in site.names_on(host, "nodes"))

    def owners(self, site: Site) -> list[str]:
        """By log, once every log is open."""
        logs: list[Json] = []

        def all_open() -> bool:
            logs[:] = self.status(site)["logs"]
            return bool(logs) and all(log["open"] for log in logs)

        wait_for(all_open, f"the logs of {site.name}")
        return [self.host_of(site, log["owner"]) for log in logs]

    def owner(self, site: Site) -> str:
        return self.owners(site)[0]

    def awaited_hosts(self, site: Site) -> list[str]:
        """Those that takeovers wait for, once all other logs are open and only down hosts are."""
        awaited: set[str] = set()

        def settled() -> bool:
            logs = self.status(site)["logs"]
            problems = [log["problem"] or "" for log in logs if not log["open"]]
            if not logs or not all(problem.startswith(WAITING) for problem in problems):
                return False
            awaited.clear()
            for problem in problems:
                names = problem.removeprefix(WAITING).split(", ")
                awaited.update(self.host_of(site, name) for name in names)
            self.note(f"{len(problems)} logs wait: {problems}")
            return awaited <= self.down

        wait_for(settled, f"the takeovers of {site.name}", poll_seconds=1)
        return sorted(awaited)

    def etcd_hosts(self, site: Site) -> list[str]:
        return [host for host in site.hosts if site.names_on(host, "etcd")]

    def start(self, hosts: list[str]) -> None:
        self.note(f"start {hosts}")
        for host in hosts:
            self.site_of(host).start([host])
        self.down -= set(hosts)

    def expect_running(self, hosts: list[str]) -> None:
        for host in set(hosts) - self.down:
            site = self.site_of(host)
            names = site.names_on(host, "nodes") + site.names_on(host, "etcd")
            if len(self.testbed.network.processes(host)) < len(names):
                raise RuntimeError(f"one of {names} has ended by itself")

    def take_down(self, how: str, hosts: list[str]) -> None:
        self.note(f"{how} {hosts}")
        self.expect_running(hosts)
        self.down |= set(hosts)

    def kill(self, hosts: list[str]) -> None:
        self.take_down("kill", hosts)
        for host in hosts:
            self.testbed.network.kill(host)

    def stop(self, hosts: list[str]) -> None:
        self.take_down("stop", hosts)
        self.send(hosts, signal.SIGTERM)
        wait_for(lambda: not any(map(self.testbed.network.processes, hosts)), "a clean stop")

    def lose_power(self, hosts: list[str]) -> None:
        self.take_down("power loss", hosts)
        self.testbed.lose_power(hosts)

    def wipe(self, hosts: list[str]) -> None:
        self.take_down("wipe", hosts)
        self.testbed.replace(hosts)

    def send(self, hosts: list[str], number: int) -> None:
        for host in hosts:
            self.testbed.network.signal(host, number)

    def pause(self, hosts: list[str], seconds: float) -> None:
        self.note(f"pause {hosts} for {seconds} s")
        self.send(hosts, signal.SIGSTOP)
        time.sleep(seconds)
        self.send(hosts, signal.SIGCONT)

    def partition(self, side: list[str], other: list[str], one_way: bool = False) -> None:
        self.note(f"partition {side} from {other}, one way: {one_way}")
        self.testbed.network.partition(side, other, one_way)

    def heal(self) -> None:
        self.note("heal")
        self.testbed.network.partition([], [])

    def cap(self, hosts: list[str], iops: int, mib_per_second: float) -> None:
        self.note(f"cap {hosts} at {iops} IOPS and {mib_per_second} MiB/s")
        for host in hosts:
            self.testbed.disk(host).cap(iops, mib_per_second)

    def crowd(self, hosts: list[str]) -> None:
        """Another program's file takes all that is left of each disk."""
        self.note(f"crowd {hosts}")
        for host in hosts:
            hog = self.testbed.data / "hog"
            # ext4 keeps what it could allocate.
            done = subprocess.run(self.testbed.on(host, "fallocate", "--length=1T", hog),
                                  capture_output=True, text=True)
            if "No space left" not in done.stderr:
                raise RuntimeError(f"the disk of {host} did not fill: {done.stderr}")

    def uncrowd(self, hosts: list[str]) -> None:
        self.note(f"uncrowd {hosts}")
        for host in hosts:
            run(*self.testbed.on(host, "rm", self.testbed.data / "hog"))

    def expect_refusal(self, site: Site, words: str, *arguments: object) -> None:
        done = subprocess.run(site.command(*arguments), capture_output=True, text=True)
        self.note(f"{site.name}: {' '.join(map(str, arguments))}: {done.stdout}{done.stderr}")
        if done.returncode != 1 or words not in done.stderr:
            raise RuntimeError(f"{arguments} should have failed with '{words}': see faults.txt")

    def operate(self, site: Site, *arguments: object) -> None:
        self.note(f"{site.name}: {' '.join(map(str, arguments))}")
        self.note(site.run(*arguments))

    def evict(self, site: Site, hosts: list[str]) -> None:
        names = {name for host in hosts for name in site.names_on(host, "nodes")}
        wait_for(lambda: all(node["down_for_ms"] is not None for node in self.status(site)["nodes"]
                             if node["name"] in names), f"{names} to be marked down")
        for name in names:
            self.operate(site, "nodes", "evict", name)

    def await_whole(self, site: Site) -> None:
        def is_whole() -> bool:
            stripes = self.status(site)["stripes"]
            return not (stripes["degraded"] or stripes["unreadable"] or stripes["logs_unsurveyed"])

        wait_for(is_whole, f"every stripe of {site.name}", poll_seconds=0.5)
        self.note(f"{site.name} is whole")

    def await_scan(self) -> None:
        """Until the recorder finishes one more."""

        def scans() -> int:
            return self.record.read_bytes().count(b'"kind": "Scan"')

        before = scans()
        wait_for(lambda: scans() > before, "a scan", poll_seconds=2)

    def end_client(self, name: str) -> None:
        client = self.clients.pop(name)
        client.terminate()
        if client.wait() != 0:
            raise RuntimeError(f"{name} failed: see {name}.txt")

    def check_load(self, site: Site, *options: object) -> None:
        self.note(site.run("bench", *site.login, "--check", self.load_record, *options))

    def judge(self, *options: object) -> None:
        """Raises unless every promise held, both sites are the same, and every block is intact."""
        self.pair.await_current()
        for name in list(self.clients):
            self.end_client(name)
        self.pair.await_current()
        run(*self.audit("read-back"))
        self.note(run(*AUDIT, "check", self.record, *options))
        sites = [self.primary, self.dr]
        source, standby = sites if self.status(self.primary)["role"] == "primary" else sites[::-1]
        self.operate(source, "verify", "--peer", standby.name)
        for site in sites:
            self.operate(site, "scrub")
        self.expect_running(self.primary.hosts + self.dr.hosts)
