"""One host's own processes and files. They outlast a phase, and are found again by the next."""

import filecmp
import json
import os
import shutil
import signal
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from ..launcher.cluster import Cluster, Json, Program
from ..launcher.shell import wait_for
from .plan import SITES, Plan


def sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def copy_if_changed(source: str, target: str) -> None:
    if not (os.path.exists(target) and filecmp.cmp(source, target, shallow=False)):
        shutil.copy2(source, target)


class Host:
    def __init__(self, plan: Plan, name: str, data: Path, out: Path) -> None:
        # Every phase copies the files, since a loss of power may have taken them.
        shutil.copytree(plan.folder, data, dirs_exist_ok=True, copy_function=copy_if_changed)
        self.plan = replace(plan, folder=data.resolve())
        self.harbor = Program(plan.harbor)
        self.name = name
        self.out = out
        self.site = next((site for site in SITES if name in plan.hosts_of(site)), None)
        self.nodes = [node["name"] for node in plan.processes_on(name, "nodes")]
        self.etcd = [member["name"] for member in plan.processes_on(name, "etcd")]
        (out / "logs").mkdir(parents=True, exist_ok=True)
        (data / "pids").mkdir(exist_ok=True)

    def note(self, file: str, **fields: object) -> None:
        with (self.out / f"{file}.jsonl").open("a") as lines:
            print(json.dumps({"host": self.name, "time": time.time(), **fields}), file=lines)

    def notes(self, file: str) -> list[Json]:
        path = self.out / f"{file}.jsonl"
        return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []

    def cluster(self, site: str) -> Cluster:
        return Cluster(self.harbor, self.plan.file(site))

    def verb(self, site: str, *arguments: object) -> str:
        return self.cluster(site).run(*arguments)

    def status(self, site: str) -> Json:
        """Empty if there is none to be had."""
        return self.cluster(site).status()

    def pid_file(self, name: str) -> Path:
        return self.plan.folder / "pids" / name

    def pids(self, names: list[str]) -> list[int]:
        """Of those that run. An id counts only with its start time, since ids are used again."""
        found = []
        for name in names:
            with suppress(OSError, ValueError):
                pid, started = map(int, self.pid_file(name).read_text().split())
                if stat_of(pid)[0] != "Z" and int(stat_of(pid)[19]) == started:
                    found.append(pid)
        return found

    def signal(self, names: list[str], number: int) -> None:
        for pid in self.pids(names):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def start(self, names: list[str]) -> None:
        """Wakes them, or starts those that do not run."""
        self.signal(names, signal.SIGCONT)
        for name in names:
            if not self.pids([name]):
                self.launch(name, "etcd" if name in self.etcd else "node", "-c",
                            self.plan.file(str(self.site)), name)

    def launch(self, name: str, *arguments: object) -> None:
        pid = self.harbor.launch(self.out / "logs" / f"{name}.log", *arguments,
                                 start_new_session=True).pid
        self.pid_file(name).write_text(f"{pid} {stat_of(pid)[19]}")

    def kill(self, names: list[str]) -> None:
        self.signal(names, signal.SIGKILL)
        wait_for(lambda: not self.pids(names), f"{names} to end")

    def folder_of(self, name: str) -> Path:
        return self.plan.folder / "data" / name

    def blocks_of(self, node: str) -> Path:
        return self.folder_of(node) / "blocks"

    def wipe(self, names: list[str]) -> None:
        for name in names:
            shutil.rmtree(self.folder_of(name), ignore_errors=True)


def stat_of(pid: int) -> list[str]:
    """The fields of /proc/PID/stat, from the state on."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
