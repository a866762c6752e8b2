"""`accept-loss` gives up no more than it said that it would."""

import os
import shutil
from pathlib import Path

from harness import slot_of, wait_until


def test_empty_spares_a_log_that_can_be_built_again(start_pair):
    pair = start_pair(primary=3, dr=14, logs=2, link_rtt_ms=2,
                      settings={"storage.flush_size": "1MiB", "log.retention": "1h"})
    nodes = pair.names("primary")
    folders = [Path(pair.process(node)["data_dir"]) for node in nodes]

    def fill(log, count):
        keys = [key for key in map(str, range(1000)) if slot_of(key) // 8192 == log][:count]
        values = {key: os.urandom(10_000) for key in keys}
        pair.client("primary").pipeline([("SET", *item) for item in values.items()])
        pair.wait_mirrored()
        return values

    def tables(log):
        return {file for folder in folders for file in folder.glob(f"blocks/{log}/tables/*.table")}

    fill(0, 50)
    pair.run("primary", "checkpoint")
    old = tables(1)
    values = fill(1, 300)
    wait_until(lambda: len(tables(1) - old) >= 6, "two flushes")
    pair.stop(*nodes)
    for file in tables(0) | (tables(1) - old):
        file.write_bytes(os.urandom(file.stat().st_size))
    for folder in folders:
        shutil.rmtree(folder / "cache", ignore_errors=True)
    pair.start(*nodes)

    def preview(*options):
        return pair.run("primary", "accept-loss", *options, expect=None).stdout.splitlines()

    def both_are_lost():
        pair.run("primary", "scrub", expect=None)
        return [line[:5] for line in preview()] == ["Log 0", "Log 1"]

    wait_until(both_are_lost, interval=1)
    assert "every key can be built again" in preview("--empty")[1]
    assert "loses every key" in preview("--empty", "--log", 1)[0]
    pair.run("primary", "accept-loss", "--empty", "--yes")
    pair.assert_holds("primary", values)


def test_no_all_clear_is_given_while_no_node_answers(init_site):
    site = init_site("site", "--role", "primary", "--code", "3x", "--nodes", 3).start_all()
    assert "No log is waiting" in site.run("accept-loss").stdout
    for node in site.processes("node"):
        site.kill(node["name"])
    assert "no node" in site.run("accept-loss", expect=1).stderr
