"""Keys of every type under seeded random writes, and all that a client can read of them."""

import contextlib

from harness.client import ReplyError
from harness.collection_commands import CollectionCommands


def _undated(reply, without):
    """Dates that Harbor chose are good to about 100 ms."""
    if isinstance(reply, list):
        return [None if index > 0 and reply[index - 1] in without else _undated(item, without)
                for index, item in enumerate(reply)]
    return "date" if isinstance(reply, int) and 10**12 < reply < 10**13 else reply


class RandomKeys:
    def __init__(self, seed):
        self._make = CollectionCommands(seed, seed)
        self._text, self._hash = b"{%d}\xff\x00text" % seed, b"{%d}\r\nhash" % seed
        self._keys = [*self._make.keys, f"{{{seed}}}lex", self._text, self._hash]

    def _command(self):
        pick, text, hash_ = self._make.pick, self._text, self._hash
        return self._make.rarely([self._make.well_formed()], [
            ["SET", text, b"\xfe" * pick([3, 300])], ["APPEND", text, "more"],
            ["SETRANGE", text, pick([1, 400]), "part"], ["DEL", pick(self._keys)],
            ["HSET", hash_, pick("abc"), pick("xy"), b"\xff", ""], ["HDEL", hash_, pick("abc")],
            ["EXPIRE", pick(self._keys), pick([1, 2]) * 10**6 + 5000],
            ["PERSIST", pick(self._keys)],
        ], 0.2)

    def _run(self, client, commands):
        # Within a transaction, an error is only a reply.
        wrapped = [each for command in commands for each in (["MULTI"], command, ["EXEC"])]
        return [reply[0] for reply in client.pipeline(wrapped, key=self._text, group=3)[2::3]]

    def write(self, client, count):
        client.call("EXISTS", self._text)
        # Some are refused, and the others still run.
        with contextlib.suppress(ReplyError):
            client.pipeline([self._command() for _ in range(count)], key=self._text)

    def read(self, client, without=()):
        client.call("EXISTS", self._text)
        found = {}
        for key in self._keys:
            life, members, *replies = self._run(client, [
                ["TTL", key], ["SMEMBERS", key], ["GET", key], ["HGETALL", key],
                ["LRANGE", key, 0, -1], ["LINDEX", key, -2], ["ZRANGE", key, 0, -1, "WITHSCORES"],
                ["XINFO", "STREAM", key, "FULL", "COUNT", 0]])
            replies += [life // 10**6, sorted(members) if isinstance(members, list) else None]
            found[key] = _undated([r for r in replies if not isinstance(r, ReplyError)], without)
        return found
