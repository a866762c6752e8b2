"""up, down, start, log read, and bad requests."""

import base64
import json
import os
import subprocess

import pytest

from harness import HARBOR, Connection, ReplyError, wait_until


def pids(pair):
    return {process["name"]: process["pid"] for process in pair.processes()}


def entries(pair, cluster, log, *args):
    lines = pair.run(cluster, "log", "read", "--log", log, *args).stdout.splitlines()
    return [json.loads(line) for line in lines]


def test_up_lists_its_processes_and_is_mirroring_when_it_returns(shared_pair):
    base = shared_pair.ports.base
    assert shared_pair.process("dr-3").items() >= {
        "cluster": "dr", "kind": "node", "data_dir": str(shared_pair.dir / "dr-3"),
        "client": f"127.0.0.1:{base + 103}", "http": f"127.0.0.1:{base + 1103}"}.items()
    counts = [len(shared_pair.processes(kind=kind)) for kind in ("node", "etcd", "link")]
    assert counts == [22, 6, 1]

    before = shared_pair.link_stats()
    client = shared_pair.client("primary")
    client.call("SET", "noise", os.urandom(100_000))
    assert client.call("HARBOR.WAIT", "noise", "dr", 60_000) == 1
    after = shared_pair.link_stats()
    assert after["bytes_to_dr"] >= before["bytes_to_dr"] + 100_000
    assert after["bytes_to_primary"] > before["bytes_to_primary"]


def test_the_standby_can_be_promoted_as_soon_as_up_returns(start_pair):
    # On so long a link, the first entries arrive well after the standby's first answer.
    pair = start_pair(primary=3, dr=14, link_rtt_ms=400)
    pair.link("--cut")
    pair.run("dr", "promote", "--yes")


def test_up_waits_for_no_landing_stream_of_a_former_standby(start_pair):
    pair = start_pair(primary=3, dr=14)
    pair.run("primary", "switchover", "--to", "dr")
    pair.down()
    assert "Still waiting" not in pair.harbor("up", "--dir", pair.dir).stdout


def test_log_read_is_binary_safe_and_the_same_on_both_sides(shared_pair):
    client = shared_pair.client("primary")
    key, value = 'a "key"\n', bytes(range(256))
    client.call("SET", key, value)
    log, last = client.call("HARBOR.POSITION", key)
    shared_pair.wait_mirrored()

    read = entries(shared_pair, "primary", log)[:last]
    assert [entry["position"] for entry in read] == list(range(1, last + 1))
    effect = next(e for entry in read for e in entry["effects"] if e.get("key") == key)
    assert base64.b64decode(effect["value_base64"]) == value
    assert entries(shared_pair, "dr", log)[:last] == read
    assert entries(shared_pair, "dr", log, "--from", last)[0] == read[-1]
    assert "no log 99" in shared_pair.run("dr", "log", "read", "--log", 99, expect=2).stderr


def test_log_read_follows(shared_pair):
    client = shared_pair.client("primary")
    log, _ = client.call("HARBOR.POSITION", "followed")
    command = [HARBOR, "log", "read", "-c", shared_pair.config("dr"), f"--log={log}", "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            for value in ("first value", "second value"):
                client.call("SET", "followed", value)
                assert any(value in line for line in follower.stdout)
        finally:
            follower.kill()


def test_a_malformed_request_gets_an_error_and_harms_nobody(shared_pair):
    address = shared_pair.process("primary-0")["client"]
    with Connection(address) as bystander, Connection(address) as connection:
        connection.socket.sendall(b"*2\r\n$3\r\nGET\r\n$many\r\n")
        assert "Protocol error" in str(connection.read())
        assert bystander.call("PING") == "PONG"


def test_an_oversized_value_or_key_gets_an_error_and_writes_nothing(shared_pair):
    client = shared_pair.client("primary")
    largest = os.urandom(16 << 20)
    client.call("SET", "large", largest)
    with pytest.raises(ReplyError, match="16 MiB"):
        shared_pair.client("primary").call("SET", "large", largest + b"!")
    with pytest.raises(ReplyError, match="64 KiB"):
        shared_pair.client("primary").call("SET", "k" * (64 << 10) + "!", "v")
    shared_pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        shared_pair.assert_holds(cluster, {"large": largest})


def test_both_clusters_stop_and_start_with_all_their_data(pair):
    client = pair.client("primary")
    flushed = {f"flushed:{i}": os.urandom(200) for i in range(2000)}
    logged = {f"logged:{i}": os.urandom(200) for i in range(2000)}
    client.pipeline([("SET", *item) for item in flushed.items()])
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    client.pipeline([("SET", *item) for item in logged.items()])
    pair.wait_mirrored()

    pair.down()
    pair.up()
    for cluster in ("primary", "dr"):
        pair.assert_holds(cluster, flushed | logged)
    pair.client("primary").call("SET", "afterwards", "1")
    pair.wait_mirrored()
    pair.assert_holds("dr", {"afterwards": b"1"})


def test_up_and_start_run_only_what_is_not_running(pair):
    before = pids(pair)
    pair.kill("dr-3", "link")
    pair.start("dr-3", "dr-4")
    pair.up()
    assert {name for name, pid in pids(pair).items() if pid != before[name]} == {"dr-3", "link"}
    assert "dr-99" in pair.harbor("start", "--dir", pair.dir, "dr-99", expect=2).stderr
    assert "--dr 18" in pair.harbor("up", "--dir", pair.dir, "--dr", 20, expect=2).stderr


def test_a_change_to_the_link_warns_while_its_process_is_not_running(pair):
    pair.kill("link")
    assert "harbor start" in pair.harbor("link", "--dir", pair.dir, "--heal").stderr
    pair.start("link")
    assert pair.harbor("link", "--dir", pair.dir, "--heal").stderr == ""


def test_down_spares_a_process_that_took_over_a_pid(pair):
    pair.kill("dr-0")
    pair.pause("dr-1")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
        listed = pair.processes()
        next(p for p in listed if p["name"] == "dr-0")["pid"] = stranger.pid
        (pair.dir / "processes.json").write_text(json.dumps(listed))
        pair.down()
        assert stranger.poll() is None
    for node in pair.processes(kind="node"):
        with pytest.raises(ConnectionRefusedError):
            Connection(node["client"])


def test_an_etcd_member_comes_back_from_an_empty_folder(pair):
    pair.kill("dr-etcd-0")
    pair.wipe("dr-etcd-0")
    pair.start("dr-etcd-0")
    wait_until(lambda: (pair.dir / "dr-etcd-0/member/wal").exists(), "the member to join")
    # The quorum now needs it.
    pair.kill("dr-etcd-1")
    wait_until(lambda: pair.run("dr", "checkpoint", expect=None).returncode == 0, "a quorum")
