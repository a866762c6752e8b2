"""Stock Redis Cluster clients, unchanged, in quiet times and while a log's owner dies."""

import json
import os
import subprocess
import sys

import pytest
import redis
from redis.cluster import RedisCluster

from harness import ROOT, slot_of, wait_until

CLIENTS = ROOT / "tests/processes/clients"


@pytest.fixture(scope="module")
def module_pair(start_module_pair):
    return start_module_pair(primary=5, dr=14, link_rtt_ms=2)


@pytest.fixture
def site(module_pair):
    """The module's pair, with every node running and the link whole."""
    yield module_pair
    module_pair.link("--heal")
    module_pair.up()


def owner_of(site, key):
    def served():
        logs = site.status("primary")["logs"]
        log = logs[slot_of(key) * len(logs) // 16384]
        return log["last"] is not None and log["owner"]

    return wait_until(served, "an owner")


def bystander(site, key):
    """The address of a node that must redirect requests for the key."""
    owner = owner_of(site, key)
    return next(p["client"] for p in site.processes("primary", "node") if p["name"] != owner)


def host_and_port(address):
    host, port = address.split(":")
    return ["-h", host, "-p", port]


def redis_cli(address, *words, script=None):
    return subprocess.run(["redis-cli", "-c", *host_and_port(address), *words], input=script,
                          capture_output=True, text=True, timeout=120).stdout.strip()


def redis_py(address, **options):
    host, port = address.split(":")
    return RedisCluster(host=host, port=int(port), decode_responses=True, **options)


def scan(address, pattern, count):
    """Keys may repeat, since logs have moved."""
    return set(redis_py(address).scan_iter(pattern, count=count))


def test_redis_cli_follows_redirects_and_outlives_an_owner(site):
    address = bystander(site, "cli")
    assert redis_cli(address, "SET", "cli", "one") == "OK"
    assert redis_cli(address, "-3", "HGETALL", "missing") == ""
    replies = redis_cli(address, script="INCR {cli}n\nMULTI\nINCR {cli}n\nEXEC\nWAIT 1 0\n")
    assert replies.splitlines()[-5:] == ["1", "OK", "QUEUED", "2", "1"]
    site.kill(owner_of(site, "cli"))
    wait_until(lambda: redis_cli(address, "GET", "cli") == "one", "the new owner")
    assert redis_cli(address, "INCR", "{cli}n") == "3"


def test_redis_benchmark_counts_exactly_before_and_after_an_owner_dies(site):
    """It exits when a connection breaks, so it cannot itself run through the death."""
    address = bystander(site, "benchmark")

    def counted():
        client = redis_py(address)
        return sum(int(client.get(key)) for key in scan(address, "counter:*", 1000))

    def run():
        done = subprocess.run(
            ["redis-benchmark", "--cluster", *host_and_port(address), "--csv", "-c", "10",
             "-n", "2000", "-r", "10", "-t", "ping,set,get,incr,hset,mset"],
            capture_output=True, text=True, timeout=300)
        assert done.returncode == 0, done.stdout + done.stderr
        assert '"MSET (10 keys)"' in done.stdout and "fetch" not in done.stderr

    run()
    first = counted()
    # Each connection may have one more request in flight when the count is reached.
    assert 2000 <= first <= 2010
    victim = owner_of(site, "benchmark")
    site.kill(victim)
    wait_until(lambda: site.process(victim)["client"] not in redis_cli(address, "CLUSTER", "NODES"))
    run()
    assert 2000 <= counted() - first <= 2010


def test_redis_py_pipelines_scans_and_reads_the_standby(site):
    client = redis_py(bystander(site, "py"))
    values = {f"py:{number}": f"value {number}" for number in range(500)}
    pipeline = client.pipeline()
    for key, value in values.items():
        pipeline.set(key, value)
    assert all(pipeline.execute())
    assert sorted(scan(bystander(site, "py"), "py:*", 17)) == sorted(values)
    assert client.hset("py", mapping=values) == 500
    assert dict(client.hscan_iter("py", count=33)) == values
    assert client.execute_command("HARBOR.WAIT", "py", "dr", 60000) == 1

    standby = redis_py(site.processes("dr", "node")[0]["client"])
    assert standby.hgetall("py") == values
    with pytest.raises(redis.ReadOnlyError):
        standby.set("py", "no")


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_redis_py_rides_through_the_end_of_an_owner(site, end):
    # redis-py 4.3 cannot refresh its map, from any server, once its first startup node is dead.
    client = redis_py(bystander(site, end), dynamic_startup_nodes=False,
                      cluster_error_retry_attempts=100)
    values = {f"{{{end}}}{number}": b"%d" % number for number in range(100)}
    for number, (key, value) in enumerate(values.items()):
        if number == 50:
            getattr(site, end)(owner_of(site, end))
        assert client.set(key, value)
    site.assert_holds("primary", values)


def test_node_redis_rides_through_a_restarted_owner(site):
    """This client looks at the slot map again only when it is redirected, so the node returns."""
    node = subprocess.Popen(
        ["timeout", "300", "node", CLIENTS / "node_redis.js", bystander(site, "js")],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1,
        env={**os.environ, "NODE_PATH": "/usr/share/nodejs"})
    with node:
        for number in range(20):
            print(f"js:{number} before", file=node.stdin)
            assert node.stdout.readline() == "before before\n"
        victim = owner_of(site, "js")
        site.kill(victim)
        print("js after", file=node.stdin)
        site.start(victim)
        assert node.stdout.readline() == "after after\n"
    assert node.returncode == 0
    site.assert_holds("primary", {"js": b"after", "js:0": b"before", "js:19": b"before"})


def ride_through(site, end, name, command, **popen):
    """Has a program in tests/processes/clients store keys, and ends their owner half-way."""
    keys = [f"{{{name}-{end}}}{number}" for number in range(20)]
    with subprocess.Popen(["timeout", "300", *command, bystander(site, keys[0])], bufsize=1,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          **popen) as client:
        for number, key in enumerate(keys):
            if number == 10:
                getattr(site, end)(owner_of(site, key))
            print(key, number, file=client.stdin)
            assert client.stdout.readline() == f"{number} {number} 1\n"
    assert client.returncode == 0
    site.assert_holds("dr", {key: b"%d" % number for number, key in enumerate(keys)})


@pytest.mark.parametrize("end", ["kill", "stop"])
def test_ioredis_rides_through_the_end_of_an_owner(site, end):
    ride_through(site, end, "io", ["node", CLIENTS / "io_redis.js"])


def test_go_redis_logs_in_and_rides_through_the_end_of_an_owner(start_pair, tmp_path):
    """Its cluster client has no TLS and no user names in Debian 12's version, 5.2."""
    program = tmp_path / "go_redis"
    subprocess.check_call(["go", "build", "-o", program, CLIENTS / "go_redis.go"],
                          env=os.environ | {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode",
                                            "GOCACHE": str(tmp_path / "cache")})
    pair = start_pair(primary=5, dr=14, link_rtt_ms=2)
    password_file = tmp_path / "password"
    pair.run("primary", "user", "add", "--file", "default", "--access", "read-write", "--local",
             "--password-file", password_file)
    wait_until(lambda: all("NOAUTH" in redis_cli(node["client"], "PING")
                           for node in pair.processes("primary", "node")), "logins to be required")
    for end in ("kill", "stop"):
        ride_through(pair, end, "go", [program],
                     env=os.environ | {"REDIS_PASSWORD": password_file.read_text().strip()})


def test_the_example_pays_once_and_only_confirms_what_dr_holds(start_pair):
    site = start_pair(primary=5, dr=14, link_rtt_ms=2)
    login = ["--user", "default", "--password-file", site.add_confirming_user()]

    def pay(key, *options):
        return subprocess.Popen([sys.executable, ROOT / "examples/pay_once.py", address, "alice",
                                 key, "2500", *login, *options], stdout=subprocess.PIPE, text=True)

    def receipt(process):
        output = process.communicate(timeout=120)[0]
        return json.loads(output) if process.returncode == 0 else None

    address = bystander(site, "alice")
    racing = [pay("order-1") for _ in range(4)]
    assert [receipt(process) for process in racing] == [{"cents": 2500, "balance": -2500}] * 4
    site.assert_holds("dr", {"{alice}:balance": b"-2500"})

    site.link("--cut")
    assert receipt(pay("order-2", "--timeout", "1")) is None
    waiting = pay("order-3", "--timeout", "100")
    wait_until(lambda: site.client("primary").call("EXISTS", "{alice}:receipt:order-3"))
    site.kill(owner_of(site, "alice"))
    site.link("--heal")
    assert receipt(waiting) and receipt(pay("order-2"))
    site.assert_holds("dr", {"{alice}:balance": b"-7500"})
