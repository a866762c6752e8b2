"""A consistent promotion and a `rejoin` export to one file."""

import json

import pytest

from harness import wait_until


@pytest.mark.parametrize("trimmed", [False, True])
def test_an_export_tells_that_a_write_dropped_by_a_promotion_was_undone(start_pair, trimmed):
    # The log of "b" then stays idle, so the promotion goes back to its one write.
    pair = start_pair(dr=14, logs=2, link_rtt_ms=2, settings={"log.heartbeat_interval": "1h"})
    old = pair.client("primary")
    assert old.call("HARBOR.POSITION", "a")[0] != old.call("HARBOR.POSITION", "b")[0]
    for key in ("a", "b", "{a}hold", "{a}paid"):
        old.call("SET", key, "placed")
        assert old.call("HARBOR.WAIT", key, "dr", 0) == 1
    pair.link("--cut")
    old.call("DEL", "{a}hold")
    old.call("SET", "{a}balance", "new")
    export = pair.dir / "lost.jsonl"

    def replay():
        lines = sorted(map(json.loads, export.read_text().splitlines()),
                       key=lambda line: line["position"])
        values = {effect["key"]: effect.get("value")
                  for line in lines if line.get("certain", True) for effect in line["effects"]}
        return {key: value for key, value in values.items() if value and key.startswith("{a}")}

    pair.run("dr", "promote", "--yes", "--consistent", "--export", export)
    assert replay() == {"{a}hold": "placed", "{a}paid": "placed"}
    pair.run("primary", "peer", "remove", "dr")
    wait_until(lambda: not any(log.get("peers") for log in pair.status("primary")["logs"]))

    def has_trimmed_the_delete():
        pair.run("primary", "checkpoint")
        return not any("hold" in pair.run("primary", "log", "read", "--log", log).stdout
                       for log in "01")

    if trimmed:
        wait_until(has_trimmed_the_delete)
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", export, "--reseed")
    assert replay() == {"{a}balance": "new", "{a}paid": "placed"}
