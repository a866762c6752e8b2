"""Reads of very large values hold up no small one."""

import select
from contextlib import ExitStack

import pytest

from harness import Connection

READERS = 200
# Half of the readers then need many seconds, however fast the machine.
READS_EACH = 60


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
        assert {reader.call("PING") for reader in readers} == {"PONG"}
        answered = select.poll()
        for reader in readers:
            reader.send(*[("GETRANGE", "{k}large", 0, 99)] * READS_EACH)
            answered.register(reader.socket, select.POLLIN)
        # By then the node has taken them all in.
        ready = dict(answered.poll(120_000))
        assert small.call("GET", "{k}small") == b"1"
        # In one line, all but the 64 that run at once would come first.
        assert len(answered.poll(0)) < READERS // 2
        assert {one.read() for one in readers if one.socket.fileno() in ready} == {bytes(100)}
