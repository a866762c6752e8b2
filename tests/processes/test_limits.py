"""Full disks, the largest writes, and links that are slow for them."""

import os

import pytest

from harness import ReplyError, wait_until

MIB = 2**20
SMALL_DISKS = {"primary:storage.disk_limit": "96MiB", "primary:storage.disk_reserve": "48MiB",
               "storage.flush_size": "2MiB"}


def takes(client, *command):
    try:
        return client.call(*command)
    except ReplyError as error:
        assert str(error).startswith("OOM") and str(error).count("full") == 1
        return False


def store(client, key):
    value = os.urandom(MIB // 2)
    return takes(client, "SET", key, value) and client.call("HARBOR.WAIT", key, "dr", 0) and value


def fill(pair, client):
    """Writes until the values alone, with no log, reach into the reserve. Returns them."""
    values = {}
    while True:
        while value := store(client, key := f"key:{len(values)}"):
            values[key] = value
        pair.run("primary", "checkpoint")
        if pair.status("primary")["storage"]["free_bytes"] < 3 * 48 * MIB:
            return values


@pytest.mark.parametrize("removal", [("DEL",), ("PEXPIRE", 1500)], ids=["delete", "expire"])
def test_removing_keys_frees_disks_that_are_full_of_live_data(start_pair, removal):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2, settings=SMALL_DISKS)
    client = pair.client("primary")
    client.pipeline([("HSET", "hash", "a", 1, "b", 2), ("MSET", "{k}1", 1, "{k}2", 2)])
    values = fill(pair, client)
    wait_until(lambda: not takes(client, "HSET", "hash", "b", 2), "a refusal")
    others = [("HDEL", "hash", "a"), ("GETDEL", "{k}1"), ("UNLINK", "{k}2")]
    assert client.pipeline(others) == [1, b"1", 1]

    removed = list(values)[::3]
    for key in removed:
        assert wait_until(lambda: takes(client, removal[0], key, *removal[1:])) == 1
        values[key] = None
    for key in removed[:len(removed) // 2]:
        values[f"new {key}"] = wait_until(lambda: store(client, f"new {key}"), "room", interval=0.2)

    pair.wait_mirrored()
    pair.assert_holds("dr", values)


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
