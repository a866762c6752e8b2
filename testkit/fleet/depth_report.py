"""The depth run's rows: whether rebuilds keep their pace, and whether anything keeps growing."""

import statistics
from collections import defaultdict

from ..launcher.cluster import Json
from .outputs import Outputs, Rows, percentile

# 8 TB in 4 hours on 200 nodes, in bytes rebuilt a second for each node.
GOAL = 8e12 / (4 * 3600) / 200
PARTS = 8
MB = 1e6


def parts_of(outputs: Outputs) -> list[tuple[float, float]]:
    length = outputs.plan["seconds"] / PARTS
    return [(part * length, (part + 1) * length) for part in range(PARTS)]


def pace_of(rebuild: Json) -> float:
    """Against the goal. Bytes that were deleted, or only moved, do not count."""
    return float(min(rebuild["lost"], rebuild["rebuilt"]) / rebuild["seconds"] / rebuild["nodes"]
                 / GOAL)


def rebuild_rows(outputs: Outputs) -> Rows:
    rebuilds = outputs.notes(f"{outputs.load}-rebuilds")
    ended = [rebuild for rebuild in rebuilds if rebuild["whole"]]
    busy = sum(rebuild["seconds"] for rebuild in rebuilds)
    yield "Rebuilds that ended; that began; seconds in them", (
        f"{len(ended)}; {len(rebuilds)}; {busy:,.0f}")
    counted = [rebuild for rebuild in ended if rebuild["rebuilt"] is not None]
    if not counted:
        return
    paces = [pace_of(rebuild) for rebuild in counted]
    yield "**Pace, in times 8 TB in 4 hours on 200 nodes: the slowest; the median**", (
        f"**{min(paces):.2f}; {statistics.median(paces):.2f}**")
    yield "Each rebuild: MB lost / MB rebuilt / s / pace", ", ".join(
        f"{one['lost'] / MB:.0f}/{one['rebuilt'] / MB:.0f}/{one['seconds']:.0f}/{pace:.2f}"
        for one, pace in zip(counted, paces))


def peaks_of(outputs: Outputs, samples: list[tuple[Json, float]]) -> str:
    return ", ".join(
        f"{max(sizes) / MB:,.0f}" if (sizes := [
            size for note, size in samples if first <= outputs.second_of(note) < end]) else "-"
        for first, end in parts_of(outputs))


def growth_rows(outputs: Outputs) -> Rows:
    for figure in outputs.figures:
        yield f"*{figure}*: p99 ms in each eighth of the run", ", ".join(
            f"{percentile(outputs.lags(*part, figure), 99):,.0f}" for part in parts_of(outputs))
    samples = defaultdict(list)
    for note in outputs.notes(f"{outputs.load}-sizes"):
        for what, size in note["sizes"].items():
            if size is not None:
                samples[what, note["site"]].append((note, size))
    for (what, site), found in sorted(samples.items()):
        yield f"{what}, {site}: most MB in each eighth", peaks_of(outputs, found)


def depth_rows(outputs: Outputs) -> Rows:
    yield from rebuild_rows(outputs)
    yield from growth_rows(outputs)
