"""A witness fences a primary that is cut off, and the loss of one other site stops no write."""

import contextlib
import json
import threading
import time
import urllib.error
import urllib.request

import pytest
import redis

from harness import wait_until
from harness.client import Connection, ReplyError
from harness.tellers import LIBRARIES, OPENING, Teller, await_progress


class Recorder:
    """Writes new keys to one site with redis-py, and notes when each was sent and how it ended."""

    def __init__(self, pair, cluster, **login):
        host, port = pair.processes(cluster, "node")[0]["client"].split(":")
        self.client = redis.RedisCluster(host, int(port), cluster_error_retry_attempts=1, **login)
        self.prefix = f"{cluster}:{login.get('username')}"
        self.record = []
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self._run)

    def _run(self):
        while not self.stopped.wait(0.01):
            key, sent = f"{self.prefix}:{len(self.record)}", time.monotonic()
            try:
                self.record.append((key, sent, self.client.set(key, "paid")))
            except (redis.RedisError, redis.exceptions.RedisClusterException):
                self.record.append((key, sent, False))

    def __enter__(self):
        self.thread.start()
        wait_until(self.accepted, "a first write")
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.thread.join()
        self.client.close()

    def accepted(self, after=0):
        return [key for key, sent, is_accepted in self.record if is_accepted and sent > after]

    def await_more(self, count=3):
        since = time.monotonic()
        wait_until(lambda: sum(sent > since for _, sent, _ in self.record) >= count, "more writes")


def is_fenced(pair, cluster):
    return (pair.status(cluster)["witness"] or {}).get("fenced")


def topics(pair, cluster):
    return {advice["topic"]: advice["problem"] for advice in pair.status(cluster)["advice"]}


def fetch(node, path):
    try:
        with urllib.request.urlopen(f"http://{node['http']}{path}") as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, ""


def metric(pair, name):
    lines = [line for node in pair.processes("primary", "node")
             for line in fetch(node, "/metrics")[1].splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name + "{"))


def test_a_fenced_primary_accepts_nothing_and_no_confirmed_write_is_lost(start_pair):
    pair = start_pair(dr=14, witness=True)
    pair.add_confirming_user()
    with (Recorder(pair, "primary", username="tester", password="secret") as plain,
          Recorder(pair, "primary", username="default", password="secret") as confirming):
        pair.link("--isolate", "primary")
        assert "The old primary is fenced." in pair.run("dr", "promote", "--yes").stdout
        promoted = time.monotonic()
        plain.await_more()
        assert plain.accepted(after=promoted) == []
    pair.assert_holds("dr", dict.fromkeys(confirming.accepted(), b"paid"))
    assert "lease" in topics(pair, "primary")

    pair.link("--heal")
    export = pair.dir / "lost.jsonl"
    pair.run("primary", "rejoin", "--from", "dr", "--export", export)
    client, exported = pair.client("dr"), export.read_text()
    assert [key for key in plain.accepted()
            if client.call("GET", key) is None and f'"{key}"' not in exported] == []
    wait_until(lambda: is_fenced(pair, "dr") and is_fenced(pair, "primary"), "the next pact")
    assert pair.status("dr")["witness"]["heir"] == "primary"


def test_following_clients_leave_a_fenced_primary_that_they_can_still_reach(start_pair, tmp_path):
    pair = start_pair(dr=14, witness=True)
    pair.client("primary").pipeline([("SET", *account) for account in OPENING.items()])
    password = pair.add_confirming_user()
    pair.run("primary", "user", "set", "default", "--no-confirm")
    addresses = ",".join(node["client"] for node in pair.processes(kind="node"))
    login = {"REDIS_PASSWORD": password.read_text().strip(), "FOLLOWS": "1"}
    with contextlib.ExitStack() as stack:
        tellers = [stack.enter_context(contextlib.closing(Teller(name, tmp_path, addresses, login)))
                   for name in LIBRARIES]
        await_progress(tellers)
        pair.link("--isolate", "primary")
        pair.run("dr", "promote", "--yes")
        await_progress(tellers)


