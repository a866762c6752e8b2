#!/usr/bin/python3
"""Simulates ways to place RS(10,4) groups on nodes: rebuild time against the chance of loss.

All figures are simulated. `patterns` is what src/cluster/members/placement/placement.cc does.
"""

import argparse
import math
import random
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

WIDTH = 14
PARITY = 4
READS_PER_BYTE = 4.75
HOURS_A_YEAR = 8766

Group = list[int]


@dataclass
class Site:
    nodes: int
    racks: int
    terabytes: float
    helper_mb_s: float
    failures_a_year: float
    trials: int

    def rack(self, node: int) -> int:
        return node % self.racks

    def ring(self) -> list[int]:
        return random.sample(range(self.nodes), self.nodes)

    def choose(self, candidates: Iterable[int], per_rack: int) -> Group:
        group: Group = []
        in_rack: Counter[int] = Counter()
        for node in candidates:
            if len(group) < WIDTH and node not in group and in_rack[self.rack(node)] < per_rack:
                group.append(node)
                in_rack[self.rack(node)] += 1
        return group


def shuffles(site: Site, count: int, per_rack: int) -> list[Group]:
    """Cuts each of some shuffles of the nodes into runs."""
    rings = [site.ring() for _ in range(count)]
    return [site.choose(ring[start:] + ring, per_rack)
            for ring in rings for start in range(0, site.nodes, WIDTH)]


def patterns(site: Site, count: int, per_rack: int) -> list[Group]:
    """Turns a few patterns round one ring. Together they use each distance about equally."""
    size = site.nodes
    used = [0] * size
    ring = site.ring()
    groups = []
    for _ in range(count):
        pattern = [0]
        while len(pattern) < WIDTH:
            free = [place for place in site.ring() if place not in pattern]
            best = min(free, key=lambda place: sum(used[place - other] for other in pattern))
            for other in pattern:
                used[best - other] += 1
                used[other - best] += 1
            pattern.append(best)
        for start in range(size):
            wanted = [ring[(start + place) % size] for place in pattern]
            groups.append(site.choose(wanted + site.ring(), per_rack))
    return groups


def busiest_helper(site: Site, groups: list[Group]) -> float:
    """Its reads over an even share, averaged over the choice of the lost node."""
    shared: list[Counter[int]] = [Counter() for _ in range(site.nodes)]
    for group in groups:
        for node in group:
            shared[node].update(other for other in group if other != node)
    skews = [max(helpers.values()) / helpers.total() * (site.nodes - 1) for helpers in shared]
    return sum(skews) / len(skews)


def chance_of_loss(site: Site, groups: list[Group], racks: int, nodes: int) -> float:
    """When this many racks and this many other nodes fail at one moment."""
    masks = [sum(1 << node for node in group) for group in groups]
    losses = 0
    for _ in range(site.trials):
        lost_racks = random.sample(range(site.racks), racks)
        dead = [node for node in range(site.nodes) if site.rack(node) in lost_racks]
        dead += [node for node in site.ring() if node not in dead][:nodes]
        mask = sum(1 << node for node in dead)
        losses += any((mask & group).bit_count() > PARITY for group in masks)
    return losses / site.trials


def describe(site: Site, name: str, groups: list[Group]) -> str:
    skew = busiest_helper(site, groups)
    fullest = max(Counter(node for group in groups for node in group).values())
    even_mb = site.terabytes * 1e6 * READS_PER_BYTE / (site.nodes - 1)
    hours = even_mb * skew / site.helper_mb_s / 3600
    # Few fatal sets of five lie in two groups, so adding them up is nearly exact.
    fatal_sets = len(groups) * math.comb(WIDTH, PARITY + 1)
    five = fatal_sets / math.comb(site.nodes, PARITY + 1)
    # Some node of a fatal set fails while the other four are still being rebuilt.
    absent = site.failures_a_year * hours / HOURS_A_YEAR
    yearly = fatal_sets * (PARITY + 1) * site.failures_a_year * absent ** PARITY
    cells = [name, f"{len(groups):,}", f"{fullest * site.nodes / WIDTH / len(groups):.2f}",
             f"{skew:.2f}", f"{hours:.1f}", f"{yearly:.0e}", f"{five:.2%}",
             f"{chance_of_loss(site, groups, 0, 10):.1%}",
             f"{chance_of_loss(site, groups, 1, 2):.1%}"]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=200, help="in the cluster")
    add("--racks", type=int, default=20, help="of equal size; at least 7")
    add("--terabytes", type=float, default=8, help="on each node")
    add("--helper-mb-s", type=float, default=28, help="the most that repair reads from one node")
    add("--failures-a-year", type=float, default=0.04, help="of one node")
    add("--trials", type=int, default=4000, help="for each burst")
    site = Site(**vars(parser.parse_args()))
    random.seed(1)

    print("| Placement | Groups | Fullest node | Busiest helper | Rebuild, h | Loss a year "
          "| 5 at once | 10 at once | Rack and 2 |")
    print("| --- " * 9 + "|")
    for place, count, per_rack in ((shuffles, 10, 4), (shuffles, 100, 4), (shuffles, 500, 4),
                                   (patterns, 1, 2), (patterns, 4, 4), (patterns, 4, 2),
                                   (patterns, 8, 2), (patterns, 16, 2)):
        name = f"{count} {place.__name__}, {per_rack} a rack"
        print(describe(site, name, place(site, count, per_rack)), flush=True)


if __name__ == "__main__":
    main()
