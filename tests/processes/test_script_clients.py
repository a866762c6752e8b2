"""Stock clients, and libraries that are built on scripts, with their default settings."""

import collections
import contextlib
import itertools
import os
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from redis.cluster import RedisCluster
from redis.exceptions import LockNotOwnedError

from harness import ROOT, wait_until

CLIENTS = ROOT / "tests/processes/clients"
BANKS = [f"{{bank{number}}}" for number in range(8)]
OPENING = {f"{bank}{name}": 100 for bank in BANKS for name in "abc"}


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


class Teller:
    """Keeps a program of tests/processes/clients busy with seeded transfers, a few at a time."""

    def __init__(self, library, pair, login):
        program = ([sys.executable, CLIENTS / "transfers.py"] if library == "redis-py"
                   else ["node", CLIENTS / "transfers.js", library])
        self.library = library
        self.asked = {}
        self.confirmed = {}
        self.asking = True
        self._random = random.Random(library)
        self._numbers = itertools.count()
        with open(pair.dir / f"{library}.log", "w") as errors:
            self._process = subprocess.Popen(
                [*program, addresses(pair, "primary")], text=True, bufsize=1,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors,
                env=os.environ | login)
        for bank in BANKS:
            self._ask(bank)
        threading.Thread(target=self._follow, daemon=True).start()

    def tell(self, *words):
        self._process.stdin.write(" ".join(map(str, words)) + "\n")

    def _ask(self, bank):
        source, target = (bank + name for name in self._random.sample("abc", 2))
        receipt = f"{bank}:{self.library}:{next(self._numbers)}"
        cents = self._random.randint(1, 90)
        self.asked[receipt] = source, target, cents
        self.tell(source, target, receipt, cents)

    def _follow(self):
        for line in self._process.stdout:
            # Glide writes its own log here too.
            if line.startswith("{bank"):
                receipt, outcome = line.split()
                if self.asking:
                    self._ask(receipt.split(":")[0])
                self.confirmed[receipt] = outcome

    def counts(self):
        return collections.Counter(receipt.split(":")[0] for receipt in list(self.confirmed))

    def close(self):
        self.asking = False
        self._process.kill()
        self._process.wait()


def await_progress(tellers):
    """Until each has confirmed, in every bank, a transfer that it began after this call."""
    for teller, before in [(teller, teller.counts()) for teller in tellers]:
        wait_until(lambda: all(teller.counts()[bank] >= before[bank] + 2 for bank in BANKS),
                   f"{teller.library} to go on")


@pytest.mark.parametrize("user", ["plain", "confirming"])
def test_no_confirmed_transfer_is_lost_or_doubled_through_restarts_kills_and_a_promotion(
        start_pair, user):
    """A plain user follows each transfer with a wait."""
    pair = start_pair(primary=5, dr=14, link_rtt_ms=10)
    login = set_up_login(pair, user)
    pair.client("primary").pipeline([("SET", *account) for account in OPENING.items()])
    nodes = pair.names("primary")
    with contextlib.ExitStack() as stack:
        tellers = [stack.enter_context(contextlib.closing(Teller(library, pair, login)))
                   for library in ("ioredis", "node-redis", "glide", "redis-py")]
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
        for teller in tellers:
            teller.asking = False
        wait_until(lambda: all(len(teller.confirmed) == len(teller.asked) for teller in tellers),
                   "the last transfers")

    balances = dict(OPENING)
    outcomes = {}
    for teller in tellers:
        outcomes |= teller.confirmed
        assert set(teller.confirmed.values()) == {"paid", "declined"}
        for receipt, (source, target, cents) in teller.asked.items():
            if teller.confirmed[receipt] == "paid":
                balances[source] -= cents
                balances[target] += cents
    assert min(balances.values()) >= 0
    expected = {account: b"%d" % cents for account, cents in balances.items()}
    expected |= {key: b'{"outcome":"%s"}' % outcome.encode() for key, outcome in outcomes.items()}
    for cluster in ("dr", "primary"):
        pair.assert_holds(cluster, expected)
