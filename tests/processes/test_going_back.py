"""Going back on real processes."""

import json
import os
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import HARBOR, Connection, ReplyError, wait_until


def test_a_reseed_exports_the_rows_that_a_trimmed_log_no_longer_tells(start_pair):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    # Several pages of rows that both sites hold.
    old.pipeline([("SET", f"same:{i}", "x" * 50_000) for i in range(100)])
    for key in ("changed", "deleted", "stale"):
        old.call("SET", key, "before")
    old.call("HSET", "hash", "kept", 1, "gone", 2)
    old.call("HSET", "unhashed", "field", 1)
    pair.wait_mirrored()

    pair.link("--cut")
    old.pipeline([("SET", f"pay:{i}", "paid") for i in range(500)])
    old.call("SET", "changed", "after")
    old.call("DEL", "deleted")
    old.call("DEL", "unhashed")
    old.call("HDEL", "hash", "gone")
    old.call("HSET", "hash", "one", 3, "two", 4)
    old.call("SET", "journal", "j" * 300)
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    old.call("SET", "logged", "late")
    old.call("APPEND", "journal", "late")
    pair.run("dr", "promote", "--yes")
    new.call("SET", "stale", "newer")
    new.call("SET", "fresh", "only on dr")
    pair.link("--heal")

    export = pair.dir / "lost.jsonl"
    rejoin = ("primary", "rejoin", "--from", "dr", "--export", export)
    assert "--reseed" in pair.run(*rejoin, expect=1).stderr
    assert "510 rows that differ" in pair.run(*rejoin, "--reseed").stdout
    found = [(line.get("certain"), *effect.values())
             for line in map(json.loads, export.read_text().splitlines())
             for effect in line["effects"]]
    expected = [(True, "set", f"pay:{i}", "paid") for i in range(500)] + [
        (True, "set", "changed", "after"), (True, "delete", "deleted"),
        (True, "delete_hash", "unhashed"), (True, "delete_field", "unhashed", "field"),
        (True, "set_hash", "hash", 3), (True, "delete_field", "hash", "gone"),
        (True, "set_field", "hash", "one", "3"), (True, "set_field", "hash", "two", "4"),
        (False, "set", "stale", "before"), (None, "set", "logged", "late"),
        (True, "set", "journal", "j" * 300 + "late"), (None, "set_range", "journal", 300, "late")]
    assert sorted(found, key=repr) == sorted(expected, key=repr)

    pair.wait_mirrored("dr", "primary")
    pair.run("dr", "verify", "--peer", "primary")


def test_a_checkpoint_frees_a_standby_unless_a_consistent_promotion_needs_the_log(start_pair):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2)
    values = {f"pay:{i}": b"paid" for i in range(100)}
    pair.client("primary").pipeline([("SET", *item) for item in values.items()])
    pair.wait_mirrored()
    held = [log["last"] for log in pair.status("dr")["logs"]]

    def trimmed():
        pair.run("dr", "checkpoint")
        return all(log["first"] > last for log, last in zip(pair.status("dr")["logs"], held))

    wait_until(trimmed)
    pair.kill(*pair.names("primary"))
    pair.run("dr", "checkpoint")
    pair.run("dr", "promote", "--consistent", "--yes")
    pair.assert_holds("dr", values)


