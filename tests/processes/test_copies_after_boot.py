"""Exports and backups of a time after an outage that nothing has measured."""

from datetime import datetime, timedelta

from harness.waiting import mark
from test_expiry_after_boot import OUTAGE_MS, assert_in_doubt, boot_later, power_on


def test_no_copy_guesses_the_length_of_an_outage(init_site, tmp_path):
    shape = ["--code", "3x", "--nodes", 3, "--logs", 1]
    site = init_site("east", "--role", "primary", *shape).start_all()
    site.client().call("SET", "lease", 1, "EX", 500)
    site.run("backup", "run", "--to", tmp_path / "backup")
    boot_later(site).call("SET", "later", 1)
    refusal = site.run("export", "--rdb", tmp_path / "dump.rdb", expect=1).stderr
    assert "not yet measured" in refusal
    in_doubt = datetime.fromisoformat(mark()) + timedelta(milliseconds=OUTAGE_MS)
    site.client().call("SET", "last", 1)
    site.run("backup", "run", "--to", tmp_path / "backup")
    new = init_site("new", "--role", "standby", *shape).start_all()
    new.run("backup", "restore", "--from", tmp_path / "backup", "--at", in_doubt.isoformat())
    # That bounds the time since the backup, and not the outage before it.
    new.run("outage", "--at-most", 0)
    assert_in_doubt(new.client(), "lease")
    assert new.client().call("GET", "later") == b"1"

    site.run("outage", "--at-most", 0)
    site.run("export", "--rdb", tmp_path / "dump.rdb")
    assert b"lease" in (tmp_path / "dump.rdb").read_bytes()


def test_replay_lets_no_clock_shorten_a_life_from_before_an_outage(init_site, tmp_path):
    shape = "--code", "3x", "--nodes", 3, "--logs", 1
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    east.client().call("SET", "older", 1, "EX", 3600)
    boot_later(east).call("SET", "newer", 1, "EX", 3600)
    east.run("peer", "add", "west", "--peer-config", west.config)
    east.wait_mirrored("west")
    for node in west.processes("node"):
        west.kill(node["name"])
    east.client().pipeline([("INCR", "older"), ("INCR", "newer")])
    for node in east.processes("node"):
        east.kill(node["name"])
    client = power_on(west, 0)
    west.run("promote", "--yes")
    power_on(east, OUTAGE_MS)
    east.run("rejoin", "--from", "west", "--export", tmp_path / "lost.jsonl")

    said = west.run("replay", tmp_path / "lost.jsonl", "--yes").stdout
    assert client.call("TTL", "older") > 3600 - OUTAGE_MS / 1000
    assert '(uncertain): "older"\nApplied 1 write, and left out 1.' in said
    assert client.call("GET", "newer") == b"2"
