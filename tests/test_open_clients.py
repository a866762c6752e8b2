"""Known issues of the clients' port. The README describes each."""

import itertools
import statistics
import time

import pytest

from harness import Connection, slot_of

MIB = 1 << 20


def start(init_site, *settings):
    """Returns the address of the only log's owner."""
    words = [word for setting in settings for word in ("--set", setting)]
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1, *words).start_all()
    owner = site.status()["logs"][0]["owner"]
    return next(node["client"] for node in site.processes("node") if node["name"] == owner)


@pytest.mark.xfail(strict=True, reason="a page of HARBOR.LOG holds at least one entry, whole")
def test_a_page_of_the_log_keeps_to_the_limit_on_replies(init_site):
    address = start(init_site, "clients.max_reply_size=17MiB", "log.retention=10min")
    names = (bytes(pair) for pair in itertools.product(range(256), repeat=2))
    one, other = [name for name in names if slot_of(name) == slot_of(b"aa")][:2]
    with Connection(address) as connection:
        fields = [word for i in range(100_000) for word in (i.to_bytes(3, "big"), "")]
        connection.call("HSET", one, *fields)
        first = connection.call("HARBOR.POSITION", one)[1] + 1
        renamings = [("RENAME", one, other), ("RENAME", other, one)] * 3
        connection.send(("MULTI",), *renamings, ("EXEC",))
        assert [connection.read() for _ in range(8)][-1] == ["OK"] * 6
        page = connection.call("HARBOR.LOG", 0, first, 1000)
    least_effect_bytes = len(b"*4\r\n$4\r\nhset\r\n$2\r\naa\r\n$3\r\nabc\r\n$0\r\n\r\n")
    assert sum(len(effects) for _, _, effects in page) * least_effect_bytes <= 17 * MIB


@pytest.mark.xfail(strict=False, reason="reads of large values fill the log's places for reads")
def test_large_reads_hold_up_no_small_one(init_site):
    address = start(init_site)
    readers = [Connection(address) for _ in range(100)]
    with Connection(address) as small:
        small.call("MSET", "{k}large", bytes(16 * MIB), "{k}small", 1)
        seconds = []
        for _ in range(3):
            for reader in readers:
                reader.send(("GETRANGE", "{k}large", 0, 999))
            began = time.monotonic()
            small.call("GET", "{k}small")
            seconds.append(time.monotonic() - began)
            for reader in readers:
                reader.read()
    for reader in readers:
        reader.close()
    assert statistics.median(seconds) < 0.05
