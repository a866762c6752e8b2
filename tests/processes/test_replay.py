"""`harbor replay`, and the checklist for disaster day."""

import json

import pytest

from harness import ReplyError, harbor, wait_until
from harness.client import Connection
from harness.manual import commands_of
from harness.random_keys import RandomKeys


def test_the_checklist_for_disaster_day_works_as_written(start_pair, tmp_path):
    pair = start_pair(dr=14, link_rtt_ms=2)
    (tmp_path / "site").symlink_to(pair.dir)
    password = pair.add_confirming_user()
    pair.run("dr", "user", "add", "payments", "--confirm", "--access", "read-write",
             "--password-file", password)
    pair.client("primary", auth=["secret"]).call("SET", "confirmed", 1)

    # Each node closes the user's connections as it hears of the change.
    def all_nodes_show(confirms):
        try:
            for node in pair.processes("dr", "node"):
                with Connection(node["client"], auth=["payments", "secret"]) as connection:
                    info = connection.call("INFO", "harbor")
                if b"harbor_user_confirms:%d" % confirms not in info:
                    return False
        except (ReplyError, ConnectionError):
            return False
        return True

    def happen(event):
        if event == "disaster":
            pair.link("--cut")
            pair.client("primary").pipeline([("SET", "stranded", 1), ("SET", "both", "old")])
            pair.kill(*pair.names("primary", None))
        elif event == "write dr":
            wait_until(lambda: all_nodes_show(confirms=False), "the user's change")
            pair.client("dr", auth=["payments", "secret"]).call("SET", "both", "new")
        else:
            pair.link("--heal")
            pair.start(*pair.names("primary", "etcd"), *pair.names("primary"))

    said = {command[0]: pair.harbor(*command, cwd=tmp_path).stdout
            for task in ("promote", "rejoin", "replay")
            for command in commands_of(f"operating/{task}.md", happen)}
    assert '(conflict): "both"\nApplied 1 write, and left out 1.' in said["replay"]
    wait_until(lambda: all_nodes_show(confirms=True), "confirmed replies")
    pair.wait_mirrored("dr", "primary")
    for cluster in ("primary", "dr"):
        pair.assert_holds(cluster, {"confirmed": b"1", "stranded": b"1", "both": b"new"})


@pytest.mark.parametrize("form", ["entries", "rows", "both"])
def test_random_lost_writes_of_every_type_are_replayed_once(start_pair, tmp_path, form):
    pair = start_pair(dr=14, link_rtt_ms=2, settings={"primary:log.retention": "0"})
    groups, export = [RandomKeys(seed) for seed in range(12)], tmp_path / "lost.jsonl"
    left_out = {}

    def write_and_read(cluster, count):
        client = pair.client(cluster)
        for keys in groups:
            keys.write(client, count)
        # An export does not have these counts of a stream.
        without = b"entries-read", b"lag", b"entries-added", b"max-deleted-entry-id"
        return {key: held for keys in groups for key, held in keys.read(client, without).items()}

    def replay(flag):
        report = json.loads(pair.run("dr", "replay", export, flag, "--json").stdout)
        left_out.update((each["keys"][0]["key"], each["reason"]) for each in report["left_out"])
        return report["planned"], report["applied"], report["present"]

    mirrored = write_and_read("primary", 200)
    pair.wait_mirrored()
    pair.link("--cut")
    lost = write_and_read("primary", 600)
    if form != "entries":
        pair.run("primary", "peer", "remove", "dr")
        pair.run("primary", "checkpoint")
    if form == "both":
        lost = write_and_read("primary", 100)
    pair.run("dr", "promote", "--yes", "--force")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")

    writes, _, _ = replay("--dry-run")
    assert writes > 100 and write_and_read("dr", 0) == mirrored
    assert replay("--yes") == (0, writes - len(left_out), 0)
    assert write_and_read("dr", 0) == lost | {key: mirrored[key] for key in left_out}
    assert replay("--yes") == (0, 0, writes - len(left_out))
    assert not left_out
    pair.run("dr", "verify", "--peer", "primary")


def test_a_transaction_that_only_rows_tell_of_is_left_out_whole(start_pair, tmp_path):
    pair = start_pair(dr=14, link_rtt_ms=2, settings={"primary:log.retention": "0"})
    old, new, export = pair.client("primary"), pair.client("dr"), tmp_path / "lost.jsonl"
    old.call("MSET", "{bank}alice", 100, "{bank}bob", 100)
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("MSET", "{bank}alice", 70, "{bank}bob", 130), ("SET", "other", 1)])
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    pair.run("dr", "promote", "--yes", "--force")
    new.call("DECR", "{bank}alice")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    as_of_0_4_0 = export.read_text().replace(',"trimmed":true', "")
    for text in (export.read_text(), as_of_0_4_0):
        export.write_text(text)
        pair.run("dr", "replay", export, "--yes")
        pair.assert_holds("dr", {"{bank}alice": b"99", "{bank}bob": b"100", "other": b"1"})


