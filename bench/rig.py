"""What the benchmarks do to a local pair beyond starting it: checked loads, clients and sizes."""

import itertools
import json
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import redis

from harness import PATIENCE_SECONDS, Json, wait_for
from systems import Harbor, disk_bytes, proc_number


def require(holds: object, what: str) -> None:
    if not holds:
        raise RuntimeError(f"check failed: {what}")


def timed(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def wait_until(condition: Callable[[], object], what: str) -> None:
    wait_for(condition, f"this: {what}", poll_seconds=0.02)


class Rig(Harbor):
    """A `site` is "primary" or "dr", whatever its role is now."""

    record_numbers = itertools.count()

    def verb(self, site: str, *arguments: object) -> str:
        return self.pair.cluster(site).run(*arguments)

    def status(self, site: str) -> Json:
        return self.pair.cluster(site).status()

    def nodes(self, site: str) -> list[Json]:
        return self.pair.processes(site, "node")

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

    def await_mirrored(self, source: str, peer: str) -> None:
        self.pair.cluster(source).await_mirrored(peer)

    def restart(self) -> float:
        """Kills every process, which also empties the nodes' caches. Returns the time to start."""
        self.pair.down()
        took = timed(lambda: self.launcher.harbor("up", "--dir", self.folder))
        self.pids = [one["pid"] for one in self.pair.processes() if one["kind"] != "link"]
        return took

    def kill(self, nodes: list[Json]) -> None:
        self.pair.kill(*(node["name"] for node in nodes))
        killed = {node["pid"] for node in nodes}
        self.pids = [pid for pid in self.pids if pid not in killed]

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
