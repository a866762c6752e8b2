"""A cutover closes the servers that lead its source, and those that could."""

import signal
import socket

import pytest

from harness import Connection, ReplyError, wait_until
from harness.failovers import Watched, succeeds
from harness.imports import CUTOVER, follow, is_closed
from harness.sources import call, info, make_replica


def test_a_primary_whose_replica_has_taken_over_is_not_closed(target, servers):
    old, new = servers.start_with_replica("redis")
    follow(target, old)
    call(new, "REPLICAOF", "NO", "ONE")
    call(new, "SET", "payment", 1)
    target.running.send_signal(signal.SIGUSR1)
    target.wait_for("has become a primary")
    assert not is_closed(old)
    call(old, "REPLICAOF", *new.split(":"))
    target.end(signal.SIGUSR1)
    assert target.client.call("GET", "payment") == b"1" and is_closed(new)


@pytest.mark.parametrize("has_password", [False, True])
def test_sentinel_tells_of_a_failover_from_before_the_import(target, servers, has_password):
    source = Watched(servers)
    source.prepare()
    # Sentinel cannot demote it now, as if that were still to come.
    call(source.leader, "ACL", "SETUSER", "default", "-slaveof", "-replicaof")
    source.promote()
    if has_password:
        call(source.sentinel, "ACL", "SETUSER", "default", ">secret")
    wait_until(lambda: len(call(source.leader, "CLIENT", "LIST", "TYPE", "pubsub")) > 0)
    target.launch(source.leader, *CUTOVER)
    target.wait_for("Sentinel does not take")
    assert not is_closed(source.leader) and "Read " not in target.log.read_text()


@pytest.mark.parametrize("channels, reason", [("&*", "out of touch with its Sentinels"),
                                              ("&__redis__:*", "lacks &__sentinel__:hello")])
def test_a_sentinel_that_is_not_heard_gives_no_consent(target, servers, channels, reason):
    source = servers.start("redis", "--user", "sentinel", "on", ">secret", "&*", "+@all")
    call(source, "ACL", "SETUSER", "default", "resetchannels", channels)
    with Connection(source, auth=["sentinel", "secret"]) as sentinel:
        sentinel.call("SUBSCRIBE", "__sentinel__:hello")
        target.launch(source, *CUTOVER)
        target.wait_for(reason)
        assert not is_closed(source)


@pytest.mark.parametrize("has_password", [False, True])
def test_a_watched_primary_whose_replica_is_down_is_cut_over(target, servers, has_password):
    source = Watched(servers)
    servers.kill(source.replica)
    if has_password:
        call(source.sentinel, "ACL", "SETUSER", "default", ">secret")
    output = target.run(source.leader.replace("127.0.0.1", "localhost"), *CUTOVER)
    assert has_password or f"{source.replica} could not be closed" in output


def test_a_replica_that_is_only_out_of_reach_holds_a_cutover_up(target, servers):
    primary, replica = servers.start_with_replica("redis")
    follow(target, primary)
    servers.kill(replica)
    wait_until(lambda: info(primary, "connected_slaves") == "0")
    with socket.create_server(("127.0.0.1", int(replica.split(":")[1]))) as broken_path:
        broken_path.settimeout(120)
        target.running.send_signal(signal.SIGUSR1)
        broken_path.accept()[0].close()
    assert "may have taken over" in target.end(signal.SIGUSR1)


def test_a_replica_that_has_died_holds_up_no_cutover(target, servers):
    primary, replica = servers.start_with_replica("redis")
    follow(target, primary)
    servers.kill(replica)
    assert f"{replica} could not be closed" in target.end(signal.SIGUSR1)


