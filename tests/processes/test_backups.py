"""`harbor backup`, with RocksDB, a folder and a real S3 server."""

import contextlib
import json
import os
import re
import shutil
import signal
from datetime import datetime

import pytest

from harness import ReplyError, Writer, harbor, harbor_json, wait_until
from harness.manual import commands_of
from harness.s3_server import SECRET_KEY
from harness.waiting import mark
from testkit.launcher.stages import scrape

TRIMMING = {"log.retention": "0"}
READS = [("GET", "text"), ("GET", "large"), ("GET", "balance"), ("HGETALL", "hash"),
         ("LRANGE", "list", 0, -1), ("SMEMBERS", "set"), ("ZRANGE", "zset", 0, -1, "WITHSCORES"),
         ("XRANGE", "stream", "-", "+"), ("XPENDING", "stream", "g")]


@pytest.fixture
def new_site(init_site):
    return lambda name="new": init_site(
        name, "--role", "standby", "--code", "3x", "--nodes", 4, "--logs", 4).start_all()


def write_every_type(client, tag):
    for command in [
            ("SET", "large", os.urandom(9_000_000)), ("APPEND", "text", tag * 2000),
            ("HSET", "hash", *(word for i in range(500) for word in (f"{tag}{i}", tag * 9000))),
            ("INCRBY", "balance", 100), ("RPUSH", "list", tag, tag), ("LPOP", "list"),
            ("SADD", "set", tag), ("ZADD", "zset", -ord(tag), tag),
            ("XADD", "stream", "*", "f", tag)]:
        client.call(*command)
    client.call("XREADGROUP", "GROUP", "g", tag, "STREAMS", "stream", ">", key="stream")


def test_the_manuals_commands_bring_back_every_type_of_key(start_pair, new_site, s3, tmp_path):
    pair = start_pair(settings=TRIMMING, dr=16)
    new = new_site()
    (tmp_path / "site").symlink_to(pair.dir)
    s3.write_credentials(tmp_path / "s3.toml", endpoint=s3.tls_endpoint, ca_file=s3.certificate)
    client = pair.client("primary")
    client.call("XGROUP", "CREATE", "stream", "g", 0, "MKSTREAM", key="stream")
    client.call("SET", "lasting", 1, "EX", 3600)
    write_every_type(client, "a")
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")

    commands = list(commands_of("operating/backups.md"))
    assert {"run", "list", "verify", "prune", "restore"} <= {words[1] for words in commands}
    harbor(*commands[0], cwd=tmp_path)
    write_every_type(client, "b")
    expected = client.pipeline(READS)
    client.call("SET", "brief", 1, "PX", 3000)
    good = mark()
    write_every_type(client, "c")
    wait_until(lambda: client.call("GET", "brief") is None, "the key to expire")
    pair.wait_mirrored()
    pair.run("dr", "checkpoint")
    for words in commands:
        if "--at" in words:
            words[words.index("--at") + 1] = good
        if words[0] == "outage":
            with pytest.raises(ReplyError, match="may have expired"):
                new.client().call("GET", "brief")
            bound = words  # It makes every deadline later, so it comes last.
            continue
        harbor(*[word for word in words if word != "--follow"], cwd=tmp_path)

    assert pair.status("dr")["backup"]["time_ms"] > datetime.fromisoformat(good).timestamp() * 1000
    assert pair.status("primary")["backup"] is None
    metrics = "".join(scrape(f"http://{node['http']}") for node in pair.processes("dr", "node"))
    assert min(map(float, re.findall(r"^harbor_backup_time_seconds\S* (.*)", metrics, re.M))) > 0

    restored = new.client()
    assert [got == wanted for got, wanted in zip(restored.pipeline(READS), expected)] == [True] * 9

    def is_gone():
        with contextlib.suppress(ReplyError):
            assert restored.call("GET", "brief") is None
            return True

    wait_until(is_gone, "the key's remaining life to pass")
    assert abs(restored.call("PEXPIRETIME", "lasting")
               - client.call("PEXPIRETIME", "lasting")) < 2000
    assert "counts as at most 0" in harbor(*bound, cwd=tmp_path).stdout
    assert restored.call("GET", "brief") is None
    assert restored.call("INCR", "balance") == 201
    assert client.call("INCR", "balance") == 301
    pair.wait_mirrored()

    latest = new_site("latest")
    latest.run("backup", "restore", "--from", "s3://vault/dr", "--credentials",
               tmp_path / "s3.toml")
    client.call("DECR", "balance")
    assert [got == wanted for got, wanted in zip(latest.client().pipeline(READS),
                                                 client.pipeline(READS))] == [True] * 9

    pair.run("dr", "backup", "run", "--to", tmp_path / "backup", "--new-base-after", 0)
    assert "--yes" in harbor("backup", "prune", tmp_path / "backup", "--keep", 0, expect=2).stderr


