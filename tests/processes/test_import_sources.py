"""An import spares its source's memory, and names what newer servers hold that Harbor cannot."""

import re
import signal

import pytest

from harness import ClusterClient, wait_until
from harness.imports import NEW_SCAN, named_keys
from harness.sources import Relay, Tripwire, call, contents_of_harbor, info, make_replica

MIB = 2**20
# Each makes 24 to 32 MiB.
SHAPES = {
    "strings": "for i = 1, 4000 do redis.call('SET', i, string.rep('x', 8000)) end",
    "long strings": "for i = 1, 3 do redis.call('SETRANGE', i, 10 * 2^20, i) end",
    "hashes": "for i = 1, 600 do redis.call('HSET', i % 200, i, string.rep('x', 50000)) end",
    "lists": "for i = 1, 64 do redis.call('RPUSH', i % 4, string.rep('x', 400000)) end",
    "growing messages": "for i = 1, 3000 do redis.call('XADD', 'events', '*', 'body', "
                        "string.rep('x', i > 2900 and 300000 or 9)) end",
}


def leave_free(source, count):
    call(source, "CONFIG", "SET", "maxmemory", int(info(source, "used_memory")) + count)


def start_filled(servers, shape, *settings):
    source = servers.start("redis", "--maxmemory-policy", "allkeys-lru", *settings)
    call(source, "EVAL", SHAPES[shape], 0)
    return source


@pytest.mark.parametrize("shape", SHAPES)
def test_a_nearly_full_source_evicts_nothing(target, servers, shape):
    source = start_filled(servers, shape)
    leave_free(source, 4 * MIB)
    target.run(source, "--cutover", "--pause", "60s")
    assert info(source, "evicted_keys") == "0"
    call(source, "CONFIG", "SET", "maxmemory", 0)
    target.assert_same_as(source)


@pytest.mark.parametrize("add, small, large, size", [
    ("'XADD', 'k', '*', 'body'", 55_000, 200, 100_000), ("'RPUSH', 'k'", 600, 400, 100_000)],
    ids=["stream", "compressed list"])
def test_elements_that_grow_unforeseen_cause_no_eviction(target, servers, add, small, large, size):
    source = servers.start("redis", "--maxmemory-policy", "allkeys-lru", "--list-compress-depth", 1)
    for count, value in ((small, "x"), (large, "x" * size), (1, "x")):
        call(source, "EVAL", f"for i = 1, {count} do redis.call({add}, ARGV[1]) end", 0, value)
    leave_free(source, 8 * MIB)
    target.run(source)
    assert int(info(source, "used_memory_peak")) <= int(info(source, "maxmemory"))


@pytest.mark.parametrize("hidden", [[], ["--rename-command", "CONFIG", ""]], ids=["told", "hidden"])
def test_a_limit_on_the_memory_of_clients_is_kept(target, servers, hidden):
    source = start_filled(servers, "strings", "--maxmemory-clients", "2mb", *hidden)
    target.run(source)
    assert hidden or info(source, "evicted_clients") == "0"
    assert len(contents_of_harbor(target.client)[0]) == 4000


