"""Finds the slowest stage and node in nodes' metrics."""

import re
import ssl
import urllib.request
from collections import defaultdict
from collections.abc import Mapping
from http.client import HTTPException
from itertools import pairwise
from statistics import median_low

from .cluster import Json

BUCKET = re.compile(r'^harbor_stage_seconds_bucket\{.*stage="(\w+)".*le="([^"]+)"\} (\S+)', re.M)
SUM = re.compile(r'^harbor_stage_seconds_sum\{.*stage="(\w+)".*\} (\S+)', re.M)

# For each stage, the bound in ms under which these shares of its times fell.
Stages = dict[str, dict[str, float]]
SHARES = {"p99": 0.99, "max": 1.0}


def scrape(url: str, login: str = "", tls: ssl.SSLContext | None = None) -> str:
    """Empty for a node that does not answer."""
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": login})
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=tls))
    try:
        with direct.open(request, timeout=2) as reply:
            return str(reply.read().decode())
    except (OSError, HTTPException):
        return ""


def times_between(before: str, after: str) -> dict[str, Json]:
    """Both are metrics of one process. For each stage, the `count` of its times, their sum in `ms`,
    and how many were `below` each bound in ms."""
    earlier = {(stage, bound): float(count) for stage, bound, count in BUCKET.findall(before)}
    earlier_sums = dict(SUM.findall(before))
    counts: dict[str, dict[str, int]] = defaultdict(dict)
    for stage, bound, count in BUCKET.findall(after):
        counts[stage][f"{float(bound) * 1000:g}"] = round(
            float(count) - earlier.get((stage, bound), 0))
    return {stage: {"count": total, "below": counts[stage],
                    "ms": round(1000 * (float(seconds) - float(earlier_sums.get(stage, 0))), 1)}
            for stage, seconds in SUM.findall(after) if (total := max(counts[stage].values())) > 0}


def bounds_of(times: dict[str, Json]) -> Stages:
    return {stage: {name: min(float(bound) for bound, count in one["below"].items()
                              if count >= share * one["count"]) for name, share in SHARES.items()}
            for stage, one in times.items()}


def stages_between(before: str, after: str) -> Stages:
    return bounds_of(times_between(before, after))


def quantile(below: Mapping[str, int], share: float) -> float:
    """In ms, as if the times were spread evenly between two bounds."""
    points = [(0.0, 0), *sorted((float(bound), count) for bound, count in below.items())]
    wanted = share * points[-1][1]
    (low, fewer), (high, more) = next(pair for pair in pairwise(points) if pair[1][1] >= wanted)
    return low + (high - low) * (wanted - fewer) / (more - fewer)


def describe_worst(nodes: dict[str, Stages], share: str = "p99") -> str:
    """The stages whose worst node is furthest above their median node come first."""
    times: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for node, stages in nodes.items():
        for stage, bounds in stages.items():
            times[stage].append((bounds[share], node))
    rows = []
    for stage, found in times.items():
        (worst, node), (usual, _) = max(found), median_low(found)
        rows.append((worst - usual, worst, f"{stage} {worst:g} on {node} ({usual:g})"))
    if not rows:
        return "this build times no stages"
    return (f"{share} ms at most, on the worst node (and the median one): "
            + ", ".join(text for *_, text in sorted(rows, reverse=True)))