def test_agents_outlast_kills_and_a_stopped_store(start_pair, new_site, s3, tmp_path):
    pair = start_pair(settings=TRIMMING, dr=16)
    pair.run("dr", "history", "set", "--keep", "0", "--yes")
    url = ["s3://vault/faults", "--credentials", s3.write_credentials(tmp_path / "s3.toml")]
    # They sort first, so a listing has to go on to its second page.
    assert s3.put("vault/faults/manifests/0-[1-1100]")
    agents = []

    def start_agent(logs):
        agents.append(harbor.launch(tmp_path / "agents.log", "backup", "run", "--to", *url, "-c",
                                    pair.config("dr"), "--follow", "--every", "200ms", *logs))

    def await_backed_up():
        now = mark()[:23]
        wait_until(lambda: (json.loads(harbor("backup", "list", *url, "--json", expect=None).stdout
                                       or "{}").get("latest") or "") > now, "the agents")

    try:
        with Writer(pair.client("primary")) as writer:
            start_agent(["--logs", "0-1"])
            start_agent(["--logs", "2-3"])
            await_backed_up()
            agents[0].kill()
            start_agent([])
            pair.kill(pair.status("dr")["logs"][0]["owner"])
            await_backed_up()
            s3.process.send_signal(signal.SIGSTOP)
            writer.wait_for_more(300)
            pair.wait_mirrored()
            pair.run("dr", "checkpoint")
        s3.process.send_signal(signal.SIGCONT)
        await_backed_up()
    finally:
        s3.process.send_signal(signal.SIGCONT)
        for agent in agents:
            agent.kill()
            agent.wait()

    assert harbor_json("backup", "verify", *url)["problems"] == []
    new = new_site()
    assert harbor_json("backup", "restore", "-c", new.config, "--from", *url,
                       "--logs", "0-2")["logs_left"] == 1
    new.run("promote", "--force", "--yes", expect=1)
    assert "restoring" in [advice["topic"] for advice in new.status()["advice"]]
    new.run("backup", "restore", "--from", *url)
    keys = list(writer.acknowledged)
    assert dict(zip(keys, new.client().pipeline([("GET", key) for key in keys]))) == \
        writer.acknowledged

    folder = tmp_path / "folder"
    pair.run("dr", "backup", "run", "--to", folder)
    for file in [next(folder.glob("packs/*")), next(folder.glob("manifests/*.manifest"))]:
        file.write_bytes(file.read_bytes()[:-1])
        assert file.name in harbor("backup", "verify", folder, expect=1).stderr
        file.unlink()
        assert f"{file.name} is missing" in harbor("backup", "verify", folder, expect=1).stderr


def test_bad_urls_and_credentials_get_clear_errors(s3, tmp_path):
    # The proxy is this test's own server, which would not answer as one.
    environment = {**os.environ, "https_proxy": s3.endpoint, "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
                   "AWS_ENDPOINT_URL": s3.endpoint}

    def refusal(code, url="s3://vault/none", **changes):
        file = s3.write_credentials(tmp_path / "s3.toml", **changes)
        error = harbor("backup", "list", url, "--credentials", file, expect=code,
                       env=environment).stderr
        assert SECRET_KEY not in error
        return error

    assert "there is no backup" in refusal(1, endpoint=s3.tls_endpoint, ca_file=s3.certificate)
    assert "certificate" in refusal(1, endpoint=s3.tls_endpoint)
    assert "SignatureDoesNotMatch" in refusal(1, secret_key="wrong")
    assert "NoSuchBucket" in refusal(1, "s3://other")
    assert "needs the key 'endpoint'" in refusal(2, endpoint=None)
    assert "needs the key 'secret_key'" in refusal(2, secret_key=None)
    assert "s3.toml:3" in refusal(2, secret_key=f'{SECRET_KEY}" x')
    assert "s3://bucket/path" in refusal(2, "s3://vault/a b")
    assert "takes no --credentials" in refusal(2, "vault/none")
    assert "needs --credentials" in harbor("backup", "list", "s3://vault", expect=2).stderr
    assert "neither a folder" in harbor("backup", "list", s3.endpoint, expect=2).stderr
    assert "no range" in harbor("backup", "verify", tmp_path, "--logs", "3-1", expect=2).stderr
    assert "no backup" in harbor("backup", "prune", tmp_path / "none", "--yes", expect=1).stderr


def test_a_follower_stores_nothing_while_its_folder_is_away(init_site, tmp_path):
    site = init_site("one", "--role", "primary", "--nodes", 4, "--logs", 2).start_all()
    folder, log = tmp_path / "backup", tmp_path / "agent.log"
    agent = harbor.launch(log, "backup", "run", "-c", site.config, "--to", folder, "--follow",
                          "--every", "200ms")

    def is_restorable():
        return harbor("backup", "verify", folder, expect=None).returncode == 0

    def refusals():
        return log.read_text().count("has vanished")

    def is_missed():
        is_settled = refusals() >= 3
        # A write that was under way may have made it again.
        shutil.rmtree(folder, ignore_errors=True)
        (folder / "NOT_MOUNTED").mkdir(parents=True, exist_ok=True)
        return is_settled

    try:
        wait_until(is_restorable)
        wait_until(is_missed)
        site.client().call("SET", "late", 1)
        before = refusals()
        wait_until(lambda: refusals() >= before + 2, "two more rounds")
        assert os.listdir(folder) == ["NOT_MOUNTED"]
        assert agent.poll() is None
    finally:
        agent.kill()
        agent.wait()


def test_a_folder_in_a_backup_is_ignored(init_site, tmp_path):
    site = init_site("east", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1)
    site.start_all().client().call("SET", "a", 1)
    site.run("backup", "run", "--to", tmp_path / "backup")
    (tmp_path / "backup/packs/@eaDir").mkdir()
    site.run("backup", "run", "--to", tmp_path / "backup")