def test_a_follower_of_a_log_that_goes_back_fails_rather_than_skip(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    pair.link("--cut")
    printed = pair.dir / "followed.jsonl"
    command = [HARBOR, "log", "read", "-c", pair.config("primary"), "--log=0", "--follow"]
    with printed.open("w") as out, subprocess.Popen(
            command, stdout=out, stderr=subprocess.PIPE, text=True) as follower:
        try:
            pair.client("primary").call("SET", "pay", "dropped")
            wait_until(lambda: "dropped" in printed.read_text())
            pair.run("dr", "promote", "--yes")
            pair.client("dr").pipeline([("SET", "pay", f"kept {i}") for i in range(1000)])
            pair.link("--heal")
            pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
            wait_until(lambda: follower.poll() is not None or "kept 999" in printed.read_text())
        finally:
            follower.kill()
        assert "kept" not in printed.read_text()
        assert "has gone back" in follower.stderr.read()


def test_a_connection_does_not_page_on_from_an_entry_that_was_dropped(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    pair.link("--cut")
    old = pair.client("primary")
    old.call("SET", "pay", "dropped")
    _, middle = old.call("HARBOR.POSITION", "pay")
    old.call("SET", "pay", "dropped too")
    _, last = old.call("HARBOR.POSITION", "pay")

    def read_at_the_owner():
        for node in pair.processes("primary", "node"):
            connection = stack.enter_context(Connection(node["client"]))
            with suppress(ReplyError):
                assert connection.call("HARBOR.LOG", 0, middle, last - middle + 1)[-1][0] == last
                assert connection.call("HARBOR.LOG", 0, 1, 1)
                return connection

    # On a busy machine the log may leave that node for a while.
    def refusal_once_owner(page):
        with pytest.raises(ReplyError) as refusal:
            reader.call("HARBOR.LOG", 0, *page)
        return "MOVED" not in str(refusal.value) and str(refusal.value)

    with ExitStack() as stack:
        reader = wait_until(read_at_the_owner)
        pair.run("dr", "promote", "--yes")
        pair.client("dr").pipeline([("SET", "pay", "kept")] * (last + 1))
        pair.link("--heal")
        pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
        pair.wait_mirrored("dr", "primary")
        for page in ((last + 1, 1), (last + 1, 1), (last, 1, 1), (middle + 1, 1)):
            assert "another entry may" in wait_until(lambda: refusal_once_owner(page))

    for cluster in ("primary", "dr"):
        client = pair.client(cluster)
        for _ in range(2):
            with pytest.raises(ReplyError, match="another entry may have had position"):
                client.call("HARBOR.LOG", 0, last + 1, 1, key="pay")
            assert len(client.call("HARBOR.LOG", 0, last, 2, "AFTER", 0, key="pay")[1]) == 2
        assert len(client.call("HARBOR.LOG", 0, 1, 1, key="pay")) == 1


def test_a_deposed_primary_shows_neither_its_log_nor_its_position(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    pair.run("dr", "promote", "--yes", "--force")
    wait_until(lambda: pair.status("primary")["logs"][0]["role"] == "deposed")

    def refusal_of_owner(command):
        for node in pair.processes("primary", "node"):
            with Connection(node["client"]) as connection, pytest.raises(ReplyError) as refusal:
                connection.call(*command)
            if "MOVED" not in str(refusal.value):
                return str(refusal.value)

    for command in (("HARBOR.LOG", 0, 1, 10), ("HARBOR.LOG", 0, 10**6, 10),
                    ("HARBOR.POSITION", "pay"), ("HARBOR.WATERMARK", "pay", "dr"),
                    ("HARBOR.WATERMARK", "pay", "dr", 10**6, 0)):
        assert "has been promoted" in wait_until(lambda: refusal_of_owner(command))


def rot(pair, cluster, pattern):
    """Spoils the middle of each node's largest such copy, and the journals that could mend it."""
    names = pair.names(cluster)
    pair.stop(*names)
    for name in names:
        blocks = Path(pair.process(name)["data_dir"], "blocks")
        for journal in blocks.glob("journal*"):
            journal.unlink()
        copy = max(blocks.glob(pattern), key=lambda path: path.stat().st_size)
        with copy.open("r+b") as file:
            file.seek(copy.stat().st_size // 2)
            file.write(bytes(20_000))
    pair.start(*names)


def test_rejoin_keeps_tables_that_neither_its_log_nor_the_primary_can_replace(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2, settings={"log.retention": "1h"})
    values = {f"pay:{i}": os.urandom(3000) for i in range(1000)}
    pair.client("primary").pipeline([("SET", *item) for item in values.items()])
    # A takeover starts an extent with the last write, so the fork is not in the one that rots.
    pair.client("primary").call("SET", "small", "paid")
    pair.kill(*pair.names("primary"))
    pair.start(*pair.names("primary"))
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    pair.link("--cut")
    pair.client("primary").call("SET", "late", "paid")
    pair.run("primary", "checkpoint")
    rot(pair, "primary", "0/*.log")
    rot(pair, "dr", "0/tables/*")
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    rejoin = ("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
    assert "may hold the only copy" in pair.run(*rejoin, expect=1, timeout=300).stderr
    pair.run("primary", "promote", "--yes", "--force")
    pair.assert_holds("primary", values)
