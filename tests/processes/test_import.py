"""`harbor import`, from real servers, through faults of the source, the target and the command."""

import contextlib
import re
import signal
import ssl
import threading
import time

import pytest

from harness import ClusterClient, ReplyError, wait_until
from harness.client import slot_of
from harness.imports import SMALL_SITE, Target, named_keys
from harness.sources import Tripwire, assert_same, call, contents_of_harbor, fill


@contextlib.contextmanager
def writing(*nodes):
    """Changes keys of every type until the source refuses. Yields the acknowledged counts."""
    script = """
        local n = redis.call('INCR', KEYS[1])
        local function key(name) return KEYS[1] .. name end
        redis.call('SET', key(n % 50), n, 'EX', 9000 + n)
        redis.call('DEL', key((n + 25) % 50))
        redis.call('HSET', key('h'), n % 9, n)
        redis.call('ZADD', key('z'), n, n % 9)
        redis.call(n % 2 == 0 and 'RPUSH' or 'LPOP', key('l'), 1)
        redis.pcall('XGROUP', 'CREATE', key('x'), 'g', 0, 'MKSTREAM')
        if n < 20 then redis.call('XADD', key('x'), n .. '-0', 'n', n) end
        redis.call('XCLAIM', key('x'), 'g', n % 3, 0, '1-0', 'FORCE')
        return n"""
    acknowledged, stop = {}, threading.Event()

    def write():
        client = ClusterClient(nodes)
        while not stop.wait(0.005):
            for key in ("{a}", "{b}", "{c}"):
                try:
                    acknowledged[key] = client.call("EVAL", script, 1, key, key=key)
                except ReplyError as error:
                    if "NOREPLICAS" in str(error):
                        return

    thread = threading.Thread(target=write)
    thread.start()
    try:
        wait_until(lambda: acknowledged.get("{c}", 0) > 20)
        yield acknowledged
    finally:
        stop.set()
        thread.join()


@pytest.mark.parametrize("kind", ["redis", "valkey"])
def test_every_type_is_carried_and_a_second_run_writes_nothing(target, servers, kind):
    source = servers.start(kind)
    fill(ClusterClient([source]), large=8000)
    call(source, "SET", "largest", "x" * 2**24)
    call(source, "DEBUG", "POPULATE", 50_000)
    assert "is the same here" in target.run(source)
    target.assert_same_as(source)
    [[_, _, idle_ms, _]] = target.client.call("XPENDING", "stream", "work", "-", "+", 9, "bob")
    assert 3_599_000 < idle_ms < 3_900_000
    assert ": 0 copied or deleted" in target.run(source)


@pytest.mark.parametrize("kind", ["redis", "valkey"])
def test_a_cutover_loses_no_acknowledged_write(target, servers, kind):
    source = servers.start(kind)
    fill(ClusterClient([source]))
    with writing(source) as acknowledged:
        output = target.run(source, "--cutover", "--pause", "20s")
    target.assert_same_as(source)
    assert {key: int(target.client.call("GET", key)) for key in acknowledged} == acknowledged
    with pytest.raises(ReplyError, match="NOREPLICAS"):
        call(source, "SET", "late", 1)
    call(source, *re.search("CONFIG SET.*", output)[0].split())
    call(source, "SET", "late", 1)


def test_keys_that_expire_while_they_are_copied_are_no_failure(target, servers):
    source = servers.start("redis")
    renew = "for i = 1, 3000 do redis.call('SET', i, ARGV[1], 'PX', 20 + i % 900) end"
    target.launch(source, "--follow", "--pause", "20s")
    target.wait_for("Following")
    for turn in range(60):
        call(source, "EVAL", renew, 0, turn)
        time.sleep(0.05)
    target.end(signal.SIGUSR1)


def test_a_large_key_that_keeps_changing_is_named_if_the_pause_is_too_short(target, servers):
    source = servers.start("redis")
    call(source, "RPUSH", "{a}l", *range(30_000))
    with writing(source) as acknowledged:
        assert '"{a}l" keeps changing' in target.run(source, "--cutover", "--pause=1ms", expect=1)
        before = acknowledged["{a}"]
        wait_until(lambda: acknowledged["{a}"] > before, "more writes")
        target.launch(source, "--follow", "--pause", "20s")
        target.wait_for("Following")
        target.end(signal.SIGUSR1)
    target.assert_same_as(source)


