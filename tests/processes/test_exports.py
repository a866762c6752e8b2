"""What an export holds is enough to reconcile from, and is reported in full."""

import json
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import ReplyError, wait_until


def lines_of(export):
    return [json.loads(line) for line in export.read_text().splitlines()]


def test_an_export_has_amended_values_whole_and_no_expiry(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old = pair.client("primary")
    old.call("SET", "long", "v" * 300, "EX", 3600)
    old.call("HSET", "held", "amount", 100)
    old.call("EXPIRE", "held", 3600)
    old.call("HSET", "deleted", "amount", 1)
    old.call("EXPIRE", "deleted", 3600)
    pair.wait_mirrored()
    pair.link("--cut")
    old.call("PERSIST", "long")
    old.call("PERSIST", "held")
    old.call("DEL", "deleted")
    old.call("HSET", "brief", "amount", 2)
    old.call("PEXPIRE", "brief", 500)

    def swept():
        entries = pair.run("primary", "log", "read", "--log", "0").stdout
        return '{"op":"delete_hash","key":"brief"}' in entries

    wait_until(swept)
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    found = [(line.get("row", False), *effect.values())
             for line in lines_of(export) for effect in line["effects"]]
    assert (False, "delete_hash", "deleted") in found
    assert (False, "delete_hash", "brief") not in found
    assert sorted(effect[1:] for effect in found if effect[0]) == [
        ("set", "long", "v" * 300), ("set_field", "held", "amount", "100"), ("set_hash", "held", 1)]


def test_a_hash_whose_trimmed_deadline_has_passed_is_exported_as_deleted(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old = pair.client("primary")
    old.call("HSET", "mandate", "account", 1)
    pair.wait_mirrored()
    pair.link("--cut")
    pair.run("primary", "peer", "remove", "dr")
    old.call("EXPIRE", "mandate", 6)
    pair.run("primary", "checkpoint")
    # This one is swept later, even if the checkpoint has outlasted the other.
    old.pipeline([("HSET", "later", "f", 1), ("EXPIRE", "later", 6)])
    swept = '{"op":"delete_hash","key":"later"}'
    wait_until(lambda: swept in pair.run("primary", "log", "read", "--log", "0").stdout)
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    rows = [line["effects"][0] for line in lines_of(export) if line.get("certain")]
    assert {"op": "delete_hash", "key": "mandate"} in rows


def test_an_amended_value_is_not_certain_once_the_primary_has_written_its_key(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    old.pipeline([("SET", "left", "v" * 300), ("SET", "replaced", "v" * 300),
                  ("HSET", "account", "balance", 100), ("EXPIRE", "account", 3600)])
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("APPEND", "left", "late"), ("APPEND", "replaced", "late"),
                  ("EXPIRE", "account", 7200)])
    pair.run("dr", "promote", "--yes")
    new.pipeline([("SET", "replaced", "newer"), ("HINCRBY", "account", "balance", -70)])
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    rows = {(line["effects"][0]["key"], line["certain"])
            for line in lines_of(export) if line.get("row")}
    assert rows == {("left", True), ("replaced", False), ("account", False)}


def test_a_row_is_not_certain_once_the_primary_has_written_another_row_of_its_key(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    old.call("HSET", "credited", "balance", 0)
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("SET", "string", 1), ("HSET", "hash", "f", 1), ("DEL", "credited"),
                  ("SET", "now a hash", 1), ("HSET", "now a string", "f", 1)])
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    pair.run("dr", "promote", "--yes")
    new.pipeline([("HSET", "now a hash", "f", 2), ("SET", "now a string", 2),
                  ("HINCRBY", "credited", "balance", 500)])
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    rows = {(line["effects"][0]["key"], line["certain"]) for line in lines_of(export)}
    assert rows == {("string", True), ("hash", True), ("credited", False),
                    ("now a hash", False), ("now a string", False)}


