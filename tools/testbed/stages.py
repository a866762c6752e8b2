"""Finds the slowest stage and node in nodes' metrics. bench/stages.py is a link to this file."""

import re
import ssl
import urllib.request
from collections import defaultdict
from statistics import median_low

# For each stage, the times up to each bound in seconds, as Prometheus counts them.
Buckets = dict[str, dict[str, float]]
BUCKET = re.compile(r'^harbor_stage_seconds_bucket\{.*stage="(\w+)".*le="([^"]+)"\} (\S+)', re.M)


def scrape(url: str, login: str = "", tls: ssl.SSLContext | None = None) -> Buckets:
    """Empty for a node that does not answer, or a build that times no stages."""
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": login})
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=tls))
    buckets: Buckets = defaultdict(dict)
    try:
        with direct.open(request, timeout=2) as reply:
            for stage, bound, count in BUCKET.findall(reply.read().decode()):
                buckets[stage][bound] = float(count)
    except OSError:
        return {}
    return buckets


def since(before: Buckets, after: Buckets) -> Buckets:
    """Both are of one process."""
    return {stage: {bound: count - before.get(stage, {}).get(bound, 0)
                    for bound, count in counts.items()} for stage, counts in after.items()}


def bound_ms(counts: dict[str, float], share: float) -> float:
    return 1000 * min(float(bound) for bound, count in counts.items()
                      if count >= share * counts["+Inf"])


def describe_worst(nodes: dict[str, Buckets], share: float = 0.99) -> str:
    """The stages whose worst node is furthest above their median node come first."""
    times: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for node, stages in nodes.items():
        for stage, counts in stages.items():
            if counts["+Inf"] > 0:
                times[stage].append((bound_ms(counts, share), node))
    rows = []
    for stage, found in times.items():
        (worst, node), (usual, _) = max(found), median_low(found)
        rows.append((worst - usual, worst, f"{stage} {worst:g} on {node} ({usual:g})"))
    if not rows:
        return "this build times no stages"
    which = "max" if share == 1 else f"p{100 * share:g}"
    return (f"{which} ms at most, on the worst node (and the median one): "
            + ", ".join(text for *_, text in sorted(rows, reverse=True)))