def test_a_trimmed_transaction_that_later_entries_hide_is_left_out_whole(start_pair, tmp_path):
    pair = start_pair(dr=14, link_rtt_ms=2, settings={"primary:log.retention": "0"})
    old, new, export = pair.client("primary"), pair.client("dr"), tmp_path / "lost.jsonl"
    old.call("MSET", "{bank}alice", 100, "{bank}bob", 100)
    pair.wait_mirrored()
    pair.link("--cut")
    old.call("MSET", "{bank}alice", 70, "{bank}bob", 130)
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    old.pipeline([("INCR", "{bank}alice"), ("INCR", "{bank}bob")])
    pair.run("dr", "promote", "--yes", "--force")
    new.call("DECR", "{bank}alice")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    export.write_text(export.read_text().replace(',"trimmed":true', ""))  # As 0.4.0 wrote it.
    pair.run("dr", "replay", export, "--yes")
    pair.assert_holds("dr", {"{bank}alice": b"99", "{bank}bob": b"100"})


def test_a_lowered_id_and_the_largest_count_of_deliveries_are_replayed(start_pair, tmp_path):
    pair, export = start_pair(dr=14, link_rtt_ms=2), tmp_path / "lost.jsonl"
    old, new, most = pair.client("primary"), pair.client("dr"), 2**63 - 1
    old.call("XADD", "jobs", "MAXLEN", 0, "9-0", "n", 1)
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("MULTI",), ("XSETID", "jobs", "1-0"), ("XADD", "jobs", "2-0", "n", 2), ("EXEC",),
                  ("XGROUP", "CREATE", "jobs", "g", "$"),
                  ("XCLAIM", "jobs", "g", "c", 0, "2-0", "FORCE", "RETRYCOUNT", most),
                  ("XCLAIM", "jobs", "g", "d", 0, "2-0")], key="jobs")
    assert old.call("XPENDING", "jobs", "g", "-", "+", 1)[0][3] == most
    pair.run("dr", "promote", "--yes", "--force")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    export.write_text(export.read_text().replace(str(most), str(most + 1)))  # As 0.4.0 wrote it.
    pair.run("dr", "replay", export, "--yes")
    assert new.call("XRANGE", "jobs", "-", "+") == [[b"2-0", [b"n", b"2"]]]
    assert new.call("XPENDING", "jobs", "g", "-", "+", 1)[0][1::2] == [b"d", most]


def test_replays_harm_no_key_and_know_only_their_own_writes(start_pair, tmp_path):
    pair, export = start_pair(dr=14, link_rtt_ms=2), tmp_path / "lost.jsonl"
    old, new = pair.client("primary"), pair.client("dr")
    old.call("RPUSH", "kept", "a")
    pair.wait_mirrored()
    pair.link("--cut")
    assert old.pipeline([("EXPIRE", "kept", 2), ("PERSIST", "kept")]) == [1, 1]
    old.pipeline([("SET", "card", "frozen"), ("SET", "card", "active"), ("SET", "session", 1),
                  ("SET", "lock", 1, "EX", 2), ("DEL", "lock"), ("SET", "timer", 1, "EX", 2)])
    wait_until(lambda: not old.call("EXISTS", "timer"), "the deadlines")
    pair.run("dr", "promote", "--yes", "--force")
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    new.pipeline([("SET", "card", "frozen"), ("DEL", "session")])
    for _ in range(2):
        report = json.loads(pair.run("dr", "replay", export, "--yes", "--json").stdout)
    held = new.pipeline([("LLEN", "kept"), ("GET", "card"), ("GET", "session")])
    listed = sorted(each["keys"][0]["key"] for each in report["left_out"])
    assert (held, listed) == ([1, b"frozen", None], ["card", "card", "session"])


@pytest.mark.parametrize("change, complaint", [
    ({"effects": [{"op": "burn", "key": "a"}]}, "op"),
    ({"effects": [{"op": "set", "key": "a"}]}, "value"),
    ({"effects": [{"op": "set_range", "key": "a", "value": "x", "offset": 2**24}]}, "offset"),
    ({"effects": [{"op": "set_score", "key": "a", "member": "m", "score": "nan"}]}, "score"),
    ({"position": 7}, "same position"),
    ({"fork": "6:f"}, "another disaster"),
])
def test_a_bad_line_is_named_before_any_cluster_is_asked(tmp_path, change, complaint):
    line = {"log": 0, "position": 7, "time_ms": 1, "fork": "5:f",
            "effects": [{"op": "delete", "key": "a"}]}
    export = tmp_path / "lost.jsonl"
    export.write_text(f"{json.dumps(line)}\n{json.dumps(line | {'position': 8} | change)}\n")
    error = harbor("replay", "-c", tmp_path / "none.toml", export, "--yes", expect=2).stderr
    assert complaint in error.split("lost.jsonl:2 ")[1]
