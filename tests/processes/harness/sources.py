"""Real Redis and Valkey servers to import from and export to, and a plain way to compare keys."""

import contextlib
import signal
import socket
import subprocess
import threading

from harness.client import ClusterClient, Connection
from harness.conda import conda_program
from harness.ports import PortRange
from harness.waiting import wait_until


class Servers:
    """The fixture `servers` makes one."""

    def __init__(self, folder):
        self._folder = folder
        self._ports = PortRange()
        self.processes = {}

    def start(self, kind, *settings, port_option="--port"):
        """`kind` is "redis" or "valkey". Yields the address."""
        port = self._ports.base + len(self.processes)
        folder = self._folder / str(port)
        folder.mkdir()
        program = "redis-server" if kind == "redis" else conda_program(*["valkey-server"] * 2)
        words = [program, "--port", 0, port_option, port, "--bind", "127.0.0.1", "--save", "",
                 "--cluster-port", port + 1000, "--enable-debug-command", "yes", "--dir", folder]
        with (folder / "log").open("w") as log:
            server = subprocess.Popen([str(word) for word in [*words, *settings]], stdout=log)
        self.processes[f"127.0.0.1:{port}"] = server

        def is_ready():
            assert server.poll() is None, (folder / "log").read_text()
            return "Ready to accept" in (folder / "log").read_text()

        wait_until(is_ready, f"{kind} to start")
        return f"127.0.0.1:{port}"

    def start_cluster(self):
        """Yields three primaries of Valkey, and a replica of the first."""
        nodes = [self.start("valkey", "--cluster-enabled", "yes", "--repl-diskless-sync-delay", 0)
                 for _ in range(4)]
        for i, node in enumerate(nodes):
            call(node, "CLUSTER", "SET-CONFIG-EPOCH", i + 1)
        for i, node in enumerate(nodes[:3]):
            call(node, "CLUSTER", "ADDSLOTSRANGE", i * 16384 // 3, (i + 1) * 16384 // 3 - 1)
            port = int(node.split(":")[1])
            for other in nodes[i + 1:]:
                call(other, "CLUSTER", "MEET", "127.0.0.1", port, port + 1000)
        wait_until(lambda: all(b"state:ok" in call(node, "CLUSTER", "INFO") for node in nodes))
        call(nodes[3], "CLUSTER", "REPLICATE", call(nodes[0], "CLUSTER", "MYID"))
        wait_until(lambda: b"master_link_status:up" in call(nodes[3], "INFO"))
        wait_until(lambda: all(b"slave" in call(node, "CLUSTER", "NODES") for node in nodes))
        return nodes

    def start_with_replica(self, kind):
        """Yields a primary and its replica."""
        nodes = [self.start(kind, "--repl-diskless-sync-delay", 0) for _ in range(2)]
        make_replica(nodes[1], of=nodes[0])
        return nodes

    def start_sentinel(self, primary):
        """It watches the primary as "main", and fails over only when it is told to."""
        settings = [f"sentinel monitor main {primary.replace(':', ' ')} 1",
                    "sentinel down-after-milliseconds main 600000"]
        sentinel = self.start_from_file(settings, "--sentinel")
        wait_until(lambda: call(sentinel, "SENTINEL", "REPLICAS", "main"), "Sentinel to start")
        return sentinel

    def start_from_file(self, settings, *options):
        """Starts a Redis that has a file of settings."""
        port = self._ports.base + len(self.processes)
        file = self._folder / f"{port}.conf"
        file.write_text("\n".join([f"port {port}", "bind 127.0.0.1", f"dir {self._folder}",
                                   f"logfile {port}.log", *settings, ""]))
        return self._run(f"127.0.0.1:{port}", ["redis-server", file, *options])

    def restart(self, address):
        self.kill(address)
        self._run(address, self.processes[address].args)

    def _run(self, address, words):
        self.processes[address] = subprocess.Popen(words)

        def answers():
            with contextlib.suppress(OSError):
                return call(address, "INFO")

        wait_until(answers, f"{address} to start")
        return address

    def kill(self, address):
        self.processes[address].kill()
        self.processes[address].wait()

    @contextlib.contextmanager
    def stalled(self, address):
        self.processes[address].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.processes[address].send_signal(signal.SIGCONT)

    def close(self):
        for address in self.processes:
            self.kill(address)
        self._ports.release()


def call(address, *command):
    with Connection(address) as connection:
        return connection.call(*command)


def info(address, name):
    """One line of INFO, or None."""
    lines = call(address, "INFO").decode().splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line).get(name)


