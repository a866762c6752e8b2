"""A local Harbor pair, with the tools that wide.py times it with."""

import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import redis

from shell import run
from systems import Harbor, Json, disk_bytes, proc_number

PATIENCE_SECONDS = 600


def require(holds: object, what: str) -> None:
    if not holds:
        raise RuntimeError(f"check failed: {what}")


def timed(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        require(time.monotonic() < deadline, what)
        time.sleep(0.02)


class Rig(Harbor):
    """A `site` is "primary" or "dr", whatever its role is now."""

    record_numbers = itertools.count()

    def command(self, site: str, *arguments: object) -> list[str]:
        return [str(word)
                for word in (self.setup.harbor, *arguments, "-c", self.folder / f"{site}.toml")]

    def verb(self, site: str, *arguments: object) -> str:
        return run(*self.command(site, *arguments))

    def status(self, site: str) -> Json:
        command = self.command(site, "status", "--json")
        report: Json = json.loads(subprocess.run(command, capture_output=True).stdout)
        return report

    def nodes(self, site: str) -> list[Json]:
        listed = json.loads((self.folder / "processes.json").read_text())
        return [one for one in listed if one["kind"] == "node" and one["cluster"] == site]

    def bench(self, site: str, *flags: object) -> Json:
        """Fails on a wrong answer, or a request without one."""
        report: Json = json.loads(self.verb(site, "bench", "--json", "--drain-seconds", 120,
                                            "--timeout-seconds", 120, *flags))
        require(report["acknowledged"] == report["offered"], f"every request answered: {report}")
        return report

    def write(self, *flags: object) -> tuple[Json, Path]:
        record = self.folder / f"{next(self.record_numbers)}.rec"
        return self.bench("primary", "--record", record, *flags), record

    def check(self, site: str, record: Path) -> None:
        self.verb(site, "bench", "--check", record, "--acknowledged", "--timeout-seconds", 120)

    def client(self, node: Json) -> Any:
        host, port = node["client"].split(":")
        return redis.Redis(host, int(port), socket_timeout=PATIENCE_SECONDS)

    def owners(self, site: str) -> list[Json]:
        names = {log["owner"] for log in self.status(site)["logs"]}
        return [node for node in self.nodes(site) if node["name"] in names]

    def client_for(self, site: str, key: str) -> Any:
        client = self.client(self.nodes(site)[0])
        try:
            client.exists(key)
        except redis.ResponseError as moved:
            return self.client({"client": str(moved).split()[-1]})
        return client

    def serves(self, site: str) -> bool:
        logs = self.status(site)["logs"]
        return bool(logs) and all(log["last"] is not None for log in logs)

    def await_mirrored(self, source: str, peer: str) -> None:
        def covered() -> bool:
            marks = [(log["peers"] or {}).get(peer, {}).get("watermark") or 0
                     for log in self.status(source)["logs"]]
            return all(mark >= goal for mark, goal in zip(marks, goals, strict=True))

        wait_until(lambda: self.serves(source), f"{source} serves")
        goals = [log["last"] for log in self.status(source)["logs"]]
        wait_until(covered, f"{peer} catches up")

    def restart(self) -> float:
        """Kills every process, which also empties the nodes' caches. Returns the time to start."""
        self.harbor("down", "--dir", self.folder)
        took = timed(lambda: self.harbor("up", "--dir", self.folder))
        listed = json.loads((self.folder / "processes.json").read_text())
        self.pids = [one["pid"] for one in listed if one["kind"] != "link"]
        return took

    def kill(self, nodes: list[Json]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
            self.pids.remove(node["pid"])

    def peak_mib(self, site: str) -> float:
        """The largest peak of resident memory among the running nodes."""
        return max(proc_number(node["pid"], "status", "VmHWM") for node in self.nodes(site)) / 1024

    def stored_bytes(self) -> int:
        nodes = self.nodes("primary") + self.nodes("dr")
        return sum(disk_bytes(Path(node["data_dir"])) for node in nodes)

    @contextmanager
    def link_cut(self) -> Iterator[None]:
        self.link("--cut")
        yield
        self.link("--heal")