def test_a_cutover_is_exact_though_its_pause_ends_early(target, servers):
    source = servers.start("redis")
    fill(ClusterClient([source]))

    def slip_in():
        call(source, "CLIENT", "UNPAUSE")
        call(source, "SET", "slipped", 1)
        call(source, "XACK", "stream", "work", "2-2")
        call(source, "XGROUP", "CREATE", "new", "g", "$", "MKSTREAM")

    with Tripwire(source, b"\r\n1000000\r\n", slip_in) as relay:
        target.run(relay.address, "--cutover", "--pause", "20s")
    target.assert_same_as(source)


def test_a_cutover_that_fails_leaves_the_source_writable(target, servers):
    source = servers.start("redis")
    fill(ClusterClient([source]))

    def spoil():
        call(source, "CLIENT", "UNPAUSE")
        call(source, "SETRANGE", "huge", 2**24, "x")

    with Tripwire(source, b"\r\n1000000\r\n", spoil) as relay:
        output = target.run(relay.address, "--cutover", "--pause", "20s", expect=1)
    assert named_keys(output) == ["huge"]
    call(source, "SET", "late", 1)


def test_a_cluster_fails_over_and_reshards_during_the_import(target, servers):
    first, second, third, replica = servers.start_cluster()
    client = ClusterClient([first])
    fill(client)
    for tag in "abc":
        client.call("MSET", *(word for i in range(8000) for word in (f"{{{tag}}}:{i}", i)))
    with writing(first):
        target.launch(first, "--follow", "--pause", "20s")
        wait_until(lambda: b"cmdstat_scan" in call(third, "INFO", "all"), interval=0)
        target.running.send_signal(signal.SIGSTOP)
        call(replica, "CLUSTER", "FAILOVER")
        wait_until(lambda: call(first, "ROLE")[0] == b"slave", "the failover")
        target.running.send_signal(signal.SIGCONT)
        target.wait_for("Scanning again")

    slot, ids = slot_of("a"), {node: call(node, "CLUSTER", "MYID") for node in (second, third)}
    call(second, "CLUSTER", "SETSLOT", slot, "IMPORTING", ids[third])
    call(third, "CLUSTER", "SETSLOT", slot, "MIGRATING", ids[second])
    while keys := call(third, "CLUSTER", "GETKEYSINSLOT", slot, 4000):
        call(third, "MIGRATE", *second.split(":"), "", 0, 60_000, "KEYS", *keys)
        target.wait_for("is moving a slot")
    for node in (second, third):
        call(node, "CLUSTER", "SETSLOT", slot, "NODE", ids[second])
    client.call("DEL", "{a}:1")
    with writing(second):
        assert "Cut over" in target.end(signal.SIGUSR1)
    target.assert_same_as(replica, second, third)


FAULTS = {
    "flushed in the scan": (b"SCAN", 3, [("FLUSHALL",), ("SET", "after", 1)]),
    "flushed in the comparison": (b"$4\r\nSCAN\r\n$1\r\n0", 2, [("FLUSHALL",), ("SET", "a", 1)]),
    "deleted while it is read": (b"PEXPIRETIME\r\n$4\r\nhash", 1, [("DEL", "hash")]),
    "retyped while it is paged": (b"LRANGE\r\n$10\r\nlarge-list", 10, [("SET", "large-list", 1)]),
    "shrunk while it is paged": (b"HSCAN\r\n$10\r\nlarge-hash", 11, [
        ("EVAL", "for i, f in ipairs(redis.call('HKEYS', KEYS[1])) do "
                 "if i % 50 > 0 then redis.call('HDEL', KEYS[1], f) end end", 1, "large-hash")]),
}


