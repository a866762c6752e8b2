"""Repair, scrub, drain and evict, on real processes and files."""

import json
import os
from pathlib import Path

from harness import Writer, wait_until


def fill(pair):
    """Leaves data in table files and in the log, on both sites."""
    values = {f"key{i}": os.urandom(2000) for i in range(1200)}
    writes = [("SET", key, value) for key, value in values.items()]
    client = pair.client("primary")
    client.pipeline(writes[:1000])
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    client.pipeline(writes[1000:])
    pair.wait_mirrored()
    return values


def copies(pair, name, pattern="*"):
    blocks = Path(pair.process(name)["data_dir"]) / "blocks"
    return [path for path in blocks.glob(f"*/**/{pattern}") if not path.is_dir()]


def wait_whole(pair, cluster):
    wait_until(lambda: pair.status(cluster)["stripes"]["degraded"] == 0, f"{cluster} to be whole")


def replace_disks(pair, *names):
    pair.kill(*names)
    pair.wipe(*names)
    pair.start(*names)


def test_a_flipped_byte_and_lost_disks_are_repaired_so_that_four_more_may_go(start_pair):
    pair = start_pair(dr=14)
    values = fill(pair)
    names = pair.names("dr")
    for table in copies(pair, names[0], "*.table"):
        with table.open("r+b") as file:
            first = file.read(1)
            file.seek(0)
            file.write(bytes([first[0] ^ 1]))
    replace_disks(pair, *names[1:4])
    wait_whole(pair, "dr")
    assert json.loads(pair.run("dr", "scrub", "--json").stdout)["ok"]
    assert pair.status("dr")["repair"]["bytes_rebuilt"] > 0

    pair.kill(*names[4:8])
    wait_until(lambda: all(log["open"] for log in pair.status("dr")["logs"]), "the logs to open")
    pair.assert_holds("dr", values)


def test_scrub_repairs_files_zeroed_under_a_running_node_and_fails_past_the_margin(start_pair):
    pair = start_pair(dr=14)
    fill(pair)
    tables = copies(pair, "dr-0", "*.table")
    for table in tables:
        table.write_bytes(bytes(table.stat().st_size))
    report = json.loads(pair.run("dr", "scrub", "--json").stdout)
    assert report["copies_damaged"] > 0 and report["copies_unrepaired"] == 0
    assert json.loads(pair.run("dr", "scrub", "--json").stdout)["copies_damaged"] == 0

    for name in pair.names("dr")[:5]:
        for table in copies(pair, name, "*.table"):
            table.write_bytes(b"")
    assert "more blocks lost" in pair.run("dr", "scrub", expect=1).stdout


def test_drain_empties_a_node_under_load_and_evict_rebuilds_a_dead_one(start_pair):
    pair = start_pair(dr=16)
    values = fill(pair)
    with Writer(pair.client("primary")) as writer:
        for cluster, name in (("primary", "primary-1"), ("dr", "dr-1")):
            pair.run(cluster, "nodes", "drain", name)
            assert copies(pair, name) == []
            pair.stop(name)
            wait_whole(pair, cluster)
        pair.kill("dr-2")
        pair.run("dr", "nodes", "evict", "dr-2")
        wait_whole(pair, "dr")
        writer.wait_for_more()
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.assert_holds(cluster, values | writer.acknowledged)

    assert "is up" in pair.run("dr", "nodes", "evict", "dr-3", expect=1).stderr
    assert "needs 14" in pair.run("dr", "nodes", "drain", "dr-3", expect=1).stderr
    assert "no node named" in pair.run("dr", "nodes", "drain", "dr-99", expect=1).stderr

    refused = pair.run("dr", "nodes", "evict", "dr-1", "dr-99", expect=1)
    assert "no node named dr-99" in refused.stderr and not refused.stdout
    assert pair.run("dr", "nodes", "evict", "dr-1", "dr-2").stdout.count("is evicted") == 2
