"""Finds the slowest stage and node in nodes' metrics."""

import re
import ssl
import urllib.request
from collections import defaultdict
from http.client import HTTPException
from statistics import median_low

BUCKET = re.compile(r'^harbor_stage_seconds_bucket\{.*stage="(\w+)".*le="([^"]+)"\} (\S+)', re.M)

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


def stages_between(before: str, after: str) -> Stages:
    """Both are metrics of one process."""
    earlier = {(stage, bound): float(count) for stage, bound, count in BUCKET.findall(before)}
    counts: dict[str, dict[float, float]] = defaultdict(dict)
    for stage, bound, count in BUCKET.findall(after):
        counts[stage][float(bound) * 1000] = float(count) - earlier.get((stage, bound), 0)
    return {stage: {name: min(bound for bound, count in below.items() if count >= share * total)
                    for name, share in SHARES.items()}
            for stage, below in counts.items() if (total := max(below.values())) > 0}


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