def test_a_second_run_doubts_deletes_of_keys_that_the_primary_has_written_since(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    keys = {"left": {"key": "left"}, b"\xfe": {"key_base64": "/g=="}, "set": {"key": "set"},
            b"\xff": {"key_base64": "/w=="}, "now a hash": {"key": "now a hash"}}
    old.pipeline([("SET", key, 1) for key in keys])
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("DEL", key) for key in keys])
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    pair.run("dr", "promote", "--yes")
    # What a run leaves if it is killed after its export.
    export = pair.dir / "lost.jsonl"
    row = {"log": 0, "position": 1, "time_ms": 1, "row": True, "certain": True}
    export.write_text("".join(json.dumps(row | {"effects": [{"op": "delete"} | key]}) + "\n"
                              for key in keys.values()))
    new.pipeline([("SET", "set", 2), ("SET", b"\xff", 2), ("DEL", "now a hash"),
                  ("HSET", "now a hash", "f", 2)])
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    assert [line["certain"] for line in lines_of(export)[:5]] == [True, True, False, False, False]


@pytest.mark.parametrize("flags", [(), ("--reseed",)])
def test_a_second_run_judges_the_rows_of_a_log_that_the_first_has_dropped(start_pair, flags):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2, settings={"log.retention": "1h"})
    old, new = pair.client("primary"), pair.client("dr")
    old.pipeline([("SET", key, "v" * 300) for key in ("left", "replaced")])
    pair.wait_mirrored()
    pair.link("--cut")
    old.pipeline([("APPEND", key, "late") for key in ("left", "replaced")])
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"

    def certain_after_a_run():
        pair.run("primary", "rejoin", "--from", "dr", "--export", export, *flags)
        return {line["effects"][0]["key"] for line in lines_of(export) if line.get("certain")}

    assert certain_after_a_run() == {"left", "replaced"}
    new.call("SET", "replaced", "newer")
    pair.wait_mirrored("dr", "primary")
    assert certain_after_a_run() == {"left"}


def test_a_second_run_reports_all_that_the_first_has_dropped(start_pair):
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2)
    pair.wait_mirrored()
    pair.link("--cut")
    pair.client("primary").pipeline([("SET", f"pay:{i}", "paid") for i in range(20)])
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    for _ in range(2):
        done = pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--json")
        assert json.loads(done.stdout)["exported"] == 20
    done = pair.run("dr", "promote", "--consistent", "--yes", "--export", export, "--json")
    assert json.loads(done.stdout)["exported"] == 20


@pytest.mark.parametrize("trimmed", [False, True])
def test_an_export_gives_deadlines_as_dates_after_an_outage(start_pair, trimmed):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    pair.wait_mirrored()
    pair.link("--cut")
    pair.client("primary").call("SET", "before", "x", "EX", 3600)
    dates = {"before": pair.client("primary").call("PEXPIRETIME", "before")}
    nodes = pair.processes("primary", "node")
    pair.kill(*(node["name"] for node in nodes))
    for node in nodes:
        (Path(node["data_dir"]) / "clock").unlink(missing_ok=True)  # As after a boot.
    time.sleep(2)  # The log's time falls behind the date by this much.
    pair.start(*(node["name"] for node in nodes))
    old = pair.client("primary")
    old.call("SET", "after", "x", "EX", 3600)
    dates["after"] = old.call("PEXPIRETIME", "after")
    assert abs(dates["after"] - 3_600_000 - 1000 * time.time()) < 60_000
    if trimmed:
        pair.run("primary", "peer", "remove", "dr")
        pair.run("primary", "checkpoint")
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, *["--reseed"] * trimmed)
    lines = lines_of(export)
    assert any(line.get("row") for line in lines) == trimmed
    exported = {effect["key"]: effect["expires_ms"] for line in lines for effect in line["effects"]}
    assert exported == pytest.approx(dates, abs=500)


