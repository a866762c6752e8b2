"""A cutover proves what it prints, or else leaves the source open."""

import shutil
import signal

import pytest

from harness import ClusterClient, Connection, wait_until
from harness.imports import CLOSING, CUTOVER, NEW_SCAN, OPERATORS_WORD, follow, is_closed
from harness.sources import Relay, Tripwire, call, fill, info

OVERFLOW = ["OVERFLOW", "FAIL", "INCRBY", "u8", "#9", -1]


@pytest.mark.parametrize("end", [signal.SIGUSR1, signal.SIGINT], ids=["cutover", "stop"])
def test_strings_that_changed_unreported_are_carried(target, servers, end):
    source = servers.start("redis")
    call(source, "SET", "grown", 1)
    follow(target, source)
    for key in ("made", "grown"):
        call(source, "BITFIELD", key, *OVERFLOW)
    target.end(end)
    target.assert_same_as(source)


def test_no_cutover_is_made_if_unreported_changes_cannot_be_ruled_out(target, servers):
    source = servers.start("redis")
    call(source, "DEBUG", "POPULATE", 5000)

    def overflow(data):
        if NEW_SCAN in data:
            call(source, "BITFIELD", "key:1", *OVERFLOW)
        return data

    with Relay(source, overflow) as relay:
        assert "BITFIELD" in target.run(relay.address, "--cutover", "--pause=1ms", expect=1)
    assert not is_closed(source)


@pytest.mark.parametrize("command", [("SET", "secret", 1), ("SET", "secret", 1, "EX", 9000),
                                     ("DEL", "secret-too")], ids=["lasting", "expiring", "deleted"])
def test_a_count_shows_a_key_whose_report_is_lost(target, servers, command):
    source = servers.start("redis")
    call(source, "SET", "secret-too", 1)

    def garble(data):
        return data.replace(b"secret", b"public") if b"invalidate" in data else data

    with Relay(source, replies=garble) as relay:
        follow(target, relay.address)
        call(source, *command)
        assert "has not reported all changes" in target.end(signal.SIGUSR1)
    target.assert_same_as(source)


def test_a_key_that_expires_in_the_pause_does_not_upset_the_count(target, servers):
    source = servers.start("redis")

    def expire():
        ClusterClient([source]).pipeline([("CLIENT", "UNPAUSE"), ("SET", "brief", 1, "PX", 100),
                                          ("CLIENT", "PAUSE", 60_000, "WRITE")])
        wait_until(lambda: call(source, "GET", "brief") is None)

    with Tripwire(source, CLOSING, expire) as relay:
        assert "has not reported" not in target.run(relay.address, *CUTOVER)
    target.assert_same_as(source)


def test_a_swap_is_seen_though_the_statistics_are_reset(target, servers):
    source = servers.start("redis")
    client = ClusterClient([source])
    client.pipeline([("SET", "price", "old"), ("SELECT", 1), ("SET", "price", "new")])
    follow(target, source + "/0")
    client.pipeline([("SWAPDB", 0, 1), ("CONFIG", "RESETSTAT")])
    target.end(signal.SIGUSR1)
    target.assert_same_as(source)


@pytest.mark.parametrize("database", [0, 1])
def test_only_a_flush_of_its_own_database_starts_an_import_again(target, servers, database):
    source = servers.start("redis")
    fill(ClusterClient([source]))
    follow(target, source + "/0")
    ClusterClient([source]).pipeline([("SELECT", database), ("FLUSHDB", "SYNC"), ("SET", "new", 1)])
    if database == 0:
        wait_until(lambda: not target.client.call("EXISTS", "hash"))
    assert ("flushed" in target.end(signal.SIGUSR1)) == (database == 0)
    target.assert_same_as(source)


def test_a_flush_in_the_quiet_second_is_seen(target, servers):
    source = servers.start("redis")
    call(source, "SET", "session", 1, "EX", 9000)

    def flush(data):
        if target.log.read_text().count("Compared") == 2:
            call(source, "FLUSHDB")
        return data

    with Relay(source, flush) as relay:
        follow(target, relay.address)
        # So the stop begins with a second comparison, which the flush comes after.
        call(source, "BITFIELD", "session", "GET", "u8", 0)
        assert "flushed" in target.end(signal.SIGINT, expect=1)


def test_a_stalled_harbor_keeps_no_source_closed(target, servers):
    source = servers.start("redis")
    nodes = [target.site.running[node["name"]] for node in target.site.processes("node")]

    def signal_harbor(number):
        for node in nodes:
            node.send_signal(number)

    with Tripwire(source, CLOSING, lambda: signal_harbor(signal.SIGSTOP)) as relay:
        target.launch(relay.address, "--cutover", "--pause", "8s")
        wait_until(lambda: b"client|unpause" in call(source, "INFO", "all"), "the reopening")
        call(source, "SET", "payment", 1)
        # It was the timer that reopened it, for the import still waits for Harbor.
        assert target.log.read_text().splitlines()[-1].startswith("Closing the source")
        signal_harbor(signal.SIGCONT)
        target.end(signal.SIGUSR1)
    target.assert_same_as(source)


