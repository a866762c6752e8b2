"""The client port's guards, on a node with TLS, users and small limits."""

import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Connection, ReplyError, wait_until

MIB = 2**20
USERS = {"reader": "read-only", "writer": "read-write", "root": "admin"}
MAX_CONNECTIONS = 30


class Port:
    """The client port of the node that owns the only log."""

    def __init__(self, pair):
        self.pair = pair
        self.tls = ssl.create_default_context()
        for authority in pair.dir.rglob("ca.crt"):
            self.tls.load_verify_locations(authority)
        self.opened = []

    def owner(self):
        def served():
            log = self.pair.status("primary")["logs"][0]
            return log["last"] is not None and log["owner"]

        return wait_until(served, "an owner")

    def find(self):
        self.address = self.pair.process(self.owner())["client"]

    def connect(self, user="writer"):
        login = user and (user, f"password of {user}")
        self.opened.append(Connection(self.address, tls=self.tls, auth=login))
        return self.opened[-1]

    def connect_without_tls(self):
        self.opened.append(Connection(self.address))
        return self.opened[-1]


def info(connection, field):
    lines = connection.call("INFO").decode().splitlines()
    return int(dict(line.split(":", 1) for line in lines if ":" in line)[field])


def assert_closed(connection):
    """Reads to the end of the stream; a connection left open fails with a timeout."""
    try:
        while connection.socket.recv(MIB):
            pass
    except (ConnectionError, ssl.SSLError):
        pass


@pytest.fixture(scope="module")
def module_port(start_module_pair):
    pair = start_module_pair(dr=14, logs=1, link_rtt_ms=2, settings={
        "clients.max_connections": MAX_CONNECTIONS, "clients.buffer_size": "32MiB",
        "clients.login_timeout": "4s", "clients.stall_timeout": "5s",
        "clients.idle_timeout": "8s"})
    pair.down()
    for name, access in USERS.items():
        secret = pair.dir / f"{name}.password"
        secret.write_text(f"password of {name}\n")
        pair.run("primary", "user", "add", "--file", name, "--access", access, "--local",
                 "--password-file", secret)
    config = pair.config("primary")
    config.write_text(config.read_text().replace("clients = false", "clients = true"))
    return Port(pair.up())


@pytest.fixture
def port(module_port):
    module_port.find()
    yield module_port
    while module_port.opened:
        module_port.opened.pop().close()


def test_each_user_can_do_only_what_it_may(port):
    stranger, reader, writer, root = (port.connect(user) for user in (None, *USERS))
    for connection, command, error in [
            (stranger, ("GET", "k"), "NOAUTH"), (stranger, ("AUTH", "root", "guess"), "WRONGPASS"),
            (reader, ("SET", "k", "v"), "NOPERM"), (writer, ("HARBOR.LOG", 0, 1, 1), "NOPERM")]:
        with pytest.raises(ReplyError, match=error):
            connection.call(*command)
    assert writer.call("SET", "k", "v") == "OK"
    assert reader.call("GET", "k") == b"v"
    last = root.call("HARBOR.POSITION", "k")[1]
    entries = root.call("HARBOR.LOG", 0, max(1, last - 5), 10)
    assert [[b"set", b"k", b"v", 0]] in [effects for _, _, effects in entries]
    assert root.call("CLIENT", "KILL", "USER", "reader") == 1
    assert_closed(reader)
    assert "password of" not in port.pair.log_of(port.owner())


def test_a_quiet_connection_is_probed_before_a_firewall_would_forget_it(port):
    client = port.connect().socket
    ends = [f"{address[1]:04X}" for address in (client.getpeername(), client.getsockname())]

    def ticks_to_probe():
        for line in Path("/proc/net/tcp").read_text().splitlines():
            _, local, remote, _, _, timer, *_ = line.split()
            if [local[-4:], remote[-4:]] == ends and timer.startswith("02:"):
                return int(timer[3:], 16)

    assert wait_until(ticks_to_probe, "the node's keepalive timer", timeout=5) <= 60 * 100


def test_a_client_without_tls_runs_nothing(port):
    plain = port.connect_without_tls()
    plain.send(("AUTH", "writer", "password of writer"), ("SET", "plain", "v"))
    assert_closed(plain)
    assert port.connect().call("GET", "plain") is None


def test_oversized_requests_get_a_prompt_error_and_write_nothing(port):
    client = port.connect()
    client.socket.sendall(b"*3\r\n$3\r\nSET\r\n$3\r\nbig\r\n$%d\r\n" % (16 * MIB + 1))
    assert "16 MiB" in str(client.read())
    client.socket.sendall(b"v" * (16 * MIB + 1) + b"\r\n")
    with pytest.raises(ReplyError, match="64 KiB"):
        client.call("SET", "k" * (64 * 1024 + 1), "v")
    with pytest.raises(ReplyError, match="32 MiB|33554432"):
        client.call("MSET", "{big}1", b"v" * 16 * MIB, "{big}2", b"v" * 16 * MIB)
    assert client.call("EXISTS", "big", "{big}1", "{big}2") == 0

    longest_key = "k" * 64 * 1024
    assert client.call("SET", longest_key, b"v" * 16 * MIB) == "OK"
    assert client.call("GET", longest_key) == b"v" * 16 * MIB
    with pytest.raises(ReplyError, match="reply would exceed"):
        client.call("MGET", *[longest_key] * 100)


