"""Watches, scans and imports that a log moves or goes back under give no wrong answer."""

import itertools
import json
import re
import signal
import subprocess
from contextlib import suppress

import pytest
from redis.cluster import RedisCluster

from harness import ROOT, ReplyError, slot_of, wait_until
from harness.imports import follow
from harness.sources import assert_same, call, contents_of_harbor


@pytest.fixture
def site(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 4, "--code", "3x", "--logs", 8)
    site.start_all()
    wait_until(lambda: is_balanced(site), "a balance")
    return site


def owners(site):
    return [log["owner"] for log in site.status()["logs"]]


def is_balanced(site):
    return sorted(map(str, owners(site))) == sorted(2 * list(nodes(site)))


def nodes(site):
    return {node["name"]: node["client"] for node in site.processes("node")}


def close_connections(address):
    call(address, "CLIENT", "KILL", "USER", "default")


def stop(site, name):
    site.running[name].terminate()
    site.running.pop(name).wait()


FAULTS = {"drain": lambda site, name: site.run("nodes", "drain", name),
          "stop": stop,
          "cut": lambda site, name: close_connections(nodes(site)[name]),
          "kill": lambda site, name: site.kill(name)}


@pytest.mark.parametrize("fault", FAULTS)
def test_ioredis_overdraws_no_account_whose_watch_it_has_left_behind(site, fault):
    debit_across(site, fault)


@pytest.mark.parametrize("fault", ["drain", "kill"])
def test_ioredis_overdraws_no_account_by_watching_a_second_key(site, fault):
    debit_across(site, fault, watches_more=True)