@pytest.mark.parametrize("options", [[], ["--cutover", "--pause", "20s"]], ids=["once", "cutover"])
@pytest.mark.parametrize("fault", FAULTS)
def test_the_source_changes_at_a_bad_moment(target, servers, fault, options):
    pattern, nth, commands = FAULTS[fault]
    source = servers.start("redis")
    fill(ClusterClient([source]), large=12_000 if "paged" in fault else 0)
    call(source, "DEL", "large-set", "large-zset", "large-stream")
    call(source, "DEBUG", "POPULATE", 20_000 if "flushed" in fault else 1)
    with Tripwire(source, pattern, lambda: [call(source, *c) for c in commands], nth) as relay:
        target.run(relay.address, *options)
    target.assert_same_as(source)


def test_following_outlasts_lost_reports_and_a_node_of_the_target(target, servers):
    source = servers.start("valkey")
    fill(ClusterClient([source]))
    target.launch(source + "/0", "--follow")
    target.wait_for("Following")
    assert "only one import at a time" in target.run(source, expect=1)
    ClusterClient([source]).pipeline([("CLIENT", "KILL", "TYPE", "pubsub"), ("DEL", "hash")])
    wait_until(lambda: target.client.call("EXISTS", "hash") == 0)
    target.wait_for("Following", times=2)
    call(source, "SWAPDB", 0, 1)
    wait_until(lambda: target.client.call("EXISTS", "list") == 0)
    target.wait_for("Following", times=3)
    with writing(source):
        target.site.kill(target.site.processes("node")[0]["name"])
        assert "still being written" in target.end(signal.SIGINT, expect=1)
    target.launch(source + "/0", "--follow")
    target.wait_for("Following")
    assert "is the same here" in target.end(signal.SIGINT)
    target.assert_same_as(source)


@pytest.mark.parametrize("pattern, nth", [(b"XPENDING\r\n$12\r\nlarge-stream", 2),
                                          (b"$4\r\nSCAN\r\n$1\r\n0", 2)], ids=["part", "pass"])
def test_a_killed_import_is_run_again(target, servers, pattern, nth):
    source = servers.start("redis")
    fill(ClusterClient([source]), large=12_000)
    call(source, "DEL", "large-set", "large-zset", "large-hash")
    with Tripwire(source, pattern, lambda: target.running.kill(), nth) as relay:
        target.launch(relay.address)
        assert target.running.wait(120) == -signal.SIGKILL
        assert target.client.call("XLEN", "large-stream") > 0
        ClusterClient([source]).pipeline([("DEL", "hash", "large-list"), ("SET", "number", 5),
                                          ("XTRIM", "large-stream", "MAXLEN", 11_000)])
        target.run(relay.address)
    target.assert_same_as(source)


def test_keys_that_are_not_the_imports_own_need_consent(target, servers):
    source = servers.start("redis")
    ours = {"only-here": b"ours", "both": b"ours", "equal": b"1"}
    target.client.pipeline([("SET", *pair) for pair in ours.items()])
    call(source, "MSET", "both", 1, "equal", 1, "edited", 1, "dropped", 1, "kept", 1)
    output = target.run(source, expect=1)
    assert named_keys(output) == ["both"] and "has keys of its own" in output

    target.client.call("SET", "edited", ours.setdefault("edited", b"ours"))
    call(source, "DEL", "equal")
    assert named_keys(target.run(source, expect=1)) == ["both", "edited", "equal"]
    assert {key: target.client.call("GET", key) for key in ours} == ours
    target.run(source, "--replace")
    assert target.client.call("GETDEL", "only-here") == b"ours"
    target.assert_same_as(source)

    # After a success the keys are the cluster's, whatever becomes of the source.
    target.client.call("DEL", "dropped")
    call(source, "DEL", "kept")
    before = contents_of_harbor(target.client)
    assert named_keys(target.run(source, expect=1)) == ["dropped", "kept"]
    target.run(servers.start("redis"), "--replace")
    assert contents_of_harbor(target.client) == before