def test_large_writes_beyond_the_nodes_buffer_take_turns(port):
    def write(number):
        return port.connect().call("SET", f"large:{number}", bytes([number]) * 12 * MIB)

    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(write, range(6))) == ["OK"] * 6
    assert port.connect().call("GET", "large:5") == b"\x05" * 12 * MIB


def test_a_pipeline_may_be_sent_whole_before_any_reply_is_read(port):
    client = port.connect()
    client.call("SET", "piped", "v" * 100)
    client.send(*[("GET", "piped"), ("INCR", "piped:n")] * 100_000)
    for number in range(1, 100_001):
        assert (client.read(), client.read()) == (b"v" * 100, number)


def test_clients_that_do_not_read_are_bounded_and_dropped(port):
    polite = port.connect()
    polite.call("SET", "bait", b"v" * 4 * MIB)
    for _ in range(5):
        port.connect().send(*[("GET", "bait")] * 1000)
    held = []

    def all_dropped():
        held.append(info(polite, "client_buffer_bytes"))
        assert polite.call("INCR", "polite") == len(held)
        return info(polite, "connected_clients") == 1

    wait_until(all_dropped, "the deaf clients to be dropped")
    # They asked for 20 GB. The bound is the buffer, and one connection's output and largest reply.
    assert 4 * MIB < max(held) < (32 + 64 + 64 + 8) * MIB
    assert info(polite, "client_buffer_bytes") < MIB


def test_a_large_pipeline_finishes_while_others_never_read(port):
    reader = port.connect()
    value = b"v" * MIB
    reader.call("SET", "bait", value)
    for _ in range(19):
        port.connect().send(*[("GET", "bait")] * 100)
    wait_until(lambda: info(reader, "client_buffer_bytes") > 32 * MIB, "a full buffer")
    reader.send(*[("GET", "bait")] * 100)
    assert all(reader.read() == value for _ in range(100))


def test_a_trickle_cannot_keep_the_buffer_from_others(port):
    other, hog = port.connect(), port.connect()
    hog.send(("MULTI",), *[("SET", "hog", b"v" * 12 * MIB)] * 3)
    assert [hog.read() for _ in range(4)] == ["OK", "QUEUED", "QUEUED", "QUEUED"]
    hog.socket.sendall(b"*2\r\n$4\r\nECHO\r\n$1000000\r\n")
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(other.call, "SET", "other", b"v" * 4 * MIB)
        with pytest.raises(OSError):
            wait_until(lambda: hog.socket.sendall(b"x"), "the hog to be dropped")
        assert writing.result() == "OK"
    assert other.call("EXISTS", "hog") == 0


def test_replies_behind_a_wait_cannot_keep_the_buffer_from_others(port):
    other, hog = port.connect(), port.connect()
    other.call("SET", "hoard", b"v" * 12 * MIB)
    # There is only one peer, so this wait never ends.
    hog.send(("WAIT", 2, 0), ("MGET", *["hoard"] * 3))
    wait_until(lambda: info(other, "client_buffer_bytes") > 32 * MIB, "a full buffer")
    assert other.call("SET", "other", b"v" * 4 * MIB) == "OK"
    assert_closed(hog)


def test_silent_clients_are_dropped_but_a_waiting_one_is_not(port):
    waiting = port.connect()
    waiting.send(("WAIT", 2, 0))
    no_handshake, no_login = port.connect_without_tls(), port.connect(None)
    half_sent, idle = port.connect(), port.connect()
    half_sent.socket.sendall(b"*2\r\n$3\r\nGET\r\n")
    started = time.monotonic()
    for connection in (no_handshake, no_login, half_sent, idle):
        assert_closed(connection)
    assert time.monotonic() - started > 7
    other = port.connect()
    assert info(other, "connected_clients") == 2
    waiting.close()
    wait_until(lambda: info(other, "connected_clients") == 1, "the waiter's end to be noticed")


def test_a_full_node_drops_strangers_before_it_refuses_users(port):
    first = port.connect()
    wait_until(lambda: info(first, "connected_clients") == 1, "earlier clients to go")
    for _ in range(2 * MAX_CONNECTIONS):
        port.connect_without_tls()
    users = [first] + [port.connect() for _ in range(MAX_CONNECTIONS - 1)]
    with pytest.raises(ReplyError, match="max number of clients reached"):
        port.connect()
    assert {user.call("PING") for user in users} == {"PONG"}


def test_a_clean_stop_answers_every_write_that_it_made(port):
    client = port.connect()
    replies = []

    def count_until_closed():
        try:
            while True:
                client.send(*[("INCR", "stopping")] * 50)
                for _ in range(50):
                    replies.append(client.read())
        except OSError as error:
            assert not isinstance(error, socket.timeout)

    owner = port.owner()
    with ThreadPoolExecutor(1) as pool:
        counting = pool.submit(count_until_closed)
        wait_until(lambda: len(replies) > 500, "some writes")
        port.pair.stop(owner)
        counting.result()
    counts = [reply for reply in replies if isinstance(reply, int)]
    assert counts == list(range(1, len(counts) + 1))
    assert all(str(reply).startswith("MOVED") for reply in replies[len(counts):])
    port.find()
    assert port.connect().call("GET", "stopping") == b"%d" % len(counts)
    port.pair.start(owner)