def test_a_full_source_is_read_only_if_that_costs_no_key(target, servers):
    source = start_filled(servers, "strings")
    leave_free(source, MIB // 2)
    assert "could make it evict keys" in target.run(source, expect=1)
    call(source, "CONFIG", "SET", "maxmemory-policy", "noeviction", "maxmemory", MIB)
    target.run(source)
    assert len(contents_of_harbor(target.client)[0]) == 4000


@pytest.mark.parametrize("when", ["in a run", "between runs"])
def test_the_copies_of_evicted_keys_are_deleted_only_with_consent(target, servers, when):
    source = servers.start("redis", "--maxmemory-policy", "volatile-lru")
    call(source, "SET", "kept", 1)
    call(source, "SET", "evicted", 1, "EX", 9000)

    def evict():
        if when == "between runs":
            target.running.kill()
        call(source, "CONFIG", "SET", "maxmemory", 1)
        wait_until(lambda: info(source, "evicted_keys") == "1")
        call(source, "CONFIG", "SET", "maxmemory", 0)

    options = ["--cutover", "--pause", "60s", "--replace"]
    with Tripwire(source, NEW_SCAN, evict, nth=2) as relay:
        if when == "between runs":
            target.launch(relay.address, *options)
            assert target.running.wait(120) == -signal.SIGKILL
            wait_until(lambda: info(source, "evicted_keys") + info(source, "maxmemory") == "10")
        assert "has evicted 1 key" in target.run(relay.address, *options, expect=1)
        assert named_keys(target.run(relay.address, *options, expect=1)) == ["evicted"]
        assert target.client.call("GET", "evicted") == b"1"
        call(source, "SET", "still-open", 1)
        target.run(relay.address, *options, "--allow-evictions")
    target.assert_same_as(source)


def test_a_restart_between_runs_hides_no_eviction(target, servers):
    source = servers.start("redis", "--maxmemory-policy", "allkeys-lru")
    call(source, "SET", "gone", 1)
    target.launch(source, "--follow")
    target.wait_for("Following")
    target.end(signal.SIGKILL, expect=-signal.SIGKILL)
    servers.restart(source)
    assert named_keys(target.run(source, expect=1)) == ["gone"]


def test_evictions_from_before_the_import_do_not_count_at_a_failover(target, servers):
    old = servers.start("redis", "--repl-diskless-sync-delay", 0)
    new = servers.start("redis", "--maxmemory-policy", "allkeys-lru")
    call(new, "SET", "long-ago", 1)
    call(new, "CONFIG", "SET", "maxmemory", 1)
    wait_until(lambda: info(new, "evicted_keys") == "1")
    call(new, "CONFIG", "SET", "maxmemory", 0)
    make_replica(new, of=old)
    target.launch(old, "--follow")
    target.wait_for("Following")
    call(old, "FAILOVER")
    target.wait_for("Following", times=2)


def test_a_group_with_very_many_consumers_fits_the_sources_memory(target, servers):
    source = servers.start("redis")
    call(source, "XGROUP", "CREATE", "jobs", "g", 0, "MKSTREAM")
    call(source, "EVAL",
         "for i = 1, 80000 do redis.call('XGROUP', 'CREATECONSUMER', 'jobs', 'g', i) end", 0)
    leave_free(source, 2 * MIB)
    assert named_keys(target.run(source, expect=1)) == ["jobs"]
    assert int(info(source, "used_memory_peak")) <= int(info(source, "maxmemory"))
    leave_free(source, 64 * MIB)
    target.run(source)


# Debian has none of the versions below, so a relay makes Redis 7.0 answer as they do.

def test_a_set_whose_member_has_a_deadline_is_named(target, servers):
    source = servers.start("redis")
    ClusterClient([source]).pipeline([("SADD", "admins", "contractor"), ("SET", "fine", 1)])

    def as_in_8_12(data):
        """Both commands answer with a number for each member."""
        return data.replace(b"$12\r\nSPEXPIRETIME", b"$10\r\nSMISMEMBER")

    with Relay(source, as_in_8_12) as relay:
        output = target.run(relay.address, expect=1)
    assert named_keys(output) == ["admins"] and "a member has a deadline" in output


def test_a_stream_with_a_released_message_is_named(target, servers):
    source = servers.start("redis")
    ClusterClient([source]).pipeline([
        ("XADD", "jobs", "1-1", "n", 1), ("XGROUP", "CREATE", "jobs", "g", 0),
        ("XREADGROUP", "GROUP", "g", "", "STREAMS", "jobs", ">")])

    def as_after_xnack(data):
        return re.sub(rb"(1-1\r\n\$0\r\n\r\n):\d+", rb"\1:-1", data)

    with Relay(source, replies=as_after_xnack) as relay:
        assert named_keys(target.run(relay.address, expect=1)) == ["jobs"]
    target.run(source)
    target.assert_same_as(source)


def test_a_user_who_would_not_hear_of_all_keys_cannot_follow(target, servers, tmp_path):
    source = servers.start("redis", "--user", "mover", "on", ">secret", "~pay*", "&*", "+@all")
    (password := tmp_path / "password").write_text("secret\n")
    options = ["--password-file", password, "--cutover", "--pause", "60s"]

    def as_in_8_10(data):
        return re.sub(rb"(?<=redis_version:)[\d.]+", lambda old: b"8.10.".ljust(len(old[0]), b"0"),
                      data)

    with Relay(source, replies=as_in_8_10) as relay:
        assert "may not read" in target.run(f"mover@{relay.address}", *options, expect=1)
        call(source, "ACL", "SETUSER", "mover", "%R~*")
        target.run(f"mover@{relay.address}", *options)


@pytest.mark.parametrize("add, has_scripts", [
    ("'RPUSH', 'k'", True), ("'RPUSH', 'k'", False), ("'XADD', 'k', '*', 'body'", True)])
def test_a_run_of_very_large_elements_causes_no_eviction(target, servers, add, has_scripts):
    source = servers.start("redis", "--maxmemory-policy", "allkeys-lru")
    for count, value in ((1000, "x"), (12, "x" * 2 * MIB), (1000, "x")):
        call(source, "EVAL", f"for i = 1, {count} do redis.call({add}, ARGV[1]) end", 0, value)
    if not has_scripts:
        call(source, "ACL", "SETUSER", "default", "-@scripting")
    leave_free(source, 8 * MIB)
    if not has_scripts:
        assert "refuses to measure them" in target.run(source, expect=1)
    target.run(source, *([] if has_scripts else ["--allow-evictions"]))
    assert info(source, "evicted_keys") == "0"


@pytest.mark.parametrize("scripts", ["+@scripting", "-@scripting"])
def test_an_element_that_cannot_fit_is_named(target, servers, scripts):
    source = servers.start("redis", "--maxmemory-policy", "allkeys-lru")
    call(source, "HSET", "k", "f", "x" * 12 * MIB)
    call(source, "ACL", "SETUSER", "default", scripts)
    leave_free(source, 4 * MIB)
    output = target.run(source, expect=1)
    assert info(source, "evicted_keys") == "0"
    assert "too little free memory" in output


def test_a_source_that_refuses_polls_for_lack_of_memory_is_still_followed(target, servers):
    source, is_full = servers.start("redis"), []
    answer = b"*3\r\n$9\r\nsubscribe\r\n$20\r\n__redis__:invalidate\r\n:1\r\n"

    def as_redis_8(data):
        return data.replace(answer, b"-OOM command not allowed\r\n") if is_full else data

    with Relay(source, replies=as_redis_8) as relay:
        target.launch(relay.address, "--follow")
        target.wait_for("Following")
        is_full.append(True)
        call(source, "SET", "late", 1)
        target.end(signal.SIGINT)
    target.assert_same_as(source)
