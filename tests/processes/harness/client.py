"""A small RESP2 client that hides nothing: it follows MOVED, and never repeats a command."""

import binascii
import socket


class ReplyError(Exception):
    """An error reply."""


def _encoded(word):
    return word if isinstance(word, bytes) else str(word).encode()


def slot_of(key):
    key = _encoded(key)
    tag, brace, _ = key.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if brace and tag else key, 0) % 16384


class Connection:
    """One connection. Bulk strings are bytes, simple strings are str, and errors are ReplyError."""

    def __init__(self, address, timeout=60, tls=None, auth=None):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self._file = self.socket.makefile("rb")
        if auth:
            self.call("AUTH", *auth)

    def send(self, *commands):
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            for word in map(_encoded, command):
                parts += [b"$%d\r\n" % len(word), word, b"\r\n"]
        self.socket.sendall(b"".join(parts))

    def read(self):
        """Returns the next reply; an error reply is returned, not raised."""
        line = self._file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode()
        if kind == b"-":
            return ReplyError(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if int(rest) < 0:
            return None
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        data = self._file.read(int(rest) + 2)
        if len(data) != int(rest) + 2:
            raise ConnectionError("the server closed the connection")
        return data[:-2]

    def call(self, *command):
        self.send(command)
        return _raised(self.read())

    def close(self):
        self._file.close()
        self.socket.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()


def _raised(reply):
    if isinstance(reply, ReplyError):
        raise reply
    return reply


class ClusterClient:
    """Sends each command to the node of its first argument. For one thread.

    A command whose connection breaks raises OSError, and may or may not have run.
    """

    MAX_REDIRECTS = 200

    def __init__(self, addresses, **connection_options):
        self._addresses = list(addresses)
        self._options = connection_options
        self._connections = {}
        self._owners = {}

    def call(self, *command, key=None):
        return self.pipeline([command], key=key)[0]

    def pipeline(self, commands, key=None, group=1):
        """Returns the replies in order, or raises the first error reply.

        Each `group` commands are one transaction, which a redirect sends again whole.
        """
        replies = [None] * len(commands)
        slots = [slot_of(command[1] if key is None else key) for command in commands]
        waiting = list(range(len(commands)))
        for _ in range(self.MAX_REDIRECTS):
            by_node = {}
            for index in waiting:
                by_node.setdefault(self._reach(slots[index]), []).append(index)
            waiting = []
            for address, indexes in by_node.items():
                answers = self._exchange(address, [commands[index] for index in indexes])
                for index, reply in zip(indexes, answers):
                    replies[index] = reply
                    if isinstance(reply, ReplyError) and str(reply).startswith("MOVED "):
                        self._owners[slots[index]] = str(reply).split()[2]
                        first = index - index % group
                        if first not in waiting[-group:]:
                            waiting += range(first, first + group)
            if not waiting:
                break
        return [_raised(reply) for reply in replies]

    def _reach(self, slot):
        for address in filter(None, [self._owners.get(slot), *self._addresses]):
            try:
                if address not in self._connections:
                    self._connections[address] = Connection(address, **self._options)
                return address
            except ConnectionError:
                continue
        raise ConnectionError("no node accepts connections")

    def _exchange(self, address, commands):
        connection = self._connections[address]
        try:
            connection.send(*commands)
            return [connection.read() for _ in commands]
        except OSError:
            self._connections.pop(address).close()
            raise

    def close(self):
        for connection in self._connections.values():
            connection.close()
        self._connections.clear()
