import os
from concurrent.futures import ThreadPoolExecutor

from harness import Connection

READERS = 64


def test_many_clients_read_the_largest_values_from_tables_at_once(start_pair):
    pair = start_pair(logs=1, link_mbit=0, link_rtt_ms=2, settings={"storage.memory": "64MiB"})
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
