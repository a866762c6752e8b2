"""Stored data moves onto new nodes, on real processes and under load."""

import json
import os
from contextlib import suppress
from pathlib import Path
from statistics import mean

from harness import Writer, wait_until

NEW = {"primary": ["primary-4", "primary-5"], "dr": ["dr-14", "dr-15", "dr-16", "dr-17"]}


def table_bytes(pair, name):
    total = 0
    for table in Path(pair.process(name)["data_dir"]).rglob("*.table"):
        with suppress(FileNotFoundError):
            total += table.stat().st_size
    return total


def least_share(pair, cluster):
    """The tables on the emptiest new node, as a part of the mean."""
    held = {name: table_bytes(pair, name) for name in pair.names(cluster)}
    return min(held[name] for name in NEW[cluster]) / mean(held.values())


def test_a_small_clusters_tables_move_onto_added_nodes(start_pair, ports):
    # Two tables a log are too few to compact, so only the balancer can fill the new nodes.
    pair = start_pair(logs=12, dr=14, settings={"repair.delay": "10s", "log.retention": "0s"})
    client = pair.client("primary")
    values = {}
    for turn in range(2):
        batch = {f"blob:{turn}:{i}": os.urandom(20_000) for i in range(1500)}
        client.pipeline([("SET", key, value) for key, value in batch.items()])
        values |= batch
        pair.wait_mirrored()
        for cluster in NEW:
            pair.run(cluster, "checkpoint")

    with Writer(pair.client("primary")) as writer:
        pair.run("primary", "nodes", "add", "--nodes", 2, "--base-port", ports.base)
        pair.run("dr", "nodes", "add", "--nodes", 4, "--base-port", ports.base + 100)
        pair.start(*NEW["primary"], *NEW["dr"])
        for cluster in NEW:
            wait_until(lambda: least_share(pair, cluster) > 0.5, f"data on {NEW[cluster]}")
        writer.wait_for_more()
    assert (writer.error_replies, writer.broken_connections) == ([], 0)
    pair.wait_mirrored()
    for cluster in NEW:
        report = json.loads(pair.run(cluster, "scrub", "--json").stdout)
        assert report["ok"] and report["copies_damaged"] == 0

    # With as many old nodes gone as the code allows, the moved copies are needed.
    pair.kill("primary-0", "primary-1", "dr-0", "dr-1", "dr-2", "dr-3")
    for cluster in NEW:
        wait_until(lambda: all(log["open"] for log in pair.status(cluster)["logs"]), "open logs")
        pair.assert_holds(cluster, values | writer.acknowledged)