def test_a_primary_without_a_lease_refuses_every_command_for_keys(start_pair):
    pair = start_pair(dr=14, logs=1, witness=True)
    assert (metric(pair, "harbor_fence_ready"), metric(pair, "harbor_lease_lapsed")) == (1, 0)
    assert pair.client("primary").call("SET", "key", "old") == "OK"
    owner = pair.process(pair.status("primary")["logs"][0]["owner"])
    pair.link("--isolate", "primary")
    wait_until(lambda: metric(pair, "harbor_lease_lapsed") == 4, "the leases to run out")

    assert fetch(owner, "/primary")[0] == 503
    with Connection(owner["client"]) as connection:
        for command in ("GET key", "SET key new", "INCR n", "BLPOP list 1", "DBSIZE", "SCAN 0",
                        "HARBOR.SCAN {0}", "CLUSTER SLOTS", "EVAL return(1) 1 key",
                        "HARBOR.LOG 0 1 1", "HARBOR.POSITION key"):
            with pytest.raises(ReplyError, match="no lease"):
                print(command, connection.call(*command.split()))
    assert "first end its pact" in pair.run("primary", "peer", "pause", "dr", expect=1).stderr
    assert "--force" in pair.run("primary", "witness", "remove", expect=1).stderr

    assert "Stop the witness" in pair.run("primary", "witness", "remove", "--force").stdout
    assert pair.client("primary").call("GET", "key") == b"old"


@pytest.mark.parametrize("site", ["dr", "witness"])
def test_the_loss_of_one_other_site_fails_no_write(start_pair, site):
    pair = start_pair(dr=14, witness=True)
    with Recorder(pair, "primary") as writer:
        pair.link("--isolate", site)
        wait_until(lambda: "has ended its pact" in "".join(map(pair.log_of, pair.names("primary"))),
                   "the pact to end")
        wait_until(lambda: "does not answer" in topics(pair, "primary").get("witness", ""))
        pair.link("--isolate", "primary")
        wait_until(lambda: "has ended its pact" in topics(pair, "dr").get("witness", ""), "news")
        assert "--unfenced" in pair.run("dr", "promote", "--yes", "--force", expect=1).stderr
        pair.link("--heal")
        wait_until(lambda: is_fenced(pair, "primary"), "the next pact")
        writer.await_more()
    assert len(writer.accepted()) == len(writer.record)


def test_a_witness_is_added_to_running_sites(start_pair, ports):
    pair = start_pair(dr=14)
    folder, address = pair.dir / "third", f"127.0.0.1:{ports.base}"
    assert pair.status("primary")["witness"] is None
    add = "witness", "add", "--address", address, "--dir"
    assert "not the primary" in pair.run("dr", *add, folder, expect=1).stderr
    assert "--heir dr" in pair.run("primary", *add, folder, "--heir", "far", expect=2).stderr
    assert "other files" in pair.run("primary", *add, pair.dir, expect=2).stderr
    assert not folder.exists()

    pair.run("primary", *add, folder)
    with contextlib.ExitStack() as stack:
        witness = stack.enter_context(
            pair.harbor.launch(pair.dir / "third.log", "witness", "--dir", folder,
                               "--listen", f"0.0.0.0:{ports.base}"))
        stack.callback(witness.kill)
        wait_until(lambda: is_fenced(pair, "primary") and is_fenced(pair, "dr"), "a pact")
        pair.run("primary", "witness", "set", "--dir", folder)
        pair.run("primary", "switchover", "--to", "dr")
        wait_until(lambda: is_fenced(pair, "dr"), "the new primary's pact")
        assert "a promotion would fence" in pair.run("dr", "status").stdout

    pair.kill(*pair.names("dr"))
    assert "does not answer" in pair.run("primary", "promote", "--yes", expect=1).stderr
    promoted = pair.run("primary", "promote", "--yes", "--unfenced", "--json")
    assert json.loads(promoted.stdout)["fenced"] is False