def debit_across(site, fault, watches_more=False):
    owner = owners(site)[slot_of("account") * 8 // 16384]
    bystander = next(address for name, address in nodes(site).items() if name != owner)
    program = ["timeout", "120", "node", ROOT / "tests/processes/clients/io_redis_watch.js"]
    with subprocess.Popen([*program, bystander], bufsize=1, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as ioredis:
        def step(name):
            print(name, "account", file=ioredis.stdin)
            return json.loads(ioredis.stdout.readline())

        site.client().call("SET", "account", 100)
        assert [step("watch"), step("read")] == ["OK", "100"]
        FAULTS[fault](site, owner)
        site.wait_serving()
        client = site.client()
        client.call("SET", "account", 0)
        step("refresh")
        if watches_more:
            assert step("watch_limit") == "OK"
        step("debit")
        assert client.call("GET", "account") == b"0"
        client.call("SET", "account", 100)
        wait_until(lambda: [step("watch"), step("read"), step("debit")][2] == [[None, 0]])


def fill(site):
    keys = {f"pay:{number}" for number in range(400)}
    site.client().pipeline([("SET", key, 1) for key in keys])
    return keys


def scan(address):
    cursor, found = 0, set()
    while cursor != b"0":
        cursor, page = call(address, "SCAN", cursor, "COUNT", 50)
        found |= {key.decode() for key in page}
    return found


def bring_back(site, process):
    site.start(process)
    wait_until(lambda: is_balanced(site), "a balance")


def test_a_scan_with_a_map_that_lacks_a_node_misses_nothing(site):
    keys = fill(site)
    returning, first, *others = nodes(site)
    stop(site, returning)
    site.wait_serving()
    found = scan(nodes(site)[first])
    bring_back(site, site.processes("node")[0])
    assert found.union(*[scan(nodes(site)[name]) for name in others]) == keys


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_scan_misses_nothing_though_its_last_node_restarts_without_logs(site, end):
    keys = fill(site)
    last, *others = nodes(site)
    found = set().union(*[scan(nodes(site)[name]) for name in others])
    site.run("nodes", "drain", last)
    wait_until(lambda: last not in owners(site), "its logs to leave")
    FAULTS[end](site, last)
    site.start(site.processes("node")[0])
    site.wait_all_up()
    assert found | scan(nodes(site)[last]) == keys


def scan_across_a_change_of_the_file(site, evicts, edit):
    """The last node's address is scanned once its logs have left and the file is edited."""
    *others, (last, address) = nodes(site).items()
    found = set().union(*[scan(other) for _, other in others])
    site.run("nodes", "drain", last)
    stop(site, last)
    if evicts:
        site.run("nodes", "evict", last)
    else:
        stop(site, others[-1][0])
    site.config.write_text(edit(site.config.read_text()))
    for process in site.processes("node"):
        if process["name"] not in site.running:
            if evicts:
                site.run("certs", "issue", process["name"])
            site.start(process)

    def rest():
        with suppress(ReplyError, OSError):
            return [scan(address)]

    return found | wait_until(rest, "a scan at that address")[0]


def test_a_scan_misses_nothing_though_a_node_of_another_name_replaces_its_last(site):
    keys = fill(site)
    assert scan_across_a_change_of_the_file(
        site, evicts=True, edit=lambda text: text.replace("east-3", "east-9")) == keys


def test_a_scan_misses_nothing_though_its_last_address_goes_to_another_running_node(site):
    keys = fill(site)
    ports = [f"client_port = {address.split(':')[1]}" for address in nodes(site).values()][-2:]

    def swap(text):
        return re.sub("|".join(ports), lambda found: ports[found[0] == ports[0]], text)

    assert scan_across_a_change_of_the_file(site, evicts=False, edit=swap) == keys


def test_the_scan_of_redis_py_goes_on_through_moves(site):
    keys = fill(site)
    host, port = min(nodes(site).values()).split(":")
    pages = RedisCluster(host=host, port=int(port), decode_responses=True).scan_iter(count=5)
    found = set()
    for name in nodes(site):
        found |= set(itertools.islice(pages, 60))
        site.run("nodes", "drain", name)
        wait_until(lambda: name not in owners(site), "its logs to leave")
        found |= set(itertools.islice(pages, 20))
        site.run("nodes", "drain", name, "--cancel")
    assert found.union(pages) == keys


@pytest.mark.parametrize("library", ["ioredis", "node-redis", "glide"])
def test_a_librarys_scan_misses_no_log_that_comes_to_the_node_which_it_is_scanning(site, library):
    keys = fill(site)
    program = ["timeout", "120", "node", ROOT / "tests/processes/clients/scans.js", library]
    with subprocess.Popen([*program, min(nodes(site).values())], bufsize=1, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as scanner:
        def page():
            print(file=scanner.stdin)
            return json.loads(scanner.stdout.readline())

        found = page()
        scanned = owners(site)[slot_of(found[0]) * 8 // 16384]
        drained = next(name for name in nodes(site) if name != scanned)
        site.run("nodes", "drain", drained)
        wait_until(lambda: drained not in owners(site), "its logs to leave")
        assert set(found).union(*iter(page, None)) == keys


def test_an_import_notices_that_its_source_has_dropped_a_write(start_pair, target):
    pair = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2)
    pair.link("--cut")
    pair.client("primary").call("SET", "dropped", 1)
    follow(target, pair.processes("primary", "node")[0]["client"])
    target.running.send_signal(signal.SIGSTOP)
    _, last = pair.client("primary").call("HARBOR.POSITION", "dropped")

    pair.run("dr", "promote", "--yes")
    pair.client("dr").pipeline([("SET", "kept", 1)] * (last + 100))
    pair.link("--heal")
    pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "lost.jsonl")
    pair.wait_mirrored("dr", "primary")
    pair.run("dr", "switchover", "--to", "primary")
    for node in pair.processes("primary", "node"):
        close_connections(node["client"])
    target.running.send_signal(signal.SIGCONT)
    wait_until(lambda: target.client.call("EXISTS", "dropped") == 0, "the dropped key to go")
    target.wait_for("Following", times=2)
    target.end(signal.SIGINT)
    assert_same(contents_of_harbor(target.client), contents_of_harbor(pair.client("primary")))
