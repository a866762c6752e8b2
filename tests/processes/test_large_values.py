import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Connection, ReplyError

READERS = 64


def test_many_clients_read_the_largest_values_from_tables_at_once(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"dr:storage.memory": "64MiB"})
    value = os.urandom(16 << 20)
    pair.client("primary").call("SET", "blob", value)
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    owner = pair.process(pair.status("dr")["logs"][0]["owner"])

    def read_and_close(connection):
        with connection:
            reply = connection.read()
        return reply == value or repr(reply)[:200]

    # Each reply to the owner is a large part of what a holder will queue for it.
    connections = [Connection(owner["client"]) for _ in range(READERS)]
    for connection in connections:
        connection.send(("GET", "blob"))
    with ThreadPoolExecutor(READERS) as pool:
        assert set(pool.map(read_and_close, connections)) == {True}


def test_a_small_write_never_passes_its_own_connections_large_one(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2)
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    # Large enough to wait for a turn, and small enough to leave room in the pipeline.
    large = os.urandom(1024) * (5 << 10)

    def overwrite(key):
        with Connection(owner["client"], timeout=120) as connection:
            for turn in range(4):
                small = b"%d" % turn
                connection.send(("SET", key, large), ("SET", key, small))
                assert [connection.read(), connection.read()] == ["OK", "OK"]
                assert connection.call("GET", key) == small

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(overwrite, "abcdefgh"))


def peak_mib(process):
    if "jemalloc" not in Path(f"/proc/{process['pid']}/maps").read_text():
        pytest.skip("a sanitizer's own memory would count")
    status = Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1024


def test_unread_replies_stay_within_a_small_memory(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "128MiB"})
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    value = os.urandom(1 << 20)
    with Connection(owner["client"], timeout=120) as late:
        late.call("SET", "blob", value)
        late.send(*[("GET", "blob")] * 200)
        # Connections take turns, so by the end the first has had all that it may.
        with Connection(owner["client"], timeout=120) as prompt:
            assert all(prompt.call("INCR", "turns") for _ in range(200))
        assert all(late.read() == value for _ in range(200))
    assert peak_mib(owner) < 128


def test_a_small_node_holds_a_long_pipeline_that_fits_its_memory(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "192MiB"})
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    key, value = "k" * 1000, os.urandom(1000)
    with Connection(owner["client"], timeout=120) as connection:
        connection.call("SET", key, value)
        connection.send(*[("GET", key)] * 50_000)
        assert all(connection.read() == value for _ in range(50_000))


def test_a_crowd_with_the_largest_values_stays_within_the_default_memory(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2)
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    # It takes its full size in memory, and little on disk.
    value = os.urandom(1024) * (16 << 10)

    def call(*words):
        with Connection(owner["client"], timeout=120) as connection:
            return connection.call(*words)

    with ThreadPoolExecutor(READERS) as pool:
        assert set(pool.map(lambda i: call("SET", f"blob:{i}", value), range(READERS))) == {"OK"}
        assert all(pool.map(lambda i: call("GET", f"blob:{i}") == value, range(READERS)))
        assert all(pool.map(lambda _: call("GET", "blob:63") == value, range(READERS)))
    assert peak_mib(owner) < 1024


def test_the_largest_value_stays_within_the_least_memory(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "64MiB"})
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    largest = os.urandom(512 << 10)
    with Connection(owner["client"], timeout=120) as connection:
        connection.call("SET", "blob", largest)
        for too_large in [
                ("SET", "blob", os.urandom(16 << 20)),
                ("SETRANGE", "blob", 15 << 20, "v"),
                ("RPUSH", "list", *[largest] * 60),
                ("EVAL", "redis.call('SET', KEYS[1], string.rep('v', 2^24))", 1, "blob"),
                ("EVAL", "for i = 1, 60 do redis.call('RPUSH', KEYS[1], ARGV[1]) end",
                 1, "list", largest)]:
            with pytest.raises(ReplyError, match="storage.memory"):
                connection.call(*too_large)
        assert connection.call("GET", "blob") == largest
    assert peak_mib(owner) < 64


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/large-values-pass-a-small-memory.md")
def test_a_standby_with_less_memory_than_its_primary_stays_within_it(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"dr:storage.memory": "64MiB"})
    owner = pair.process(pair.status("dr")["logs"][0]["owner"])
    pair.client("primary").call("SET", "blob", os.urandom(16 << 20))
    pair.wait_mirrored()
    assert peak_mib(owner) < 64


@pytest.mark.parametrize("keys", [1, 1_000_000])
def test_a_crowd_with_the_most_arguments_stays_within_memory_and_lets_others_by(start_pair, keys):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "256MiB"})
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    request = b"*1000001\r\n$3\r\nDEL\r\n"
    request += b"".join(b"$27\r\n{k}%024d\r\n" % (i % keys) for i in range(1_000_000))
    request += b"PING\r\n"
    value = os.urandom(200_000)

    def delete():
        with Connection(owner["client"], timeout=300) as connection:
            connection.socket.sendall(request)
            return connection.read(), connection.read()

    with Connection(owner["client"], timeout=300) as other, ThreadPoolExecutor(32) as pool:
        other.call("SET", "other", value)
        deletes = [pool.submit(delete) for _ in range(32)]
        most_ahead = 0
        while (done := sum(one.done() for one in deletes)) < len(deletes):
            assert other.call("GET", "other") == value
            most_ahead = max(most_ahead, sum(one.done() for one in deletes) - done)
            time.sleep(0.02)
    assert {one.result() for one in deletes} == {(0, "PONG")}
    assert most_ahead < 8
    assert peak_mib(owner) < 256


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/long-reads-pass-a-small-memory.md")
def test_a_crowd_that_reads_many_stored_keys_stays_within_a_small_memory(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "128MiB"})
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    keys = [f"{{k}}{i}" for i in range(12_000)]
    with Connection(owner["client"], timeout=120) as connection:
        for first in range(0, len(keys), 20):
            connection.call("MSET", *(word for key in keys[first:first + 20]
                                      for word in (key, os.urandom(1000))))
    pair.run("primary", "checkpoint")
    random.Random(1).shuffle(keys)

    def ask():
        with Connection(owner["client"], timeout=120) as connection:
            return [connection.call("EXISTS", *keys) for _ in range(4)]

    with ThreadPoolExecutor(32) as pool:
        for asking in [pool.submit(ask) for _ in range(32)]:
            asking.result()
    assert peak_mib(owner) < 128
