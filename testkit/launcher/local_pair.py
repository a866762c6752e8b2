"""The clusters `primary` and `dr` of one `harbor up`, and what can happen to their processes."""

import json
import os
import select
import shutil
import signal
from collections.abc import Iterable
from pathlib import Path

from .cluster import Cluster, Json, Program

EXIT_PATIENCE_MS = 120_000


class LocalPair:
    def __init__(self, harbor: Program, folder: Path) -> None:
        self.harbor = harbor
        self.dir = folder

    def launch(self, base_port: int, settings: Iterable[str] = (), **flags: object) -> None:
        """`launch(7000, ["log.retention=0"], dr=14, link_rtt_ms=2)`. Returns once DR is current."""
        self.harbor("up", "--dir", self.dir, "--base-port", base_port,
                    *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items()),
                    *(f"--set={setting}" for setting in settings))

    def exists(self) -> bool:
        return (self.dir / "processes.json").exists()

    def down(self) -> None:
        self.harbor("down", "--dir", self.dir)

    def cluster(self, name: str) -> Cluster:
        return Cluster(self.harbor, self.dir / f"{name}.toml")

    def link(self, *arguments: object) -> str:
        return self.harbor("link", "--dir", self.dir, *arguments).stdout

    def link_stats(self) -> Json:
        return dict(json.loads(self.link("--stats")))

    def processes(self, cluster: str | None = None, kind: str | None = None) -> list[Json]:
        listed = json.loads((self.dir / "processes.json").read_text())
        return [p for p in listed if cluster in (None, p["cluster"]) and kind in (None, p["kind"])]

    def process(self, name: str) -> Json:
        return next(p for p in self.processes() if p["name"] == name)

    def names(self, cluster: str, kind: str | None = "node") -> list[str]:
        return [p["name"] for p in self.processes(cluster, kind)]

    def start(self, *names: str) -> None:
        self.harbor("start", "--dir", self.dir, *names)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        """Signals the processes together, and waits until they are gone."""
        handles = [os.pidfd_open(self.process(name)["pid"]) for name in names]
        for handle in handles:
            signal.pidfd_send_signal(handle, how)
        for name, handle in zip(names, handles):
            ended = select.poll()
            ended.register(handle, select.POLLIN)
            if not ended.poll(EXIT_PATIENCE_MS):
                raise RuntimeError(f"{name} did not exit")
            os.close(handle)

    def stop(self, *names: str) -> None:
        self.kill(*names, how=signal.SIGTERM)

    def pause(self, *names: str) -> None:
        for name in names:
            os.kill(self.process(name)["pid"], signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        for name in names:
            os.kill(self.process(name)["pid"], signal.SIGCONT)

    def wipe(self, *names: str) -> None:
        """Deletes the data folders of processes that are not running."""
        for name in names:
            shutil.rmtree(self.process(name)["data_dir"])
