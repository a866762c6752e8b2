"""Replies that a stock client would take for more than they mean, on running clusters."""

import base64
import json
import ssl
import subprocess
import urllib.error
import urllib.request

import pytest
from redis.cluster import RedisCluster

from harness import ROOT, Connection, ReplyError, slot_of, wait_until


@pytest.fixture
def mirrored(init_site):
    """A primary of four nodes with a log each, and its peer."""
    dr = init_site("dr", "--role", "standby", "--nodes", 3, "--code", "3x", "--logs", 4)
    primary = init_site("east", "--role", "primary", "--nodes", 4, "--logs", 4, "--peer", dr.config)
    dr.start_all()
    primary.start_all()
    wait_until(lambda: len({log["owner"] for log in primary.status()["logs"]}) == 4, "a balance")
    primary.wait_mirrored("dr")
    return primary


def owner_of(site, key):
    return site.status()["logs"][slot_of(key) * 4 // 16384]["owner"]


def addresses(site):
    return [node["client"] for node in site.processes("node")]


def test_ioredis_overdraws_no_watched_account_during_a_drain(mirrored):
    program = ["timeout", "120", "node", ROOT / "tests/processes/clients/io_redis_watch.js"]
    with subprocess.Popen([*program, addresses(mirrored)[0]], bufsize=1, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as ioredis:
        def step(*words):
            print(*words, file=ioredis.stdin)
            return json.loads(ioredis.stdout.readline())

        client = mirrored.client()
        read, unread = "{a}read", "{a}unread"
        for account in (read, unread):
            client.call("SET", account, 100)
            assert step("watch", account) == "OK"
        assert step("read", read) == "100"
        mirrored.run("nodes", "drain", owner_of(mirrored, "a"))

        client.call("DECRBY", read, 100)
        assert step("debit", read) is None
        # Were this read redirected, the debit would follow it to a node that watches nothing.
        assert "watched key has moved" in step("read", unread)
        assert [step(name, unread) for name in ("watch", "read", "debit")] == [
            "OK", "100", [[None, 0]]]
        assert client.call("MGET", read, unread) == [b"0", b"0"]


def test_no_node_counts_a_paused_peer_and_each_counts_a_running_one(mirrored):
    def counts(wait_ms):
        for address in addresses(mirrored):
            with Connection(address) as connection:
                yield connection.call("WAIT", 1, wait_ms)

    assert list(counts(60_000)) == [1] * 4
    mirrored.run("peer", "pause", "dr")
    wait_until(lambda: all("is paused" in json.dumps(log) for log in mirrored.status()["logs"]))
    mirrored.client().call("SET", "unshipped", 1)
    assert list(counts(200)) == [0] * 4


def test_no_wait_confirms_a_key_that_the_peers_copy_lacks(init_site):
    part = init_site("part", "--role", "standby", "--nodes", 3, "--code", "3x", "--logs", 1)
    primary = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1)
    part.start_all()
    primary.start_all().run("peer", "add", "part", "--prefix", "pay:")
    client = primary.client()

    def assert_unconfirmed():
        assert client.pipeline([("SET", "other", 1), ("HARBOR.WAIT", "other", 300),
                                ("WAIT", 1, 300)], key="other") == ["OK", 0, 0]
        with pytest.raises(ReplyError, match="drops this key"):
            client.call("HARBOR.WAIT", "other", "part", 0)

    wait_until(lambda: client.call("HARBOR.WAIT", "pay:1", 1000), "the peer")
    assert client.pipeline([("SET", "pay:1", 1), ("HARBOR.WAIT", "pay:1", 0),
                            ("WAIT", 1, 300)], key="pay:1") == ["OK", 1, 0]
    assert_unconfirmed()
    # The copy keeps its filter until it is seeded again.
    primary.run("peer", "set", "part", "--all-keys")
    wait_until(lambda: "old filter" in json.dumps(primary.status()), "the new setting")
    assert_unconfirmed()


def test_scans_miss_nothing_across_a_restart(mirrored):
    keys = sorted(b"pay:%d" % number for number in range(400))
    mirrored.client().pipeline([("SET", key, "paid") for key in keys])
    restarted, bystander = mirrored.processes("node")[:2]
    cluster = RedisCluster.from_url(f"redis://{bystander['client']}")
    cursor, found = "0", []

    def next_page():
        nonlocal cursor
        cursor, page = cluster.execute_command("HARBOR.SCAN", cursor, "COUNT", 30)
        found.extend(page)

    while len(found) < 150:
        next_page()
    mirrored.running[restarted["name"]].terminate()
    mirrored.running.pop(restarted["name"]).wait()
    mirrored.start(restarted)

    def scan_restarted():
        try:
            with Connection(restarted["client"]) as connection:
                return connection.call("SCAN", 0, "COUNT", 1000)
        except (ConnectionError, ReplyError):
            return None

    assert wait_until(scan_restarted, "an answer", interval=0.01)[1], "its log was yet to return"
    while cursor != b"0":
        next_page()
    assert sorted(found) == keys


def test_writes_go_on_behind_a_wait_on_the_same_connection(mirrored):
    mirrored.run("peer", "pause", "dr")
    wait_until(lambda: all("is paused" in json.dumps(log) for log in mirrored.status()["logs"]))
    nodes = {node["name"]: node["client"] for node in mirrored.processes("node")}
    client = mirrored.client()
    with Connection(nodes[owner_of(mirrored, "n")]) as shared:
        shared.send(*[("INCR", "n"), ("HARBOR.WAIT", "n", 0)] * 200)
        wait_until(lambda: client.call("GET", "n") == b"200", "all of the writes")
        mirrored.run("peer", "resume", "dr")
        assert [[shared.read(), shared.read()] for _ in range(200)] == [
            [number + 1, 1] for number in range(200)]


def test_a_secure_port_names_its_tls_port_and_logs_a_few_failed_logins(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--secure").start_all()
    node = site.processes("node")[0]
    tls = ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
    with Connection(node["client"], tls=tls) as connection:
        for name in ["admin", "misplaced password"] * 10:
            with pytest.raises(ReplyError, match="WRONGPASS"):
                connection.call("AUTH", name, "wrong guess")
        connection.call("AUTH", "admin", (site.tls_dir / "admin.password").read_text().strip())
        shards = connection.call("CLUSTER", "SHARDS")
    fields = [dict(zip(shard[3][0][::2], shard[3][0][1::2])) for shard in shards]
    assert {f"127.0.0.1:{shard[b'tls-port']}" for shard in fields} == set(addresses(site))

    basic = "Basic " + base64.b64encode(b"admin:wrong guess").decode()
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(urllib.request.Request(
            f"https://{node['http']}/metrics", headers={"Authorization": basic}), context=tls)

    log = (site.dir / f"{node['name']}.log").read_text()
    assert log.count("failed login from 127.0.0.1:") == 10 + 1
    assert "user admin" in log and "misplaced" not in log and "guess" not in log