def wait_replicating(replica, of):
    wait_until(lambda: info(replica, "master_link_status") == "up"
               and info(replica, "master_replid") == info(of, "master_replid")
               and "online" in (info(of, "slave0") or ""), f"{replica} to follow {of}")
    offset = int(info(of, "master_repl_offset"))
    wait_until(lambda: int(info(replica, "master_repl_offset")) >= offset, f"{replica} to catch up")


def make_replica(server, of):
    call(server, "REPLICAOF", *of.split(":"))
    wait_replicating(server, of)


def fill(client, large=0):
    """Gives a server keys of every type, with awkward values, and some with `large` elements."""
    commands = [
        ("SET", "", "empty name"), ("SET", "empty", ""), ("SET", b"\xff\r\n\0", b"\0\xfe\r\n"),
        ("SET", "number", -12), ("SET", "long", "x" * 70_000), ("SET", "timed", 1, "EX", 9000),
        ("HSET", "hash", "a", 1, "", "", b"\xff", "x" * 300), ("PEXPIREAT", "hash", 2**45),
        ("RPUSH", "list", "b", "a", "b", ""), ("SADD", "set", "a", ""), ("SADD", "ints", 1, 2, -3),
        ("ZADD", "zset", "inf", "a", "-inf", "b", 0.1, "c", 5e-300, "d", 2**53 + 2, "e"),
        *(("XADD", "stream", f"{i}-{i % 3}", "n", i, "n", "again") for i in range(1, 200)),
        ("XADD", "stream", f"{2**64 - 2}-7", "other", "x" * 5000, "", "y" * 100),
        ("XGROUP", "CREATE", "stream", "work", 0), ("XGROUP", "CREATE", "stream", "late", "$"),
        ("XREADGROUP", "GROUP", "work", "ann", "COUNT", 40, "STREAMS", "stream", ">"),
        ("XCLAIM", "stream", "work", "bob", 0, "2-2", "RETRYCOUNT", 7, "IDLE", 3_600_000),
        ("XGROUP", "CREATECONSUMER", "stream", "work", "idle"), ("XACK", "stream", "work", "1-1"),
        ("XDEL", "stream", "3-0", "100-1"), ("EXPIRE", "stream", 9000),
        ("XGROUP", "CREATE", "no-messages", "work", "$", "MKSTREAM"),
    ]
    for first in range(0, large, 500):
        names = [f"{i:0100}" for i in range(first, first + 500)]
        pairs = [word for i, name in enumerate(names) for word in (first + i / 7, name)]
        commands += [("HSET", "large-hash", *pairs), ("ZADD", "large-zset", *pairs),
                     ("RPUSH", "large-list", *names), ("SADD", "large-set", *names),
                     *(("XADD", "large-stream", "*", "name", name) for name in names)]
    if large:
        commands += [("EXPIRE", "large-list", 9000), ("XGROUP", "CREATE", "large-stream", "g", 0),
                     ("XREADGROUP", "GROUP", "g", "c", "STREAMS", "large-stream", ">")]
    by_key = {}
    for command in commands:
        key = command[{"XGROUP": 2, "XREADGROUP": -2}.get(command[0], 1)]
        by_key.setdefault(key, []).append(command)
    for key, its_commands in by_key.items():
        client.pipeline(its_commands, key=key)


def _named(pairs):
    return dict(zip(pairs[::2], pairs[1::2]))


