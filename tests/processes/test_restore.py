"""`harbor restore`, on RocksDB and through real clients."""

import contextlib
import json
import signal
import ssl
import subprocess

import pytest

from harness import HARBOR
from harness.manual import commands_of
from harness.random_keys import RandomKeys
from harness.waiting import mark


@pytest.fixture(scope="module")
def pair(start_module_pair):
    return start_module_pair(dr=14, link_rtt_ms=2, settings={"log.retention": "0"})


def restore(pair, at, *flags):
    return json.loads(pair.run("primary", "restore", "--from", "dr", "--at", at, "--json", "--yes",
                               *flags).stdout)


def test_the_page_on_restoring_works_as_written(pair, tmp_path):
    (tmp_path / "site").symlink_to(pair.dir)
    client, keys = pair.client("primary"), ["acct:1", "acct:2", "acct:3", "other"]
    client.pipeline([("SET", key, 100) for key in keys[:2]])
    times = {"2027-01-08T21:42:08Z": mark()}
    client.pipeline([("SET", key, 0) for key in keys])
    seen = []
    for command in commands_of("operating/restore.md"):
        output = pair.harbor(*[times.get(word, word) for word in command], cwd=tmp_path).stdout
        if "To undo" in output:
            times["2027-01-08T21:42:12.520Z"] = output.split("with --at ")[1].split()[0]
        seen.append((client.pipeline([("GET", key) for key in keys]), "idempotency" in output))
    bad, good = [b"0"] * 4, [b"100", b"100", None, b"0"]
    assert seen == [(bad, False), (bad, True), (good, True), (bad, False)]

    unconfirmed = pair.run("primary", "restore", "--from", "dr", "--at",
                           times["2027-01-08T21:42:08Z"], expect=2)
    assert "2 keys to put back" in unconfirmed.stdout and "--yes" in unconfirmed.stderr
    assert client.call("GET", "acct:1") == b"0"


def test_random_writes_of_every_type_are_undone_and_done_again(pair):
    client, groups = pair.client("primary"), [RandomKeys(seed) for seed in range(8)]

    def write_and_read(count):
        for keys in groups:
            keys.write(client, count)
        return [keys.read(client) for keys in groups]

    good = write_and_read(400)
    at = mark()
    bad = write_and_read(200)
    pair.wait_mirrored()
    for cluster in ("primary", "dr"):
        pair.run(cluster, "checkpoint")
    report = restore(pair, at)
    assert write_and_read(0) == good != bad
    assert restore(pair, at)["restored"] == 0
    restore(pair, report["undo_at"])
    assert write_and_read(0) == bad
    pair.run("primary", "verify", "--peer", "dr")


def test_a_restore_that_is_stopped_leaves_no_hidden_branch_and_can_be_finished(pair):
    client = pair.client("primary")
    # The hash is larger than an entry may be.
    fields = {b"%02d" % i: bytes([i]) * 2**20 for i in range(40)}
    client.pipeline([("HSET", "large", *field) for field in fields.items()])
    at = mark()
    client.call("DEL", "large")
    command = pair.cluster("primary").command("restore", "--from", "dr", "--at", at, "--yes")
    for how in (signal.SIGINT, signal.SIGKILL):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as running:
            assert "Plan" in running.stdout.readline()
            running.send_signal(how)
            assert running.wait() == (1 if how == signal.SIGINT else -how)
        assert ("Branch restore" in json.dumps(pair.status("dr"))) == (how == signal.SIGKILL)
    assert restore(pair, at)["restored"] == 1
    assert client.pipeline([("HGET", "large", field) for field in fields]) == list(fields.values())
    assert json.loads(pair.run("dr", "branch", "list", "--json").stdout) == []


def test_with_json_the_undo_time_is_told_before_the_first_write(pair):
    client = pair.client("primary")
    client.call("SET", "told", "good")
    at = mark()
    client.call("SET", "told", "bad")
    command = pair.cluster("primary").command("restore", "--from", "dr", "--at", at, "--yes",
                                              "--json")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
        undo_at = next(line for line in running.stderr if "To undo" in line).split()[-1]
        running.terminate()
        running.stderr.read()
    restore(pair, at)
    assert client.call("GET", "told") == b"good"
    restore(pair, undo_at)
    assert client.call("GET", "told") == b"bad"


def test_a_secure_site_restores_from_its_own_history_with_no_password(init_site, tmp_path):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--code", "3x", "--secure")
    (tmp_path / "password").write_text("secret\n")
    site.run("user", "add", "--file", "app", "--access", "read-write",
             "--password-file", tmp_path / "password")
    site.start_all().run("history", "set", "--keep", "1h")
    tls = ssl.create_default_context(cafile=site.tls_dir / "ca.crt")
    with contextlib.closing(site.client(tls=tls, auth=("app", "secret"))) as client:
        client.call("SET", b"\xff\x1b", "good")
        at = mark()
        client.call("SET", b"\xff\x1b", "bad")
        assert r'"\xff\x1b"' in site.run("restore", "--from", "east", "--at", at, "--yes").stdout
        assert client.call("GET", b"\xff\x1b") == b"good"


def test_a_restore_can_be_undone_though_the_ruler_dies_as_it_names_the_time(start_pair):
    pair = start_pair(primary=4, dr=14, logs=8, link_rtt_ms=2)
    client = pair.client("primary")
    client.call("SET", "key", "good")
    good = mark()
    # Nothing shows which node is the ruler.
    for node in pair.names("primary"):
        client.call("SET", "key", node)
        command = [HARBOR, "restore", "-c", pair.config("primary"), "--from", "dr", "--at", good]
        with subprocess.Popen([*command, "--yes"], stdout=subprocess.PIPE, text=True) as running:
            undo = next(line for line in running.stdout if "To undo" in line).split()[-1]
            pair.kill(node)
            running.stdout.read()
        assert running.returncode == 0
        pair.start(node)
        restore(pair, undo)
        client = pair.client("primary")
        assert client.call("GET", "key") == node.encode()
