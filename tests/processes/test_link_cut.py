import json
import os

from harness import wait_until

KEYS = 100
VALUE_BYTES = 50_000
ROUNDS = 10


def towards_dr(pair):
    return [log["peers"]["dr"] for log in pair.status("primary")["logs"]]


def test_a_cut_link_holds_the_log_and_a_healed_one_frees_it(start_pair):
    pair = start_pair(settings={"log.retention": "0"})
    client = pair.client("primary")
    pair.link("--cut")

    for _ in range(ROUNDS):
        values = {f"key:{i}": os.urandom(VALUE_BYTES) for i in range(KEYS)}
        assert client.pipeline([("SET", *item) for item in values.items()]) == ["OK"] * KEYS
    assert client.call("HARBOR.WAIT", "key:0", "dr", 100) == 0

    earlier = towards_dr(pair)
    wait_until(lambda: all(now["lag_ms"] > then["lag_ms"] + 1000
                           for now, then in zip(towards_dr(pair), earlier)), "lag to grow")
    assert [now["watermark"] for now in towards_dr(pair)] == [then["watermark"] for then in earlier]

    pair.run("primary", "checkpoint")
    held = pair.status("primary")["logs"]
    unshipped = 0
    for log in held:
        start = log["peers"]["dr"]["watermark"] + 1
        lines = pair.run("primary", "log", "read", "--log", log["id"], "--from", start).stdout
        unshipped += sum(len(json.loads(line)["effects"]) for line in lines.splitlines())
    assert unshipped == ROUNDS * KEYS
    backlog = 3 * ROUNDS * KEYS * VALUE_BYTES
    while_cut = pair.disk_bytes("primary")
    assert while_cut > backlog

    pair.link("--heal")
    pair.wait_mirrored()
    pair.assert_holds("dr", values)
    pair.run("primary", "checkpoint")
    assert pair.disk_bytes("primary") < while_cut - 0.9 * backlog
    below_first = pair.run("primary", "log", "read", "--log", 0, "--from", 1, expect=1)
    assert not below_first.stdout
