"""`accept-loss` gives up no more than it said that it would."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

from harness import ReplyError, slot_of, wait_until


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

    lost = fill(0, 50)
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

    # The lines come in the order of the logs' owners, and a log has none while it changes hands.
    def preview(logs, *options):
        def listed():
            pair.run("primary", "scrub", expect=None)
            done = pair.run("primary", "accept-loss", *options, expect=None)
            lines = sorted(line for line in done.stdout.splitlines() if "promote" not in line)
            return [line[:5] for line in lines] == [f"Log {log}" for log in logs] and lines

        return wait_until(listed, "the losses to be listed", interval=1)

    def accepted():
        done = pair.run("primary", "accept-loss", "--empty", "--yes", "--force", expect=None)
        if done.returncode != 0:
            return None
        with suppress(ReplyError):
            return pair.client("primary").pipeline([("GET", min(keys)) for keys in (lost, values)])
        return None

    assert "every key can be built again" in preview([0, 1], "--empty")[1]
    assert "loses every key" in preview([1], "--empty", "--log", 1)[0]
    preview([0, 1])
    wait_until(accepted, "both logs to be read")
    pair.assert_holds("primary", values | dict.fromkeys(lost))


def test_empty_needs_force_beside_a_peer_though_the_known_loss_costs_no_key(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2,
                      settings={"storage.flush_size": "1MiB", "log.retention": "1h"})
    nodes = pair.names("primary")
    folders = [Path(pair.process(node)["data_dir"]) for node in nodes]

    def tables():
        return {file for folder in folders for file in folder.glob("blocks/0/tables/*.table")}

    def spoil(files):
        for file in files:
            file.write_bytes(os.urandom(file.stat().st_size))

    def is_listed():
        pair.run("primary", "scrub", expect=None)
        return "can be built again" in pair.run("primary", "accept-loss", expect=None).stdout

    client = pair.client("primary")
    client.call("SET", "paid", "100")
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    old = tables()
    client.pipeline([("SET", key, os.urandom(10_000)) for key in range(300)])
    wait_until(lambda: len(tables() - old) >= 6, "two flushes")
    pair.stop(*nodes)
    spoil(tables() - old)
    for folder in folders:
        shutil.rmtree(folder / "cache", ignore_errors=True)
    pair.start(*nodes)
    wait_until(is_listed, "the loss to be listed", interval=1)

    # Only building the keys again would show this.
    spoil(old)
    assert "--force" in pair.run("primary", "accept-loss", "--empty", "--yes", expect=1).stderr


def test_no_all_clear_is_given_while_no_node_answers(init_site):
    site = init_site("site", "--role", "primary", "--code", "3x", "--nodes", 3).start_all()
    assert "No log is waiting" in site.run("accept-loss").stdout
    for node in site.processes("node"):
        site.kill(node["name"])
    assert "no node" in site.run("accept-loss", expect=1).stderr


def test_the_plan_names_a_branch_that_may_break(init_site):
    site = init_site("site", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1)
    site.start_all().client().call("SET", "key", "value")
    site.run("branch", "create", "drill", "--port-offset", 100)
    nodes = site.processes("node")
    for node in nodes:
        site.kill(node["name"])
        blocks = site.dir / node["data_dir"] / "blocks"
        shutil.rmtree(blocks / "0")
        for journal in blocks.glob("journal*"):
            journal.unlink()
    for node in nodes:
        site.start(node)

    def plan():
        said = site.run("accept-loss", "--empty", expect=None).stdout
        return "Log 0" in said and said

    assert "Branch drill" in wait_until(plan, "the loss to be listed")


def test_no_all_clear_is_given_while_an_open_log_cannot_read_a_table(init_site):
    site = init_site("site", "--role", "primary", "--code", "rs(2,2)", "--nodes", 9, "--logs", 1)
    site.start_all().wait_all_up()
    site.client().call("SET", "key", "value")
    site.run("checkpoint")
    site.run("branch", "create", "drill", "--port-offset", 100)
    owner = site.status()["logs"][0]["owner"]
    table = next(site.dir.glob("*/blocks/0/tables/*.table")).name
    holders = {file.parents[3].name for file in site.dir.glob(f"*/blocks/0/tables/{table}")}
    for name in sorted(holders - {owner})[:3]:
        site.kill(name)

    def refusal():
        said = site.run("accept-loss", expect=None).stderr
        return "cannot read some of their data" in said and said

    assert "branch drop drill" in wait_until(refusal, "the table to be out of reach")
    assert "No log is waiting" not in site.run("accept-loss", "--yes", expect=1).stdout
