"""A build of `harbor`, and one cluster as its operator sees it."""

import json
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .shell import PATIENCE_SECONDS, Finished, execute, wait_for, words

Json = dict[str, Any]


@dataclass(frozen=True)
class Program:
    path: Path | str
    # Makes a command line run where it should: on some cores, or on a testbed's host.
    place: Callable[..., list[str]] = words
    timeout_seconds: float | None = None

    def command(self, *arguments: object) -> list[str]:
        return self.place(self.path, *arguments)

    def __call__(self, *arguments: object, **options: Any) -> Finished:
        """The options are those of `execute`."""
        options.setdefault("timeout", self.timeout_seconds)
        return execute(*self.command(*arguments), **options)

    def launch(self, log: Path, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        """Leaves it running, with its output added to the log."""
        with log.open("ab") as output:
            return subprocess.Popen(self.command(*arguments), stdin=subprocess.DEVNULL,
                                    stdout=output, stderr=output, **options)


class Cluster:
    def __init__(self, harbor: Program, file: Path) -> None:
        self.harbor = harbor
        self.file = file

    def command(self, *arguments: object) -> list[str]:
        return self.harbor.command(*arguments, "-c", self.file)

    def execute(self, *arguments: object, **options: Any) -> Finished:
        return self.harbor(*arguments, "-c", self.file, **options)

    def run(self, *arguments: object) -> str:
        return self.execute(*arguments).stdout

    def status(self) -> Json:
        """Empty if there is none to be had."""
        return dict(json.loads(self.execute("status", "--json", expect=None).stdout or "{}"))

    def is_current(self) -> bool:
        return self.execute("status", "--check", expect=None).returncode == 0

    def ends(self) -> list[int] | None:
        """Each log's last position, if all are served."""
        ends = [log["last"] for log in self.status().get("logs", [])]
        return ends if ends and None not in ends else None

    def await_mirrored(self, peer: str, patience_seconds: float = PATIENCE_SECONDS) -> None:
        """Until the peer's watermarks cover all that this cluster holds now."""
        def covered() -> bool:
            marks = [(log["peers"] or {}).get(peer, {}).get("watermark")
                     for log in self.status().get("logs", [])]
            return len(marks) == len(goals) and all(
                mark is not None and mark >= goal for mark, goal in zip(marks, goals))

        goals = wait_for(self.ends, f"every log of {self.file.stem}", 0.02, patience_seconds)
        wait_for(covered, f"{peer} to catch up", 0.02, patience_seconds)