def _stream(client, key):
    info = _named(client.call("XINFO", "STREAM", key, "FULL", "COUNT", 0, key=key))
    groups = [(group[b"name"], group[b"last-delivered-id"], group[b"entries-read"],
               [(message, owner, count) for message, owner, _, count in group[b"pending"]],
               [_named(consumer)[b"name"] for consumer in group[b"consumers"]])
              for group in map(_named, info[b"groups"])]
    names = [b"entries", b"length", b"last-generated-id", b"max-deleted-entry-id", b"entries-added"]
    return [info[name] for name in names], groups


_READS = {"string": (["GET"], bytes), "hash": (["HGETALL"], _named), "set": (["SMEMBERS"], sorted),
          "list": (["LRANGE", 0, -1], list), "stream": (["XLEN"], int),
          "zset": (["ZRANGE", 0, -1, "WITHSCORES"],
                   lambda pairs: list(zip(pairs[::2], map(float, pairs[1::2]))))}


def _scan(next_page):
    cursor, keys = next_page(0)
    while cursor != b"0":
        cursor, page = next_page(cursor)
        keys += page
    return keys


def _contents(client, keys):
    values, deadlines = {}, {}
    for first in range(0, len(keys), 2000):
        batch = keys[first:first + 2000]
        types = client.pipeline([("TYPE", key) for key in batch])
        reads = [_READS[kind][0] for kind in types]
        replies = client.pipeline([(read[0], key, *read[1:]) for key, read in zip(batch, reads)])
        deadlines.update(zip(batch, client.pipeline([("PEXPIRETIME", key) for key in batch])))
        for key, kind, reply in zip(batch, types, replies):
            values[key] = kind, _stream(client, key) if kind == "stream" else _READS[kind][1](reply)
    return values, deadlines


def contents_of_harbor(client):
    """Yields the values and the deadlines, by key."""
    return _contents(client, _scan(lambda at: client.call("HARBOR.SCAN", at, "COUNT", 5000)))


def contents_of(*primaries):
    """The same for a Redis or a Valkey."""
    keys = [key for node in primaries
            for key in _scan(lambda at: call(node, "SCAN", at, "COUNT", 5000))]
    client = ClusterClient(primaries)
    try:
        return _contents(client, keys)
    finally:
        client.close()


def assert_same(ours, theirs):
    """Harbor's date follows its machines' clocks in steps, and its keys' dates move with it."""
    (values, deadlines), (their_values, their_deadlines) = ours, theirs
    keys = values.keys() | their_values.keys()
    assert [key for key in keys if values.get(key) != their_values.get(key)][:10] == []
    assert [key for key in keys if abs(deadlines[key] - their_deadlines[key]) > 1000][:10] == []


class Relay:
    """Stands before a server, and passes each piece of data through one of two functions."""

    def __init__(self, server, requests=bytes, replies=bytes):
        self._server, self._requests, self._replies = server, requests, replies
        self._ports = PortRange()
        self._listener = socket.create_server(("127.0.0.1", self._ports.base))
        self.address = f"127.0.0.1:{self._ports.base}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        host, port = self._server.split(":")
        while True:
            try:
                near, _ = self._listener.accept()
            except OSError:
                return
            far = socket.create_connection((host, int(port)))
            for ends in ((near, far, self._requests), (far, near, self._replies)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink, edit):
        with source:
            try:
                while data := source.recv(1 << 20):
                    sink.sendall(edit(data))
                sink.shutdown(socket.SHUT_RDWR)
            except OSError:
                return

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self._ports.release()


class Tripwire(Relay):
    """It calls `action` once, before it passes on the nth `pattern`."""

    def __init__(self, server, pattern, action, nth=1):
        self._pattern, self._action, self._left = pattern, action, nth
        self._lock = threading.Lock()
        self._tripped = False
        super().__init__(server, self._watch)

    def _watch(self, data):
        if self._pattern in data:
            with self._lock:
                self._left -= 1
                if self._left == 0:
                    self._action()
                    self._tripped = True
        return data

    def __exit__(self, error, *_):
        super().__exit__()
        assert error or self._tripped, f"{self._pattern} never came"