def test_what_cannot_be_carried_is_named(target, servers):
    source = servers.start("valkey")
    ClusterClient([source]).pipeline([
        ("SET", "fine", 1), ("SETRANGE", "huge", 2**24, "x"), ("SADD", "member", "x" * 70_000),
        ("SET", "k" * 70_000, 1), ("RPUSH", "element", "x" * (50 * 2**20)),
        ("HSET", "field", "a", 1, "b", 2), ("HEXPIRE", "field", 9000, "FIELDS", 1, "b"),
        ("SELECT", 3), ("SET", "elsewhere", 1)])
    assert "has keys in database 3" in target.run(source, expect=1)
    output = target.run(source + "/0", expect=1)
    assert named_keys(output) == ["element", "field", "huge", "k" * 200, "member"]
    target.run(source + "/3")
    assert sorted(contents_of_harbor(target.client)[0]) == [b"elsewhere", b"fine"]

    replica = servers.start("valkey", "--replicaof", *source.split(":"))
    assert "is a replica" in target.run(replica + "/3", expect=1)
    managed = servers.start("redis", "--rename-command", "CONFIG", "")
    assert "cannot cut over" in target.run(managed, "--cutover", expect=1)
    servers.processes[managed].kill()
    servers.processes[managed].wait()
    assert "no server answered" in target.run(managed, expect=1)
    for url in ("http://127.0.0.1:1", "redis://127.0.0.1:99999", f"redis://:secret@{source}"):
        assert "secret" not in target.run(url, expect=2)


def test_tls_and_passwords_on_both_sides(target, servers, tmp_path):
    tls = target.site.tls_dir
    member = tls / "members" / target.site.processes("node")[0]["name"]
    source = servers.start(
        "valkey", "--tls-cert-file", f"{member}.crt", "--tls-key-file", f"{member}.key",
        "--tls-ca-cert-file", tls / "ca.crt", "--requirepass", "other",
        "--user", "mover", "on", ">secret", "~*", "&*", "+@all", port_option="--tls-port")
    context = ssl.create_default_context(cafile=tls / "ca.crt")
    context.load_cert_chain(tls / "admin.crt", tls / "admin.key")
    ClusterClient([source], tls=context, auth=["other"]).call("SET", "k", "v")
    (password := tmp_path / "password").write_text("secret\n")
    target.site.run("user", "add", "--file", "app", "--access", "read-only",
                    "--password-file", password)
    no_auth = servers.start("redis", "--rename-command", "AUTH", "")
    assert "secret" not in target.run(no_auth, "--password-file", password, expect=1)
    options = ["--password-file", password, "--tls-cert", tls / "admin.crt",
               "--tls-key", tls / "admin.key", "--cutover", "--pause", "20s"]
    assert "verify failed" in target.run(f"rediss://mover@{source}", *options, expect=1)
    options += ["--tls-ca", tls / "ca.crt"]
    assert "WRONGPASS" in target.run(f"rediss://{source}", *options, expect=1)
    target.run(f"rediss://mover@{source}", *options)

    def read():
        with contextlib.suppress(ReplyError):
            return target.site.client(auth=["app", "secret"]).call("GET", "k")

    assert wait_until(read, "the user to be loaded") == b"v"


@pytest.mark.parametrize("hours", [-5, 5])
def test_a_key_keeps_its_time_to_live_though_the_clocks_differ(init_site, servers, hours):
    site = init_site("target", *SMALL_SITE)
    (site.dir / "skew").write_text(str(hours * 3_600_000))
    for process in site.processes():
        skewed = ["--clock-skew-file", site.dir / "skew"] if process["kind"] == "node" else []
        site.start(process, options=skewed)
    site.wait_serving()
    source = servers.start("redis")
    fill(ClusterClient([source]))
    Target(site).run(source)
    assert all(8800 < site.client().call("TTL", key) <= 9001 for key in ("timed", "stream"))


def test_another_harbor_is_followed_into_another_number_of_logs(target, init_site):
    old = init_site("old", *SMALL_SITE[:-1], 7).start_all()
    nodes = old.processes("node")
    fill(old.client(), large=6000)
    assert "cannot cut over" in target.run(nodes[0]["client"], "--cutover", expect=1)
    assert "itself" in target.run(target.site.processes("node")[1]["client"], expect=2)
    with writing(nodes[0]["client"]):
        target.launch(nodes[0]["client"], "--follow")
        target.wait_for("Following")
    old.kill(nodes[0]["name"])
    old.wait_serving()
    old.client().pipeline([("DEL", "hash"), ("XACK", "stream", "work", "2-2")])
    target.end(signal.SIGINT)
    assert_same(contents_of_harbor(target.client), contents_of_harbor(old.client()))
