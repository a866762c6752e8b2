"""Lists, sets, sorted sets and streams answer as redis-server's do, wherever their log goes."""

from harness import wait_until
from harness.collection_commands import CollectionCommands
from harness.parity import Comparison, redis_cluster

UNORDERED = {"SMEMBERS", "SINTER", "SUNION", "SDIFF", "SPOP", "SRANDMEMBER", "ZRANDMEMBER"}
# The values of these depend on the moment or on how Redis stores a stream, or 7.0 miscounts them.
UNCOMPARED = [("$", name) for name in (
    b"idle", b"radix-tree-keys", b"radix-tree-nodes", b"lag", b"entries-read")]


def evened(reply):
    """Without dates, and with 0 for the score -0, which Redis keeps only in large sets."""
    kind, body = reply
    if isinstance(body, list):
        return kind, [None if index > 0 and body[index - 1] in UNCOMPARED else evened(item)
                      for index, item in enumerate(body)]
    if kind == ":" and 10**12 < int(body) < 10**13:
        return kind, "date"
    return kind, b"0" if body == b"-0" else body


def comparable(command, reply):
    if command[0] == "EVAL":
        command = command[4:]
    kind, body = evened(reply)
    if not isinstance(body, list):
        return kind, body
    if command[0] in ("SSCAN", "ZSCAN"):
        step = 2 if command[0] == "ZSCAN" else 1
        items = body[1][1]
        return body[0], sorted(items[at:at + step] for at in range(0, len(items), step))
    if command[0] == "XPENDING" and len(command) > 3:
        return [(*fields[:2], int(fields[2][1]) > 10**7, fields[3]) for _, fields in body]
    return kind, sorted(body) if command[0] in UNORDERED else body


def owner(pair, cluster):
    log = pair.status(cluster)["logs"][0]
    return log["last"] is not None and log["owner"]


def test_random_commands_get_the_same_replies_through_handoffs_and_a_promotion(
        start_pair, tmp_path):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    makers = {protocol: CollectionCommands(10 + protocol, protocol) for protocol in (2, 3)}

    def compare(cluster):
        """Yields the node that answered."""
        node = wait_until(lambda: owner(pair, cluster), "an owner")
        for protocol, make in makers.items():
            both = Comparison(pair.process(node)["client"], redis, protocol, comparable)
            both.check(make.reads_of_everything())
            for _ in range(40):
                both.check(make.pipeline(100))
                both.check([make.command()])
        return node

    with redis_cluster(tmp_path) as redis:
        for leave in (pair.stop, pair.kill):
            compare("primary")
            pair.run("primary", "checkpoint")
            former = compare("primary")
            leave(former)
            wait_until(lambda: owner(pair, "primary") not in (False, former), "an heir")
            pair.start(former)
        compare("primary")
        pair.wait_mirrored()
        pair.run("primary", "verify", "--peer", "dr")
        pair.kill(*pair.names("primary"))
        pair.run("dr", "promote", "--yes")
        compare("dr")
