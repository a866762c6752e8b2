"""Runs programs, and waits for conditions. bench/shell.py is a link to this file."""

import subprocess
import time
from collections.abc import Callable

PATIENCE_SECONDS = 600


def run(*command: object, lines: list[str] | None = None) -> str:
    words = list(map(str, command))
    done = subprocess.run(words, input="\n".join(lines or []), capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(words)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def wait_for(condition: Callable[[], object], what: str, poll_seconds: float = 0.1) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise RuntimeError(f"gave up waiting for {what}")
        time.sleep(poll_seconds)