def test_a_source_that_could_not_be_reopened_is_reopened_later(target, servers):
    source = servers.start("redis")

    def spoil():
        call(source, "CLIENT", "UNPAUSE")
        call(source, "BITFIELD", "unreported", *OVERFLOW)
        target.client.call("SET", "unreported", "a conflict")

    def lose_reopening(data):
        is_lost = "may still refuse" not in target.log.read_text()
        return data.replace(b"to-write\r\n$1\r\n0\r\n$", b"to-wrong\r\n$1\r\n0\r\n$", is_lost)

    with Tripwire(source, CLOSING, spoil) as near, Relay(near.address, lose_reopening) as relay:
        target.launch(relay.address, *CUTOVER)
        assert target.running.wait(120) == 1
    assert "may still refuse" in target.log.read_text()
    assert not is_closed(source)


def test_no_cutover_goes_into_a_cluster_that_was_made_anew(target, servers):
    source = servers.start("redis")
    call(source, "SET", "payment", 1)
    follow(target, source)
    target.running.send_signal(signal.SIGSTOP)
    for process in target.site.processes():
        target.site.kill(process["name"])
        shutil.rmtree(process["data_dir"])
    target.site.start_all()
    target.running.send_signal(signal.SIGUSR1)
    assert "has been made anew" in target.end(signal.SIGCONT, expect=1)
    assert not is_closed(source)
    target.run(source, *CUTOVER)
    target.assert_same_as(source)


def test_no_cutover_goes_into_a_former_primary(start_pair, servers):
    pair, source = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2), servers.start("redis")
    call(source, "SET", "payment", 1)
    with Tripwire(source, CLOSING, lambda: pair.run("primary", "switchover", "--to=dr")) as relay:
        done = pair.run("primary", "import", f"--from=redis://{relay.address}", *CUTOVER,
                        *OPERATORS_WORD, expect=1)
    assert "is no longer the primary" in done.stderr
    assert not is_closed(source)


def test_following_outlasts_a_source_that_is_busy_or_has_too_many_clients(target, servers):
    source = servers.start("redis", "--busy-reply-threshold", 10)
    follow(target, source + "/1")
    with Connection(source) as client:
        client.call("SELECT", 1)
        client.send(("EVAL", "while true do end", 0))
        target.wait_for("SELECT failed")
        call(source, "SCRIPT", "KILL")
        client.read()
        client.call("SET", "payment", 1)
        target.end(signal.SIGUSR1)

    source = servers.start("redis")
    follow(target, source)
    with Connection(source) as client:
        client.call("CONFIG", "SET", "maxclients", 1)
        client.call("SET", "refund", 1)
        target.wait_for("Scanning again")
        client.call("CONFIG", "SET", "maxclients", 500)
    target.end(signal.SIGUSR1)
    assert [target.client.call("GET", key) for key in ("payment", "refund")] == [b"1", b"1"]


def test_a_source_that_cannot_save_its_data_is_followed(target, servers):
    source = servers.start("redis", "--save", "9000 1")
    fill(ClusterClient([source]))
    shutil.rmtree(call(source, "CONFIG", "GET", "dir")[1])
    call(source, "BGSAVE")
    wait_until(lambda: info(source, "rdb_last_bgsave_status") == "err")
    target.run(source, *CUTOVER)
    target.assert_same_as(source)


@pytest.mark.parametrize("fate", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "stopped"])
def test_an_import_that_halts_in_its_pause_keeps_no_source_closed(target, servers, fate):
    source, halted = servers.start("redis"), []

    def halt_once_closed(data):
        if not halted and is_closed(source):
            halted.append(fate)
            target.running.send_signal(fate)
        return data

    with Relay(source, halt_once_closed) as relay:
        target.launch(relay.address, "--cutover", "--pause", "8s")
        wait_until(lambda: "has been reopened" in target.log.read_text(), "the reopening")
        assert not is_closed(source)
        assert b"client|unpause" in call(source, "INFO", "all")
        call(source, "SET", "payment", 1)
        if fate == signal.SIGSTOP:
            target.running.send_signal(signal.SIGCONT)
            if target.running.wait(120) != 0:
                # On a slow machine, no later try may fit in so short a pause.
                output = target.log.read_text()
                assert target.running.returncode == 1 and "did not cut over" in output, output
                assert not is_closed(source)
                target.run(relay.address, *CUTOVER)
            assert is_closed(source)
            target.assert_same_as(source)
