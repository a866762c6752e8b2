"""Full disks, the largest writes, and links that are slow for them."""

import contextlib
import os

import pytest

from harness import Connection, ReplyError, wait_until

MIB = 2**20
SMALL_DISKS = {"primary:storage.disk_limit": "96MiB", "primary:storage.disk_reserve": "48MiB",
               "storage.flush_size": "2MiB"}


def takes(client, *command):
    try:
        return client.call(*command)
    except ReplyError as error:
        assert str(error).startswith("OOM") and str(error).count("full") == 1
        return False


def store(client, key, write="SET", *field):
    value = os.urandom(MIB // 2)
    return (takes(client, write, key, *field, value) and client.call("HARBOR.WAIT", key, "dr", 0)
            and value)


def fill(pair, client, *how):
    """Writes until the values alone, with no log, reach into the reserve. Returns them."""
    values = {}
    while True:
        while value := store(client, key := f"key:{len(values)}", *how):
            values[key] = value
        pair.run("primary", "checkpoint")
        if pair.status("primary")["storage"]["free_bytes"] < 3 * 48 * MIB:
            return values


@pytest.mark.parametrize("write, read, removal", [
    (("SET",), ("GET",), ("DEL",)), (("HSET", "f"), ("HGET", "f"), ("PEXPIRE", 1500))],
    ids=["delete", "expire"])
def test_removing_keys_frees_disks_that_are_full_of_live_data(start_pair, write, read, removal):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2, settings=SMALL_DISKS)
    client = pair.client("primary")
    client.pipeline([("HSET", "hash", "a", 1, "b", 2), ("MSET", "{k}1", 1, "{k}2", 2)])
    client.call("SET", "long", "v" * 257)
    values = fill(pair, client, *write)
    wait_until(lambda: not takes(client, "HSET", "hash", "b", 2), "a refusal")
    assert not takes(client, "EXPIRE", "long", 100)  # Its flush would store the string again.
    others = [("HDEL", "hash", "a"), ("GETDEL", "{k}1"), ("UNLINK", "{k}2")]
    assert client.pipeline(others) == [1, b"1", 1]

    removed = list(values)[::3]
    for key in removed:
        assert wait_until(lambda: takes(client, removal[0], key, *removal[1:])) == 1
        values[key] = None
    for key in removed[:len(removed) // 2]:
        values[f"new {key}"] = wait_until(lambda: store(client, f"new {key}", *write), "room",
                                          interval=0.2)
    # A trim may have made that room before any key has expired. A standby goes by each log's
    # last entry, so every log must have passed its own deadlines.
    wait_until(lambda: not any(client.call("EXISTS", key) for key in removed), "the keys are gone",
               timeout=5)

    pair.wait_mirrored()
    standby = pair.client("dr")
    assert [key for key in values if standby.call(read[0], key, *read[1:]) != values[key]] == []


def test_renewing_long_strings_leaves_room_to_compact(start_pair):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2, settings=SMALL_DISKS)
    client = pair.client("primary")
    keys = [f"{{k}}{i}" for i in range(1600)]
    for first in range(0, len(keys), 200):
        client.pipeline([("SET", key, os.urandom(20_000)) for key in keys[first:first + 200]])
        pair.wait_mirrored()
        pair.run("primary", "checkpoint")

    # Each round is a few kilobytes of log, and two thirds of the reserve in tables.
    for _ in range(20):
        with contextlib.suppress(ReplyError):
            client.pipeline([("EXPIRE", key, 86400) for key in keys])
    for key in keys:
        assert wait_until(lambda: takes(client, "DEL", key)) == 1
    for i in range(40):
        wait_until(lambda: store(client, f"new {i}"), "room", interval=0.2)


def test_a_pipeline_of_slow_commands_lets_another_write_by(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2)
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])["client"]
    with Connection(owner, timeout=120) as greedy, Connection(owner, timeout=120) as other:
        greedy.call("SET", "page", os.urandom(15 * MIB))
        greedy.send(*[("INCR", "count"), ("STRLEN", "page")] * 1000)
        assert greedy.read() == 1
        assert other.call("INCR", "count") < 100


def test_the_largest_writes_cross_a_slow_link_once_with_four_dr_nodes_down(start_pair):
    pair = start_pair(logs=1, link_mbit=50)
    pair.kill(*pair.names("dr")[:4])
    client = pair.client("primary")
    client.call("SET", "{k}0", "before")
    pair.wait_mirrored()
    values = {"{k}1": os.urandom(16 * MIB), "{k}2": os.urandom(16 * MIB - 100)}
    writes = [("SET", *item) for item in values.items()]
    assert client.pipeline([("MULTI",), *writes, ("EXEC",)], key="k")[-1] == ["OK", "OK"]
    pair.wait_mirrored()
    pair.assert_holds("dr", values)
    assert pair.link_stats()["bytes_to_dr"] < 34 * MIB


def test_a_pipeline_of_small_commands_may_write_more_than_one_commit_holds(start_pair):
    pair = start_pair(dr=14, link_rtt_ms=2)
    client = pair.client("primary")
    client.call("SET", "key", bytes(MIB))
    assert client.pipeline([("EXPIRE", "key", 1000 + n) for n in range(100)]) == [1] * 100
    pair.wait_mirrored()
    assert 1000 < pair.client("dr").call("TTL", "key") <= 1099
