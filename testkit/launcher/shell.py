"""Runs programs, and waits for conditions."""

import subprocess
import time
from collections.abc import Callable
from typing import Any

PATIENCE_SECONDS = 600

Finished = subprocess.CompletedProcess[str]


def words(*command: object) -> list[str]:
    return list(map(str, command))


def execute(*command: object, expect: int | None = 0, **options: Any) -> Finished:
    """Fails on another exit code than `expect`, unless that is None."""
    done = subprocess.run(words(*command), capture_output=True, text=True, **options)
    if expect is not None and done.returncode != expect:
        raise RuntimeError(f"{' '.join(done.args)} exited with {done.returncode}:\n"
                           f"{done.stdout}{done.stderr}")
    return done


def run(*command: object, lines: list[str] | None = None) -> str:
    return execute(*command, input="\n".join(lines or [])).stdout


def wait_for(condition: Callable[[], object], what: str, poll_seconds: float = 0.1,
             patience_seconds: float = PATIENCE_SECONDS) -> Any:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + patience_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"waited {patience_seconds} s for {what}")
        time.sleep(poll_seconds)
    return value
