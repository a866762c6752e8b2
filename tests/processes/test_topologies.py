"""Three clusters in a chain and a ring, and two whose link changes a byte."""

import asyncio
import os
import ssl
import threading

from harness import harbor_json, wait_until

COUNTERS = [f"counter:{number}" for number in range(40)]


def small_site(init_site, name, role, *more):
    return init_site(name, "--role", role, "--code", "3x", "--nodes", 4, "--logs", 2,
                     "--set", "log.retention=0", *more)


def count(site):
    """Increments each counter ten times. An entry that came twice would set one back."""
    return site.client().pipeline([("INCR", key) for key in COUNTERS * 10])[-1]


def assert_reaches(sites, total):
    """Each site ships to the next."""
    for source, peer in zip(sites, sites[1:]):
        source.wait_mirrored(peer.name)
        values = peer.client().pipeline([("GET", key) for key in COUNTERS])
        assert values == [b"%d" % total] * len(COUNTERS)
        source.run("verify", "--peer", peer.name)


def test_a_chain_closes_into_a_ring_that_any_cluster_can_lead(init_site):
    east = small_site(init_site, "east", "primary").start_all()
    north = small_site(init_site, "north", "standby").start_all()
    west = small_site(init_site, "west", "standby").start_all()
    east.run("peer", "add", "north")
    north.run("peer", "add", "west")
    assert_reaches([east, north, west], count(east))

    west.run("peer", "add", "east")
    count(east)
    north.kill(north.status()["logs"][0]["owner"])
    assert_reaches([east, north, west, east], count(east))

    east.run("switchover", "--to", "north")
    assert count(north) == 40
    assert_reaches([north, west, east, north], 40)

    # No entry is held for a cluster that wrote it, so all three can trim.
    for site in (east, north, west):
        held = [log["last"] for log in site.status()["logs"]]

        def trimmed():
            site.run("checkpoint")
            return all(log["first"] > last for log, last in zip(site.status()["logs"], held))

        wait_until(trimmed, f"{site.name} to trim")


class FaultyProxy:
    """Stands in a link, with both clusters' keys, and replaces `old` with `new` as it passes."""

    def __init__(self, source, sink, old, new):
        self._change = (old, new)
        self._as_sink = self._context(ssl.PROTOCOL_TLS_SERVER, sink, source)
        self._as_source = self._context(ssl.PROTOCOL_TLS_CLIENT, source, sink)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._servers = []

    @staticmethod
    def _context(protocol, own, other):
        context = ssl.SSLContext(protocol)
        member = own.tls_dir / "members" / f"{own.name}-0"
        context.load_cert_chain(f"{member}.crt", f"{member}.key")
        context.load_verify_locations(other.tls_dir / "ca.crt")
        return context

    def forward(self, port, to_port):
        async def relay(reader, writer):
            far = await asyncio.open_connection("127.0.0.1", to_port, ssl=self._as_source)
            await asyncio.gather(self._copy(reader, far[1]), self._copy(far[0], writer),
                                 return_exceptions=True)

        listening = asyncio.start_server(relay, "127.0.0.1", port, ssl=self._as_sink)
        self._servers.append(asyncio.run_coroutine_threadsafe(listening, self._loop).result())

    async def _copy(self, reader, writer):
        try:
            while data := await reader.read(1 << 20):
                writer.write(data.replace(*self._change))
        finally:
            writer.close()

    async def _close(self):
        for server in self._servers:
            server.close()
        relays = asyncio.all_tasks() - {asyncio.current_task()}
        for relay in relays:
            relay.cancel()
        await asyncio.gather(*relays, return_exceptions=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        asyncio.run_coroutine_threadsafe(self._close(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


def test_verify_names_the_key_that_differs_in_one_byte(init_site, ports):
    # Random bytes do not compress, so the proxy sees them as they are.
    value = os.urandom(1000)
    changed = value[:500] + bytes([value[500] ^ 1]) + value[501:]
    dr = small_site(init_site, "dr", "standby")
    links = {ports.base + number: int(node["link"].split(":")[1])
             for number, node in enumerate(dr.processes("node"))}
    text = dr.config.read_text()
    for front, port in links.items():
        line = f"\nport = {port}\n"
        text = text.replace(line, f'{line}link_address = "127.0.0.1:{front}"\n')
    dr.config.write_text(text)
    primary = small_site(init_site, "primary", "primary", "--peer", dr.config)

    with FaultyProxy(primary, dr, value, changed) as proxy:
        for front, port in links.items():
            proxy.forward(front, port)
        dr.start_all()
        primary.start_all()
        assert_reaches([primary, dr], count(primary))

        primary.client().call("SET", "payment", value)
        primary.wait_mirrored("dr")
        assert dr.client().call("GET", "payment") == changed
        report = harbor_json("verify", "-c", primary.config, "--peer", "dr", expect=1)
    assert [key for log in report["logs"] for key in log["differing"]] == [{"key": "payment"}]