def test_the_source_stays_closed_after_a_failover_or_a_restart(target, servers):
    primary, replica = servers.start_with_replica("valkey")
    assert "would take writes after a restart" in target.run(primary, *CUTOVER)
    call(replica, "REPLICAOF", "NO", "ONE")
    saved = servers.start_from_file([])
    assert "CONFIG REWRITE" in target.run(saved, *CUTOVER)
    servers.restart(saved)
    for server in (replica, saved):
        with pytest.raises(ReplyError, match="NOREPLICAS"):
            call(server, "SET", "late", 1)


def test_a_source_with_only_a_file_of_users_stays_closed(target, servers, tmp_path):
    users = tmp_path / "users.acl"
    users.write_text("user shop on nopass ~* +@all -flushall\n")
    source = servers.start("redis", "--aclfile", users)
    rights = call(source, "ACL", "LIST")
    output = target.run(source, *CUTOVER)
    assert is_closed(source) and call(source, "ACL", "LIST") == rights
    servers.restart(source)
    for user in ("default", "shop"):
        with Connection(source, auth=[user, "any"]) as late:
            late.call("GET", "late")
            with pytest.raises(ReplyError, match="NOPERM"):
                late.call("SET", "late", 1)
    for command in output.split("send it too: ")[1].splitlines()[0].split(";"):
        call(source, *command.split())
    servers.restart(source)
    assert call(source, "ACL", "LIST") == rights


def test_a_closed_source_can_still_load_its_transactions(target, servers, tmp_path):
    (tmp_path / "users.acl").touch()
    source = servers.start("redis", "--aclfile", tmp_path / "users.acl", "--appendonly", "yes")
    with Connection(source) as application:
        for command in ("MULTI", "SET a 1", "SET b 1", "EXEC"):
            application.call(*command.split())
    target.run(source, *CUTOVER)
    servers.restart(source)
    wait_until(lambda: info(source, "loading") == "0")
    assert call(source, "DBSIZE") == 2


@pytest.mark.parametrize("lacking", ["primary", "replica"])
def test_a_source_that_a_restart_would_reopen_is_closed_only_on_the_operators_word(target, servers,
                                                                                   lacking):
    source = servers.start("redis") if lacking == "primary" else servers.start_from_file([])
    if lacking == "replica":
        make_replica(servers.start("redis"), of=source)
    target.word = ["--no-sentinel"]
    assert "add --will-stop-source" in target.run(source, *CUTOVER, expect=1)
    follow(target, source)
    assert "add --will-stop-source" in target.end(signal.SIGUSR1, expect=1)
    assert not is_closed(source)
    target.run(source, *CUTOVER, "--will-stop-source")
    assert is_closed(source)


def test_a_source_with_files_and_a_sentinel_needs_no_word(target, servers):
    source, replica = (servers.start_from_file(["repl-diskless-sync-delay 0"]) for _ in range(2))
    make_replica(replica, of=source)
    servers.start_sentinel(source)
    wait_until(lambda: b"cmdstat_publish" in call(source, "INFO", "commandstats"))
    target.word = []
    target.run(source, *CUTOVER)
    assert is_closed(source)


@pytest.mark.parametrize("hindrance", ["no PUBSUB", "locked, and a replica left", "cut off"])
def test_a_replaced_primary_is_not_closed_though_no_sentinel_is_asked(target, servers, hindrance):
    source = Watched(servers)
    source.prepare()
    wait_until(lambda: b"cmdstat_publish" in call(source.leader, "INFO", "commandstats"))
    call(source.leader, "ACL", "SETUSER", "default", "-slaveof", "-replicaof")
    source.promote()
    wait_until(lambda: len(call(source.leader, "CLIENT", "LIST", "TYPE", "pubsub")) > 0)
    if hindrance == "no PUBSUB":
        call(source.leader, "ACL", "SETUSER", "default", "-pubsub")
    elif hindrance == "cut off":
        servers.kill(source.sentinel)
    else:
        call(source.sentinel, "ACL", "SETUSER", "default", ">secret")
        make_replica(servers.start("redis"), of=source.leader)
    target.launch(source.leader, *CUTOVER)
    target.wait_for("Sentinel")
    assert not is_closed(source.leader)


