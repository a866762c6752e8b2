"""Slows processes down with SIGSTOP and SIGCONT."""

import os
import random
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

# How long a process next stays stopped, and then runs.
Turns = Callable[[], tuple[float, float]]
CAP_PERIOD_SECONDS = 0.01


def stuttering(seed: object) -> Turns:
    dice = random.Random(str(seed))
    return lambda: (dice.uniform(0.02, 0.15), dice.uniform(0.02, 0.15))


def stolen(seed: object, share: float) -> Turns:
    """As on an overbooked host: this share of the time is lost, and now and then for long."""
    dice = random.Random(str(seed))
    return lambda: (share * dice.expovariate(20), (1 - share) * dice.expovariate(20))


def capped(speed: float) -> Turns:
    """Turns so short that the process seems to run at this share of its speed."""
    return lambda: ((1 - speed) * CAP_PERIOD_SECONDS, speed * CAP_PERIOD_SECONDS)


@contextmanager
def slowed(pids: list[int], turns: Turns) -> Iterator[None]:
    """The processes stop and go together, as those of one machine would."""
    over = threading.Event()

    def take_turns() -> None:
        while not over.is_set():
            for number, seconds in zip((signal.SIGSTOP, signal.SIGCONT), turns()):
                for pid in pids:
                    with suppress(ProcessLookupError):
                        os.kill(pid, number)
                over.wait(seconds)

    thread = threading.Thread(target=take_turns)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
