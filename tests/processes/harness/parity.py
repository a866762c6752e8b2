"""Sends the same commands to Harbor and to redis-server, and compares the replies."""

import contextlib
import socket
import subprocess

from harness.ports import PortRange
from harness.waiting import wait_until


class Server:
    """A connection whose replies keep their type markers, so that those are compared too."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), 60)
        self._file = self.socket.makefile("rb")

    def run(self, commands):
        parts = []
        for command in commands:
            words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
            parts += [b"*%d\r\n" % len(words), *(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)]
        self.socket.sendall(b"".join(parts))
        return [self.read() for _ in commands]

    def read(self):
        line = self._file.readline()
        assert line.endswith(b"\r\n"), "the connection closed"
        kind, rest = chr(line[0]), line[1:-2]
        if kind in "+-:_,#" or rest == b"-1":
            return kind, rest
        if kind in "$=":
            return kind, self._file.read(int(rest) + 2)[:-2]
        return kind, [self.read() for _ in range(int(rest) * (2 if kind == "%" else 1))]


class Comparison:
    """Two connections to each server, so that one can disturb what the other watches.

    `comparable(command, reply)` removes what Redis leaves open.
    """

    def __init__(self, harbor_address, redis_address, protocol, comparable):
        self._comparable = comparable
        self._pairs = [(Server(harbor_address), Server(redis_address)) for _ in range(2)]
        self._queued = []
        for pair in self._pairs:
            for server in pair:
                assert server.run([("HELLO", protocol)])[0][0] == "*%"[protocol - 2]

    def check(self, commands, connection=0):
        ours, theirs = (server.run(commands) for server in self._pairs[connection])
        for index, (command, mine, real) in enumerate(zip(commands, ours, theirs)):
            context = f"the last of {commands[:index + 1][-12:]}"
            assert self._view(command, mine) == self._view(command, real), context
            if real == ("+", b"QUEUED"):
                self._queued.append(command)
            elif command[0] in ("EXEC", "DISCARD"):
                self._queued = []

    def _view(self, command, reply):
        if command[0] == "EXEC" and isinstance(reply[1], list):
            return [self._comparable(*both) for both in zip(self._queued, reply[1], strict=True)]
        return self._comparable(command, reply)


@contextlib.contextmanager
def redis_cluster(folder):
    """Yields the address of a redis-server that has all slots."""
    ports = PortRange()
    process = subprocess.Popen(
        ["redis-server", "--bind", "127.0.0.1", "--port", str(ports.base), "--save", "",
         "--cluster-enabled", "yes", "--cluster-port", str(ports.base + 1)],
        cwd=folder, stdout=subprocess.DEVNULL)

    def answer(*command):
        return subprocess.run(["redis-cli", "-p", str(ports.base), *command],
                              capture_output=True, text=True).stdout

    try:
        wait_until(lambda: "OK" in answer("CLUSTER", "ADDSLOTSRANGE", "0", "16383"), "redis-server")
        wait_until(lambda: "cluster_state:ok" in answer("CLUSTER", "INFO"), "its slots")
        yield f"127.0.0.1:{ports.base}"
    finally:
        process.kill()
        process.wait()
        ports.release()
