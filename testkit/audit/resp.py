"""A small Redis Cluster client that never repeats a write."""

import binascii
import random
import socket
import ssl
from dataclasses import dataclass
from typing import Any

SLOTS = 16384
Address = tuple[str, int]
Command = tuple[str | bytes | int, ...]


@dataclass(frozen=True)
class ErrorReply:
    text: str


class LoginRefused(Exception):
    """The user or the password is wrong, so trying again is useless."""


@dataclass(frozen=True)
class Site:
    """One cluster. Its name is the one that its peer knows it by."""

    name: str
    seeds: list[Address]
    tls: ssl.SSLContext | None
    login: tuple[str, str] | None
    timeout: float


def slot_of(tag: str) -> int:
    return binascii.crc_hqx(tag.encode(), 0) % SLOTS


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host.strip("[]"), int(port)


def first_error(replies: list[Any]) -> str:
    for reply in replies:
        if isinstance(reply, ErrorReply):
            return reply.text
        if isinstance(reply, list) and (text := first_error(reply)):
            return text
    return ""


class Connection:
    def __init__(self, site: Site, address: Address) -> None:
        self._socket = socket.create_connection(address, min(site.timeout, 2))
        self._socket.settimeout(site.timeout)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if site.tls:
            self._socket = site.tls.wrap_socket(self._socket, server_hostname=address[0])
        self._input = self._socket.makefile("rb")
        if site.login and (error := first_error(self.exchange(("AUTH", *site.login)))):
            self.close()
            raise LoginRefused(f"{site.name}: {error}")
        if site.login:
            # Or a following user would read the primary when it means the standby.
            self.exchange(("HARBOR.LOCAL",))

    def close(self) -> None:
        self._input.close()
        self._socket.close()

    def exchange(self, *commands: Command) -> list[Any]:
        parts = []
        for command in commands:
            parts.append(b"*%d\r\n" % len(command))
            for word in command:
                data = word if isinstance(word, bytes) else str(word).encode()
                parts.append(b"$%d\r\n%b\r\n" % (len(data), data))
        self._socket.sendall(b"".join(parts))
        return [self._reply() for _ in commands]

    def _reply(self) -> Any:
        line = self._input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, body = line[:1], line[1:-2]
        if kind == b"+":
            return body
        if kind == b"-":
            return ErrorReply(body.decode(errors="replace"))
        number = int(body)
        if kind == b":":
            return number
        if number < 0:
            return None
        if kind == b"*":
            return [self._reply() for _ in range(number)]
        data = self._input.read(number + 2)
        if len(data) != number + 2:
            raise ConnectionError("closed")
        return data[:-2]


class Client:
    """For one thread. An OSError means that the outcome is unknown.

    A client keeps to a node until that node fails or redirects it, as stock clients do. That is
    how an owner that was paused and replaced gets its chance to give a stale answer.
    """

    def __init__(self, site: Site) -> None:
        self.site = site
        self._owners: dict[int, Address] = {}
        self._connections: dict[Address, Connection] = {}

    def send(self, slot: int, *commands: Command) -> list[Any]:
        """Sends the commands once, on the connection that this slot last used."""
        address = self._owners.setdefault(slot, random.choice(self.site.seeds))
        try:
            if address not in self._connections:
                self._connections[address] = Connection(self.site, address)
            replies = self._connections[address].exchange(*commands)
        except OSError:
            del self._owners[slot]
            if address in self._connections:
                self._connections.pop(address).close()
            raise
        error = first_error(replies)
        if error.startswith("MOVED"):
            self._owners[slot] = parse_address(error.split()[2])
        elif error.startswith("CLUSTERDOWN"):
            del self._owners[slot]
        if address not in self._owners.values():
            self._connections.pop(address).close()
        return replies

    def ask(self, slot: int, *commands: Command) -> list[Any]:
        """Sends commands that change nothing, and follows redirections."""
        for _ in range(3):
            replies = self.send(slot, *commands)
            if not first_error(replies).startswith("MOVED"):
                break
        return replies
