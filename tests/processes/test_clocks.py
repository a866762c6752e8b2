"""Wrong clocks do no harm, and `status` names them."""

import time

from harness import wait_until

DAY_MS = 86_400_000


def skew(pair, names, ms):
    for name in names:
        (pair.dir / f"{name}.clock-skew").write_text(str(ms))


def advice(pair, cluster, topic):
    return "".join(a["problem"] for a in pair.status(cluster)["advice"] if a["topic"] == topic)


def assert_keys_expire_on_time(client):
    deadline = int(time.time()) + 3600
    client.call("SET", "session", 1, "EXAT", deadline)
    assert client.call("EXPIRETIME", "session") == deadline
    assert 3500 < client.call("TTL", "session") <= 3600
    assert abs(int(client.call("TIME", key="session")[0]) - time.time()) < 60
    client.call("SET", "lock", 1, "PX", 200)
    wait_until(lambda: client.call("GET", "lock") is None, "the lock to expire")


def test_a_site_that_jumps_a_day_and_restarts_keeps_its_keys_and_is_named(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    client, nodes = pair.client("primary"), pair.names("primary")
    client.call("SET", "lease", "held", "EX", 3600)
    skew(pair, nodes[:1], DAY_MS)
    named = wait_until(lambda: advice(pair, "primary", "clock"), "advice on the clock")
    assert nodes[0] in named and nodes[1] not in named and "ahead" in named

    skew(pair, nodes, DAY_MS)
    pair.kill(*nodes)
    pair.start(*nodes)
    client = pair.client("primary")
    assert client.call("GET", "lease") == b"held"
    assert_keys_expire_on_time(client)
    wait_until(lambda: advice(pair, "dr", "peer-clock"), "the standby to notice")


def test_logs_written_a_day_ahead_work_once_the_clocks_are_corrected(start_pair):
    pair = start_pair(dr=14, logs=1, link_rtt_ms=2)
    nodes = pair.names("primary")
    pair.kill(*nodes)
    for process in pair.processes("primary", "node"):
        (pair.dir / process["data_dir"] / "clock").unlink(missing_ok=True)  # As after a boot.
    skew(pair, nodes, DAY_MS)
    pair.start(*nodes)
    client = pair.client("primary")
    client.call("SET", "lease", "held", "EX", 3600)
    assert client.call("EXPIRETIME", "lease") > time.time() + 86_400

    skew(pair, nodes, 0)
    wait_until(lambda: client.call("EXPIRETIME", "lease") < time.time() + 3601, "the date to step")
    wait_until(lambda: not advice(pair, "primary", "clock"), "every node to follow")
    assert_keys_expire_on_time(client)
    assert client.call("HARBOR.WAIT", "session", "dr", 0) == 1
    assert pair.client("dr").call("EXPIRETIME", "session") == client.call("EXPIRETIME", "session")
