"""What waits confirm through other nodes, and what they cost other clients."""

import itertools
import os
import socket
from contextlib import suppress

import pytest
import redis

from harness import Connection, ReplyError, slot_of, wait_until


@pytest.fixture
def sites(init_site):
    dr = init_site("dr", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 3)
    primary = init_site("primary", "--role", "primary", "--nodes", 3, "--logs", 3,
                        "--peer", dr.config, "--set", "clients.stall_timeout=2s")
    dr.start_all()  # A new primary serves only once its peer has answered.
    return primary.start_all(), dr


def owners(site):
    """The client address of each log's owner, once they all differ."""
    addresses = {node["name"]: node["client"] for node in site.processes("node")}
    found = [addresses.get(log["owner"]) for log in site.status()["logs"]]
    return found if len(set(found) - {None}) == len(found) else None


def test_wait_covers_a_write_through_another_node(sites):
    primary, dr = sites
    primary.wait_mirrored("dr")
    elsewhere = wait_until(lambda: owners(primary), "a log on each node")[-1]
    primary.run("peer", "set", "dr", "--rate", "20KiB/s")
    assert slot_of("b") < 16384 // 3
    for _ in range(4):
        primary.client().call("SET", "{b}large", os.urandom(2 << 20))
    primary.client().call("SET", "b", "paid")
    with Connection(elsewhere) as connection:
        confirmed = connection.call("WAIT", 1, 2000)
    assert (confirmed, dr.client().call("GET", "b")) in [(0, None), (0, b"paid"), (1, b"paid")]


def test_a_wait_does_not_overtake_its_redirected_write(sites):
    primary, _ = sites
    primary.wait_mirrored("dr")
    tries = itertools.count()

    # A node that is slow to hear of the write is not waited for.
    def is_held():
        key = f"{{b}}{next(tries)}"
        owner, _, other = wait_until(lambda: owners(primary), "a log on each node")
        with Connection(other) as stale, Connection(owner) as fresh, suppress(ReplyError):
            with suppress(ReplyError):
                stale.call("SET", key, "paid")
            return [fresh.call("HARBOR.WAIT", name, 1000) for name in (key, "{b}")] == [0, 1]

    wait_until(is_held)


def test_a_half_sent_request_behind_a_wait_times_out(sites):
    host, port = sites[0].processes("node")[0]["client"].split(":")
    with socket.create_connection((host, port), timeout=30) as connection:
        connection.sendall(b"WAIT 2 0\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$8388608\r\nhalf")
        assert connection.recv(1) == b""


def test_redis_py_reads_client_info(sites):
    host, port = sites[0].processes("node")[0]["client"].split(":")
    assert redis.Redis(host, port, client_name="pay").client_info()["name"] == "pay"
