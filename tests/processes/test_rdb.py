"""`harbor export`, DUMP and RESTORE, judged by real servers that load what they write."""

import datetime
import itertools
import os
import re
import time

import pytest

from harness import ClusterClient, Connection, ReplyError
from harness.sources import assert_same, call, contents_of, contents_of_harbor, fill

# At these sizes an item of a stream's node changes its form.
EDGES = [63, 64, 122, 123, 16_377, 16_379, 2**21 - 7, 2**21 - 5]


@pytest.fixture(scope="module")
def filled(shared_pair):
    client = shared_pair.client("primary")
    fill(client, large=8000)
    client.pipeline([("XADD", "edges", "*", "f", "x" * size) for size in EDGES])
    last = client.call("XADD", "wide", "*", *range(70_000))
    client.call("XSETID", "wide", last, "ENTRIESADDED", 2000)
    client.call("XGROUP", "CREATE", "wide", "ahead", f"{2**63}-0", "ENTRIESREAD", 1000, key="wide")
    shared_pair.wait_mirrored()
    return shared_pair


def load(servers, kind, file):
    return servers.start(kind, "--dir", file.parent, "--dbfilename", file.name,
                         "--sanitize-dump-payload", "yes")


@pytest.mark.parametrize("kind, site", [("redis", "dr"), ("valkey", "primary")])
def test_an_export_loads_whole(filled, servers, tmp_path, kind, site):
    filled.wait_mirrored()
    filled.run(site, "export", "--rdb", tmp_path / "all.rdb")
    server = load(servers, kind, tmp_path / "all.rdb")
    assert_same(contents_of_harbor(filled.client("primary")), contents_of(server))
    assert call(server, "XREVRANGE", "edges", "+", "-")[::-1] == call(
        server, "XRANGE", "edges", "-", "+")
    [[_, _, idle_ms, _]] = call(server, "XPENDING", "stream", "work", "-", "+", 9, "bob")
    assert 3_599_000 < idle_ms < 4_500_000
    assert "export" not in filled.run(site, "branch", "list").stdout


@pytest.mark.parametrize("size", [16_378, 2**21 - 6])
def test_an_export_asks_about_sizes_on_which_servers_disagree(filled, servers, tmp_path, size):
    client = filled.client("primary")
    client.call("XADD", "odd", "1-1", "f", "x" * size, "g", 1)
    export = ["primary", "export", "--prefix", "odd", "--rdb"]
    assert "--listpacks" in filled.run(*export, tmp_path / "either", expect=1).stderr
    for kind, form in (("redis", "old"), ("valkey", "new")):
        filled.run(*export, tmp_path / form, "--listpacks", form)
        loaded = call(load(servers, kind, tmp_path / form), "XRANGE", "odd", "-", "+")
        assert loaded == client.call("XRANGE", "odd", "-", "+")
    client.call("DEL", "odd")


@pytest.mark.parametrize("size", [16_378, 2_097_146])
def test_only_harbor_restores_a_dump_of_a_size_on_which_servers_disagree(filled, servers, size):
    client, newer = filled.client("primary"), servers.start("valkey")

    def dump_with(value):
        return client.pipeline(
            [("XADD", "odd", 1, "f", value, "g", 1), ("DUMP", "odd"), ("DEL", "odd")])[1]

    disputed = dump_with("x" * size)
    with pytest.raises(ReplyError, match="version"):
        call(newer, "RESTORE", "odd", 0, disputed)
    assert call(newer, "RESTORE", "odd", 0, dump_with("x" * (size + 1))) == "OK"
    assert client.pipeline([("RESTORE", "odd", 0, disputed), ("XRANGE", "odd", "-", "+"), (
        "DEL", "odd")])[1] == [[b"1-0", [b"f", b"x" * size, b"g", b"1"]]]


def test_a_group_that_has_read_more_than_was_added_is_loaded_with_that_count(filled, servers):
    dump = filled.client("primary").pipeline(
        [("XADD", "over", 1, "f", "v"), ("XGROUP", "CREATE", "over", "g", 0, "ENTRIESREAD", 1000),
         ("DUMP", "over"), ("DEL", "over")], key="over")[2]
    server = servers.start("redis")
    call(server, "RESTORE", "over", 0, dump)
    [group] = call(server, "XINFO", "GROUPS", "over")
    assert group[group.index(b"entries-read") + 1] == 1


