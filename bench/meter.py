"""What a run costs as it goes on, which shows whether compaction has settled."""

import time
from dataclasses import dataclass
from itertools import accumulate
from statistics import mean

from harness import Json
from systems import System


@dataclass
class Sample:
    cpu_seconds: float
    written_bytes: int
    replica_bytes: int


def sample_each_second(system: System, start: float, seconds: int) -> list[Sample]:
    samples = []
    for second in range(seconds + 1):
        time.sleep(max(0, start + second - time.time()))
        samples.append(Sample(system.cpu_seconds(), system.written_bytes(), system.replica_bytes()))
    return samples


def costs(samples: list[Sample], run: Json, begin: float, end: float) -> Json:
    """The costs of a write between two fractions of the run."""
    first, last = (round(fraction * (len(samples) - 1)) for fraction in (begin, end))
    done = [0, *accumulate(second["acknowledged"] for second in run["series"]["seconds"])]
    writes = max(done[last] - done[first], 1)
    return {
        "rate": writes / (last - first),
        "cpu_us": (samples[last].cpu_seconds - samples[first].cpu_seconds) * 1e6 / writes,
        "written_bytes": (samples[last].written_bytes - samples[first].written_bytes) / writes,
        # Compaction and trimming make this a sawtooth.
        "disk_bytes": mean(samples[second].replica_bytes / max(done[second], 1)
                           for second in range(first + 1, last + 1)),
    }


def describe_quarters(samples: list[Sample], run: Json) -> str:
    quarters = [costs(samples, run, i / 4, (i + 1) / 4) for i in range(4)]
    figures = {"k/s": ("rate", 1000, 0), "us": ("cpu_us", 1, 1), "written": ("written_bytes", 1, 0),
               "DR disk": ("disk_bytes", 1, 0)}
    return "; ".join(" ".join([label, *(f"{one[name] / unit:.{digits}f}" for one in quarters)])
                     for label, (name, unit, digits) in figures.items())