def test_a_replica_that_vanishes_with_its_sentinel_holds_a_cutover_up(target, servers):
    source = Watched(servers)
    follow(target, source.leader)
    for server in (source.sentinel, source.replica):
        servers.kill(server)
    wait_until(lambda: info(source.leader, "connected_slaves") == "0")
    target.running.send_signal(signal.SIGUSR1)
    target.wait_for("may have taken over")
    assert not is_closed(source.leader)


def test_a_replaced_primary_that_kept_a_replica_is_not_closed(target, servers):
    source = Watched(servers)
    source.prepare()
    kept = servers.start("redis", "--replica-priority", 0)
    make_replica(kept, of=source.leader)
    for server in (source.leader, kept):
        call(server, "ACL", "SETUSER", "default", "-slaveof", "-replicaof")
    wait_until(lambda: all(trace in call(server, "INFO", "commandstats")
                           for trace in (b"cmdstat_subscribe", b"cmdstat_publish")
                           for server in (source.leader, kept)))

    def has_promoted():
        succeeds(source.sentinel, "SENTINEL", "FAILOVER", "main")  # It is refused while one runs.
        named = call(source.sentinel, "SENTINEL", "GET-MASTER-ADDR-BY-NAME", "main")
        return named == source.replica.encode().split(b":")

    wait_until(has_promoted)
    servers.kill(source.sentinel)
    target.launch(source.leader, *CUTOVER)
    target.wait_for("out of touch with its Sentinels")
    assert not is_closed(source.leader)


def test_a_replaced_primary_that_has_a_new_replica_is_not_closed(target, servers):
    source = Watched(servers)
    source.prepare()
    call(source.leader, "ACL", "SETUSER", "default", "-slaveof", "-replicaof")
    source.promote()
    servers.kill(source.sentinel)
    make_replica(servers.start("redis"), of=source.leader)
    target.word = ["--will-stop-source"]
    assert "no Sentinel speaks for" in target.run(source.leader, *CUTOVER, expect=1)
    assert not is_closed(source.leader)


def test_an_application_that_uses_pubsub_is_taken_for_no_sentinel(target, servers):
    primary, replica = servers.start_with_replica("redis")
    servers.kill(replica)
    make_replica(servers.start("redis"), of=primary)
    with Connection(primary) as application:
        application.call("CLIENT", "SETNAME", "application")
        application.call("SUBSCRIBE", "news")
        call(primary, "PUBLISH", "news", "hello")
    target.run(primary, *CUTOVER)
    assert is_closed(primary)


def test_the_operator_can_speak_for_sentinels_that_are_gone(target, servers):
    source = Watched(servers)
    wait_until(lambda: b"cmdstat_publish" in call(source.leader, "INFO", "commandstats"))
    for server in (source.sentinel, source.replica):
        servers.kill(server)
    target.run(source.leader, *CUTOVER, "--is-primary")
    assert is_closed(source.leader)


def test_a_cluster_of_one_shard_is_followed_through_a_failover(target, servers):
    old, new = (servers.start("valkey", "--cluster-enabled", "yes", "--repl-diskless-sync-delay", 0)
                for _ in range(2))
    port = int(old.split(":")[1])
    call(old, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
    call(new, "CLUSTER", "MEET", "127.0.0.1", port, port + 1000)
    wait_until(lambda: all(b"state:ok" in call(node, "CLUSTER", "INFO") for node in (old, new)))
    call(new, "CLUSTER", "REPLICATE", call(old, "CLUSTER", "MYID"))
    wait_until(lambda: b"master_link_status:up" in call(new, "INFO"))
    wait_until(lambda: b"slave" in call(old, "CLUSTER", "NODES"))
    follow(target, old)
    servers.kill(old)
    call(new, "CLUSTER", "FAILOVER", "TAKEOVER")
    target.wait_for("Following", times=2)
