"""Watches, scans and imports that a log moves or goes back under give no wrong answer."""

import json
import signal
import subprocess
from contextlib import suppress

import pytest

from harness import ROOT, Connection, ReplyError, slot_of, wait_until
from harness.imports import follow
from harness.sources import assert_same, call, contents_of_harbor


@pytest.fixture
def site(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 4, "--code", "3x", "--logs", 8)
    site.start_all()
    wait_until(lambda: is_balanced(site), "a balance")
    call(min(nodes(site).values()), "CLUSTER", "SLOTS")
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


def scan(site, name, count):
    with suppress(ReplyError), Connection(nodes(site)[name]) as connection:
        return connection.call("SCAN", 0, "COUNT", count)


def await_scans(site):
    def all_owners_scan():
        names = set(owners(site))
        return names <= set(site.running) and all([scan(site, name, 1) for name in names])

    wait_until(all_owners_scan, "the moves' end")


def bring_back(site, process):
    site.start(process)
    wait_until(lambda: is_balanced(site), "a balance")
    await_scans(site)


@pytest.mark.parametrize("first_stops", [False, True])
def test_a_scan_that_a_move_overtook_fails_on_a_new_connection(site, first_stops):
    returning, *others = nodes(site)
    stop(site, returning)
    await_scans(site)
    first, _, loser = sorted(others, key=owners(site).count)
    wait_until(lambda: scan(site, first, 1000))
    bring_back(site, site.processes("node")[0])
    if first_stops:
        stop(site, first)
        await_scans(site)
    assert scan(site, loser, 1000) is None
    wait_until(lambda: scan(site, loser, 1000))


def test_a_scan_that_a_restart_overtook_fails_in_either_order(site):
    restarted, *others = nodes(site)
    wait_until(lambda: scan(site, restarted, 1000))
    wait_until(lambda: scan(site, others[0], 2000))
    stop(site, restarted)
    await_scans(site)
    loser = max(others, key=owners(site).count)
    bring_back(site, site.processes("node")[0])
    assert [scan(site, loser, 1000), scan(site, restarted, 2000)] == [None, None]
    wait_until(lambda: scan(site, loser, 1000) and scan(site, restarted, 2000))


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
