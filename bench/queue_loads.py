"""What one connection of queues.py does to a key of its own, and the replies that it expects."""

import heapq
import random

POOL = random.Random(0).randbytes(8 << 20).hex().encode()
Step = tuple[bytes, bytes]  # Requests, and their replies.


def array(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join([b"$%d\r\n%s\r\n" % (len(w), w) for w in words])


class Load:
    commands = 1  # In a step.
    exact = True  # Otherwise only the shape of the replies is known.

    def __init__(self, number: int) -> None:
        self.key = b"queue:%d" % number
        self.random = random.Random(number)
        self.salt = self.random.getrandbits(32)
        self.added = 0
        self.taken = 0

    def element(self, index: int, size: int = 100) -> bytes:
        start = (self.salt + index * 2654435761) % (len(POOL) - size)
        return POOL[start:start + size - 8] + b"%08x" % index

    def next_element(self, size: int = 100) -> bytes:
        self.added += 1
        return self.element(self.added - 1, size)

    def fill(self, count: int) -> Step:
        raise NotImplementedError

    def step(self) -> Step:
        raise NotImplementedError


class PushAndPop(Load):
    """LPUSH of 100 bytes, and RPOP."""

    commands = 2

    def fill(self, count: int) -> Step:
        request = array(b"LPUSH", self.key, *[self.next_element() for _ in range(count)])
        return request, b":%d\r\n" % (self.added - self.taken)

    def step(self) -> Step:
        request, reply = self.fill(1)
        self.taken += 1
        return (request + array(b"RPOP", self.key),
                reply + b"$100\r\n%s\r\n" % self.element(self.taken - 1))


class Append(Load):
    """XADD of 100 bytes. The stream starts empty."""

    exact = False

    def fill(self, count: int) -> Step:
        return b"", b""

    def step(self) -> Step:
        return array(b"XADD", self.key, b"*", b"body", self.next_element()), b"$3\r\n1-0\r\n"


class Add(Load):
    """ZADD of a new member of 32 bytes, at a random score."""

    def score(self) -> int:
        return self.random.getrandbits(48)

    def fill(self, count: int) -> Step:
        words = [word for _ in range(count)
                 for word in (b"%d" % self.score(), self.next_element(32))]
        return array(b"ZADD", self.key, *words), b":%d\r\n" % count

    def step(self) -> Step:
        return self.fill(1)


class Range(Add):
    """ZRANGEBYSCORE of five members, from a random score."""

    def score(self) -> int:
        return self.added

    def step(self) -> Step:
        first = self.random.randrange(self.added - 4)
        return (array(b"ZRANGEBYSCORE", self.key, b"%d" % first, b"+inf", b"LIMIT", b"0", b"5"),
                array(*[self.element(first + index, 32) for index in range(5)]))


class Priorities(Add):
    """ZADD at a random score, and ZPOPMIN."""

    commands = 2

    def __init__(self, number: int) -> None:
        super().__init__(number)
        self.heap: list[tuple[int, bytes]] = []

    def due(self) -> int:
        return super().score()

    def score(self) -> int:
        score = self.due()
        heapq.heappush(self.heap, (score, self.element(self.added, 32)))
        return score

    def step(self) -> Step:
        request, reply = self.fill(1)
        score, member = heapq.heappop(self.heap)
        return request + array(b"ZPOPMIN", self.key), reply + array(member, b"%d" % score)


class Timers(Priorities):
    """The same, with scores that rise as times do."""

    def due(self) -> int:
        return self.added + self.random.randrange(100)


LOADS: dict[str, type[Load]] = {"zadd": Add, "lpush+rpop": PushAndPop, "xadd": Append,
                                "range": Range, "timers": Timers, "priorities": Priorities}
