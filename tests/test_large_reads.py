"""Reads of very large values hold up no small one."""

import select
from contextlib import ExitStack

import pytest

from harness import Connection

READERS = 200


@pytest.mark.parametrize("flushed", [False, True], ids=["buffered", "in-tables"])
def test_large_reads_hold_up_no_small_one(init_site, flushed):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "{k}large", bytes(16 << 20))
    if flushed:
        site.run("checkpoint")
    site.client().call("SET", "{k}small", 1)
    owner = site.status()["logs"][0]["owner"]
    address = next(node["client"] for node in site.processes("node") if node["name"] == owner)

    with ExitStack() as stack:
        small, *readers = (stack.enter_context(Connection(address, timeout=120))
                           for _ in range(1 + READERS))

        def answered_before_a_small_read():
            answered = select.poll()
            for reader in readers:
                reader.send(("GETRANGE", "{k}large", 0, 999))
                answered.register(reader.socket, select.POLLIN)
            assert small.call("GET", "{k}small") == b"1"
            count = len(answered.poll(0))
            assert {reader.read() for reader in readers} == {bytes(1000)}
            return count

        # A busy machine may keep this process from looking in time, so one fair round is enough.
        assert any(answered_before_a_small_read() < READERS // 2 for _ in range(10))
