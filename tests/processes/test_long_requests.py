"""No request keeps a log, or its reads, from other clients."""

import socket

import pytest

from harness import Connection


@pytest.fixture
def owner(init_site):
    site = init_site("east", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1)
    name = site.start_all().status()["logs"][0]["owner"]
    return next(node["client"] for node in site.processes("node") if node["name"] == name)


def test_a_read_of_hours_ends_once_its_client_has_hung_up(owner):
    with Connection(owner) as client:
        client.call("SADD", "set", *range(50_000))
        client.send(("SINTER", *["set"] * 200_000))
        client.socket.shutdown(socket.SHUT_WR)
        assert "a long read was given up" in str(client.read())


def test_undoing_a_transactions_failed_scripts_counts_as_their_time(owner):
    failing = ("EVAL", "redis.call('HSET', KEYS[1], 'f', 1) return {err = 'no'}", 1, "hash")
    commands = [("MULTI",), ("HSET", "hash", *range(200_000)), *[failing, ("HLEN", "hash")] * 2000,
                ("EXEC",)]
    with Connection(owner) as client:
        client.send(*commands)
        assert "limit of 1000 ms" in str([client.read() for _ in commands][-1])
        assert client.call("EXISTS", "hash") == 0


def test_a_transaction_counts_the_deleted_fields_that_it_passes(owner):
    with Connection(owner, timeout=300) as client:
        client.call("HSET", "hash", *[word for field in range(100_000) for word in (field, 1)])
        commands = [("MULTI",), ("HDEL", "hash", *range(1, 100_000)), *[("HKEYS", "hash")] * 300,
                    ("EXEC",)]
        client.send(*commands)
        assert "may pass over at most" in str([client.read() for _ in commands][-1])
        assert client.call("HLEN", "hash") == 100_000