def test_a_trimmed_expiry_is_not_surely_a_delete_of_a_hash_that_the_primary_kept(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    old.call("HSET", "held", "amount", 100)
    old.call("EXPIRE", "held", 3600)
    pair.wait_mirrored()
    pair.link("--cut")
    old.call("PEXPIRE", "held", 1)
    wait_until(lambda: "delete_hash" in pair.run("primary", "log", "read", "--log", "0").stdout)
    pair.run("primary", "peer", "remove", "dr")
    pair.run("primary", "checkpoint")
    pair.run("dr", "promote", "--yes")
    assert new.call("PERSIST", "held") == 1
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    assert [line["certain"] for line in lines_of(export)] == [False]


def test_an_expired_hash_is_as_certain_as_its_fields(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    old, new = pair.client("primary"), pair.client("dr")
    pair.link("--cut")
    pair.run("dr", "promote", "--yes")
    pair.run("primary", "peer", "remove", "dr")
    # Whenever the old primary yields, it has yet to remove one of these.
    lives = [2**n for n in range(2, 12)]
    new.pipeline([("SET", f"timer:{life}", "x", "EX", life + 2) for life in lives])
    for life in lives:
        old.pipeline([("HSET", str(life), "token", "x"), ("EXPIRE", str(life), life)])
    pair.run("primary", "checkpoint")
    pair.link("--heal")
    wait_until(lambda: pair.status("primary")["logs"][0]["role"] == "deposed")
    life = next(life for life in lives if new.call("TTL", f"timer:{life}") > 3)
    wait_until(lambda: not new.call("EXISTS", f"timer:{life}"), timeout=life + 60)
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    rows = {line["effects"][0]["op"]: line["certain"] for line in lines_of(export)
            if line.get("row") and line["effects"][0]["key"] == str(life)}
    assert rows == {"set_field": True, "set_hash": True}


def test_a_log_whose_tables_are_lost_is_still_exported_and_reseeded(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    old = pair.client("primary")
    old.call("SET", "long", "v" * 300)
    # Enough for a table that the directory does not hold itself.
    old.pipeline([("SET", f"pay:{i}", os.urandom(3000)) for i in range(300)])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    pair.link("--cut")
    old.call("APPEND", "long", "late")
    nodes = pair.names("primary")
    pair.stop(*nodes)
    for node in nodes:
        shutil.rmtree(Path(pair.process(node)["data_dir"], "blocks", "0", "tables"))
    pair.run("dr", "promote", "--yes")
    pair.link("--heal")
    pair.start(*nodes)
    export = pair.dir / "lost.jsonl"
    done = pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    assert "may lack values" in done.stderr
    assert [line["effects"][0]["value"] for line in lines_of(export)] == ["late"]
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", {"long": b"v" * 300})


def test_an_unreadable_value_keeps_no_other_amended_value_from_the_export(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    old = pair.client("primary")
    keys = [f"pay:{i:04}" for i in range(2000)]
    old.pipeline([("SET", key, os.urandom(3000)) for key in keys])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    pair.link("--cut")
    old.pipeline([("APPEND", key, "late") for key in keys])
    nodes = pair.names("primary")
    pair.kill(*nodes)
    for node in nodes:
        for table in Path(pair.process(node)["data_dir"], "blocks", "0", "tables").rglob("*.*"):
            with table.open("r+b") as copy:
                copy.seek(table.stat().st_size // 3)
                copy.write(bytes(200_000))
    pair.run("dr", "promote", "--yes")
    pair.start(*nodes)
    old = pair.client("primary")

    def reads(key):
        try:
            return old.call("GET", key)
        except ReplyError:
            return None

    wait_until(lambda: reads(keys[-1]))
    readable = set(filter(reads, keys))
    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    done = pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    assert "may lack values" in done.stderr
    rows = {line["effects"][0]["key"] for line in lines_of(export) if line.get("row")}
    assert keys[-1] in rows and len(keys) // 2 < len(rows) < len(keys)
    assert readable - rows == set()
