"""Going back on real processes, where logs have been trimmed."""

import json

from harness import wait_until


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
