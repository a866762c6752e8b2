"""Past reads from RocksDB's checkpoints, through the command."""

import json
import os
from datetime import datetime

from harness.waiting import mark, wait_until


def test_a_standby_gives_past_values_through_trims_failures_and_a_promotion(start_pair):
    pair = start_pair(settings={"log.retention": "0"})
    client = pair.client("primary")

    def get(key, at, *flags):
        return pair.run("dr", "history", "get", key, "--at", at, *flags).stdout.rstrip("\n")

    def trim():
        pair.wait_mirrored()
        pair.run("dr", "checkpoint")

    # The hash takes several pages, and the text is long enough to be patched.
    fields = {f"f{i:02}": os.urandom(100_000).hex() for i in range(50)}
    client.pipeline([("HSET", "hash", *field) for field in fields.items()])
    client.pipeline([("SET", "balance", "100"), ("SET", "text", "a" * 1000)])
    client.pipeline([("ZADD", "zset", 1, "a", 2, "b"), ("RPUSH", "list", "a", "b"),
                     ("SADD", "set", "a", "b"), ("XADD", "stream", "1-1", "f", "a"),
                     ("XADD", "stream", "2-1", "f", "b"), ("XGROUP", "CREATE", "stream", "g", 0)])
    trim()
    client.pipeline([("ZPOPMIN", "zset"), ("ZADD", "zset", 0, "c"), ("LPOP", "list"),
                     ("RPUSH", "list", "c"), ("SREM", "set", "a"), ("SADD", "set", "c"),
                     ("XDEL", "stream", "1-1"), ("XADD", "stream", "3-1", "f", "c")])
    client.pipeline([("SETRANGE", "text", 1, "b"), ("HDEL", "hash", "f07"),
                     ("SET", "brief", "here", "PX", 3000)])
    del fields["f07"]
    good = mark()
    client.pipeline([("SET", "balance", "0"), ("DEL", "hash"), ("DEL", "text"), ("SET", "new", 1)])
    client.pipeline([("DEL", "zset"), ("SET", "list", 1), ("SADD", "set", "d"), ("DEL", "stream")])
    wait_until(lambda: client.call("GET", "brief") is None, "the key to expire")
    bad = mark()
    trim()

    def assert_remembers():
        for key, was, became in [("balance", "100", "0"), ("text", "ab" + "a" * 998, "(nil)"),
                                 ("brief", "here", "(nil)"), ("new", "(nil)", "1")]:
            assert (get(key, good), get(key, bad)) == (was, became)
        members = json.loads(get("hash", good, "--json"))["fields"]
        assert {member["field"]: member["value"] for member in members} == fields
        assert json.loads(get("hash", bad, "--json"))["type"] == "none"
        for key in ("zset", "list", "set", "stream"):
            text = get(key, good, "--json")
            assert (json.loads(text)["type"], json.loads(text)["count"]) == (key, 2)
            assert [letter for letter in "abcd" if f'"{letter}"' in text] == ["b", "c"]

    assert_remembers()
    assert get("balance", "0") == "0"
    history = pair.status("dr")["history"]
    assert history["keep_ms"] == 24 * 3600 * 1000
    assert history["since_ms"] < datetime.fromisoformat(good).timestamp() * 1000
    assert history["disk_bytes"] > history["bytes"] > 5_000_000
    assert pair.status("primary")["history"]["bytes"] == 0
    for at, code in [("10m", 1), ("2999-01-01T00:00:00Z", 1), ("noon", 2)]:
        pair.run("dr", "history", "get", "new", "--at", at, expect=code)

    pair.run("dr", "history", "set", "--keep", "3d", "--floor", "1d")
    reseed = "rejoin", "--from", "primary", "--reseed", "--export", pair.dir / "lost.jsonl"
    for drops in [("history", "set", "--keep", "1h"), reseed]:
        assert "floor" in pair.run("dr", *drops, expect=2).stderr

    for node in pair.processes("primary", "node") + pair.processes("dr", "node")[:4]:
        pair.kill(node["name"])
    pair.run("dr", "promote", "--yes")
    pair.run("dr", "checkpoint")
    assert_remembers()

    assert "drops" in pair.run("dr", "history", "set", "--keep", "0", "--yes").stdout
    wait_until(lambda: pair.status("dr")["history"]["bytes"] == 0, "history to go")
    pair.run("dr", "history", "get", "balance", "--at", good, expect=1)
