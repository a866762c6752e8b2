"""Stock clients, and libraries that are built on scripts, with their default settings."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from redis.cluster import RedisCluster
from redis.exceptions import LockNotOwnedError

from harness import wait_until
from harness.tellers import (CLIENTS, LIBRARIES, OPENING, Teller, await_progress, expected_keys,
                             finish)


def addresses(pair, cluster):
    return ",".join(node["client"] for node in pair.processes(cluster, "node"))


def set_up_login(pair, user):
    """Gives the variables that tell a client how to log in."""
    if user == "plain":
        return {}
    return {"REDIS_PASSWORD": pair.add_confirming_user().read_text().strip()}


@pytest.fixture(scope="module", params=["plain", "confirming"])
def quiet_pair(start_module_pair, request):
    pair = start_module_pair(dr=14, link_rtt_ms=2)
    pair.login = set_up_login(pair, request.param)
    yield pair
    pair.down()


@pytest.mark.parametrize("check, client", [
    ("redlock", "ioredis"), ("limiter", "ioredis"), ("limiter", "node-redis")])
def test_a_library_of_scripts_runs_unchanged(quiet_pair, check, client):
    done = subprocess.run(["node", CLIENTS / "libraries.js", check, client,
                           addresses(quiet_pair, "primary"), f"{check}-{client}"],
                          capture_output=True, text=True, timeout=120,
                          env=os.environ | quiet_pair.login)
    assert done.stdout == "passed\n", done.stderr


def test_redis_py_lock_runs_unchanged(quiet_pair):
    host, port = quiet_pair.processes("primary", "node")[0]["client"].split(":")
    client = RedisCluster(host=host, port=int(port),
                          password=quiet_pair.login.get("REDIS_PASSWORD"))

    def count(_):
        with client.lock("lock", timeout=600, sleep=0.01):
            client.set("count", int(client.get("count") or 0) + 1)

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(count, range(20)))
    assert client.get("count") == b"20"

    lock = client.lock("lock", timeout=600)
    assert lock.acquire() and not client.lock("lock").acquire(blocking=False)
    assert lock.extend(600) and client.ttl("lock") > 600
    assert lock.reacquire() and client.ttl("lock") <= 600
    client.set("lock", "another's")
    with pytest.raises(LockNotOwnedError):
        lock.release()


@pytest.mark.parametrize("user", ["plain", "confirming"])
def test_no_confirmed_transfer_is_lost_or_doubled_through_restarts_kills_and_a_promotion(
        start_pair, user):
    """A plain user follows each transfer with a wait."""
    pair = start_pair(primary=5, dr=14, link_rtt_ms=10)
    login = set_up_login(pair, user)
    pair.client("primary").pipeline([("SET", *account) for account in OPENING.items()])
    nodes = pair.names("primary")
    with contextlib.ExitStack() as stack:
        tellers = [stack.enter_context(contextlib.closing(
            Teller(library, pair.dir, addresses(pair, "primary"), login))) for library in LIBRARIES]
        await_progress(tellers)
        for name in nodes:
            pair.stop(name)
            pair.start(name)
            await_progress(tellers)
        for name in nodes[:3]:
            pair.kill(name)
            await_progress(tellers)
            pair.start(name)
        pair.link("--cut")
        # Glide's own timeout is shorter than the node's.
        wait_until(lambda: user == "plain" or all(
            "UNCONFIRMED" in (pair.dir / f"{library}.log").read_text()
            for library in ("ioredis", "node-redis", "redis-py")), "the error to reach the callers")
        pair.link("--heal")
        await_progress(tellers)

        # What the primary takes after the cut is lost, and must not have been confirmed.
        pair.link("--cut")
        pair.kill(*nodes)
        pair.run("dr", "promote", "--yes")
        for teller in tellers:
            teller.tell("site", addresses(pair, "dr"))
        pair.link("--heal")
        pair.start(*nodes)
        pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
        await_progress(tellers)
        finish(tellers)

    for cluster in ("dr", "primary"):
        pair.assert_holds(cluster, expected_keys(tellers))