def test_an_export_of_the_past_has_that_moment(filled, servers, tmp_path):
    client = filled.client("primary")
    client.pipeline([("SET", f"past:{i}", "then") for i in range(20)])
    time.sleep(1.5)
    then = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    time.sleep(1.5)
    client.pipeline([("SET", f"past:{i}", "now") for i in range(10, 30)] + [("DEL", "past:0")])
    filled.wait_mirrored()
    filled.run("dr", "export", "--rdb", tmp_path / "past.rdb", "--at", then, "--prefix", "past:")
    values, _ = contents_of(load(servers, "redis", tmp_path / "past.rdb"))
    assert values == {b"past:%d" % i: ("string", b"then") for i in range(20)}


def test_a_standby_without_a_present_moment_names_its_last(start_pair, servers, tmp_path):
    pair = start_pair(dr=14, logs=3, link_rtt_ms=2)
    client, keys = pair.client("primary"), [b"b", b"c", b"a"]
    client.pipeline([("SET", key, 0) for key in keys])
    time.sleep(3)
    pair.wait_mirrored()
    pair.run("primary", "peer", "set", "dr", "--rate", "100kB/s")
    time.sleep(1)
    client.pipeline([("SET", "{c}backlog", os.urandom(100_000)) for _ in range(200)])
    for value, key in itertools.product((1, 2), keys):
        client.call("SET", key, value)
    export = ["dr", "export", "--rdb", tmp_path / "dump.rdb"]
    advice = re.search(r"--at \S+Z", pair.run(*export, expect=1).stderr)[0]
    pair.run(*export, *advice.split())
    assert call(load(servers, "redis", tmp_path / "dump.rdb"), "MGET", *keys) == [b"0"] * 3


def test_an_export_that_fails_leaves_no_file_and_replaces_none(filled, tmp_path):
    (old := tmp_path / "old.rdb").write_text("precious")
    filled.run("dr", "export", "--rdb", old, expect=2)
    filled.run("dr", "export", "--rdb", tmp_path / "no" / "folder.rdb", expect=1)
    filled.run("dr", "export", "--rdb", tmp_path / "new", "--at", "2999-01-01T00:00:00Z", expect=1)
    assert list(tmp_path.iterdir()) == [old] and old.read_text() == "precious"


@pytest.mark.parametrize("kind", ["redis", "valkey"])
def test_dumps_restore_there_and_here(filled, servers, kind):
    client, server = filled.client("primary"), servers.start(kind, "--sanitize-dump-payload", "yes")
    before = contents_of_harbor(client)
    for key, deadline in before[1].items():
        restore = ["RESTORE", key, max(deadline, 0), client.call("DUMP", key), "ABSTTL"]
        call(server, *restore)
        client.pipeline([("SET", key, "other"), (*restore, "REPLACE")])
    assert_same(before, contents_of(server))
    assert_same(before, contents_of_harbor(client))


def test_restore_answers_as_redis_does(filled, servers):
    ours, redis = filled.client("primary"), servers.start("redis")
    dump = ours.call("DUMP", "list")

    def answers(client):
        for words in ([0, dump], [0, dump], [-1, dump, "REPLACE"], ["x", dump, "REPLACE"],
                      [0, dump[:-1] + b"?", "REPLACE"], [0, "", "REPLACE"], [0, dump, "FREQ"],
                      [0, dump, "FREQ", 256], [0, dump, "IDLETIME", -1], [0, dump, "other"],
                      [0, dump, "IDLETIME", 1, "FREQ", 1], [1, dump, "ABSTTL", "REPLACE"],
                      [9_500_000, dump, "FREQ", 5], [0, dump, "replace", "IDLETIME", 5]):
            try:
                yield client.call("RESTORE", "copy", *words)
            except ReplyError as error:
                yield str(error)
            yield client.call("LRANGE", "copy", 0, -1), client.call("TTL", "copy") // 1000
        yield client.call("DUMP", "missing")

    assert list(answers(ours)) == list(answers(ClusterClient([redis])))
    with Connection(redis) as theirs, pytest.raises(ReplyError, match="only its own dumps"):
        ours.call("RESTORE", "copy", 0, theirs.call("DUMP", "copy"), "REPLACE")
    assert ours.call("DUMP", "copy") == dump
