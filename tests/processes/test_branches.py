"""Drills on a branch, with real processes."""

import json
import socket
import ssl
import subprocess
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

import pytest

from harness import ROOT, ClusterClient, Connection, ReplyError, Writer, wait_until

KEYS = [f"key:{number}" for number in range(3000)]


def fill(client, value):
    client.pipeline([("SET", key, value + key.encode()) for key in KEYS])


def holds(client, value):
    found = client.pipeline([("GET", key) for key in KEYS])
    return found == [value + key.encode() for key in KEYS]


def create(run, *args):
    return json.loads(run("branch", "create", *args, "--json").stdout)["addresses"]


def test_a_drill_beside_the_mirror(start_pair):
    pair = start_pair(link_rtt_ms=2)

    def run(*args, **options):
        return pair.run("dr", *args, **options)

    fill(pair.client("primary"), b"old ")
    pair.wait_mirrored()
    run("checkpoint")
    then = datetime.now(timezone.utc).isoformat()
    time.sleep(0.5)
    fill(pair.client("primary"), b"new ")
    pair.wait_mirrored()

    with Writer(pair.client("primary"), "live") as writer:
        addresses = create(run, "drill")
        drill, past = ClusterClient(addresses), ClusterClient(create(run, "past", "--at", then))
        assert holds(drill, b"new ") and holds(past, b"old ")
        fill(drill, b"drill ")
        assert drill.call("HARBOR.WAIT", KEYS[0], 0) == 0
        assert drill.call("WAIT", 1, 0, key=KEYS[0]) == 0
        for address in addresses:
            with Connection(address) as node:
                slots = node.call("CLUSTER", "SLOTS")
            shown = {f"{row[2][0].decode()}:{row[2][1]}" for row in slots}
            assert shown <= set(addresses)
        assert not set(addresses) & {node["client"] for node in pair.processes(kind="node")}

        owners = {log["owner"] for log in pair.status("dr")["logs"][:2]}
        owners |= {f"dr-{addresses.index(address)}" for address in sorted(shown)[:2]}
        lost = sorted(pair.names("dr"), key=lambda name: name not in owners)[:4]
        pair.kill(*lost)
        pair.wipe(*lost)
        wait_until(lambda: not any(branch["problem"] for branch in
                                   json.loads(run("branch", "list", "--json").stdout)))
        assert holds(ClusterClient(addresses), b"drill ")
        writer.wait_for_more()
    assert not writer.error_replies
    pair.wait_mirrored()
    pair.assert_holds("dr", writer.acknowledged)
    assert holds(pair.client("dr"), b"new ") and holds(pair.client("primary"), b"new ")
    assert [pair.status(name)["role"] for name in ("primary", "dr")] == ["primary", "standby"]
    assert "already a branch" in run("branch", "create", "drill", expect=1).stderr
    assert [advice["topic"] for advice in pair.status("dr")["advice"]].count("branch") == 2

    for name in ("drill", "past"):
        run("branch", "drop", name)
    assert json.loads(run("branch", "list", "--json").stdout) == []
    wait_until(lambda: not [folder for node in pair.processes("dr", "node")
                            for folder in Path(node["data_dir"]).glob("blocks/[0-9]*")
                            if int(folder.name) >= 65536], "the branches' folders to go")
    assert holds(ClusterClient(create(run, "drill")), b"new ")


def test_a_scan_of_a_branch_misses_nothing_with_an_outdated_slot_map(start_pair):
    pair = start_pair(primary=3, dr=15, logs=15, link_rtt_ms=2)
    keys = {b"pay:%d" % number for number in range(400)}
    pair.client("primary").pipeline([("SET", key, 1) for key in keys])
    pair.wait_mirrored()
    addresses = create(lambda *args: pair.run("dr", *args), "drill")
    leaving = pair.processes("dr", "node")[-1]

    def owners_in_the_map():
        with Connection(addresses[0]) as node:
            return {f"{host.decode()}:{port}"
                    for _, _, (host, port, *_) in node.call("CLUSTER", "SLOTS")}

    def scan(address):
        with Connection(address) as node:
            cursor, found = node.call("SCAN", 0, "COUNT", 1000)
            assert cursor == b"0"
            return found

    pair.kill(leaving["name"])
    wait_until(lambda: len(owners_in_the_map()) == 14, "a map without that node")
    staying = owners_in_the_map()
    pair.start(leaving["name"])
    wait_until(lambda: len(owners_in_the_map()) == 15, "a log to go to that node")
    assert {key for address in staying for key in scan(address)} == keys


def test_no_reader_of_a_dropped_branchs_log_goes_on_in_the_next_branchs(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "pay", "shared")
    addresses = create(site.run, "drill")
    # More than the heartbeats that the parent writes before the next branch begins at its end.
    ClusterClient(addresses).pipeline([("SET", "pay", "dropped")] * 200)
    _, last = ClusterClient(addresses).call("HARBOR.POSITION", "pay")
    site.run("branch", "drop", "drill")
    assert create(site.run, "drill") == addresses
    client = ClusterClient(addresses)
    client.pipeline([("SET", "pay", "later")] * last)
    with pytest.raises(ReplyError, match="another entry may have had position"):
        client.call("HARBOR.LOG", 0, last + 1, 1, key="pay")
    assert len(client.call("HARBOR.LOG", 0, last + 1, 1, "AFTER", 0, key="pay")[1]) == 1


def test_the_example_runs_unchanged_on_a_branch(init_site, tmp_path):
    shape = ["--nodes", 3, "--code", "3x", "--logs", 2, "--secure"]
    dr = init_site("dr", "--role", "standby", *shape)
    east = init_site("east", "--role", "primary", *shape, "--peer", dr.config)
    password, authorities = tmp_path / "pay.password", tmp_path / "authorities.crt"
    password.write_text("secret\n")
    authorities.write_text("".join((site.tls_dir / "ca.crt").read_text() for site in (dr, east)))
    for site in (dr, east):
        site.run("user", "add", "--file", "pay", "--confirm", "--access", "read-write",
                 "--password-file", password)
        site.start_all()

    def pay(server, key):
        return json.loads(subprocess.check_output(
            [sys.executable, ROOT / "examples/pay_once.py", server, "alice", key, "100", "--ca",
             authorities, "--user", "pay", "--password-file", password], timeout=180))["balance"]

    production = east.processes("node")[0]["client"]
    assert pay(production, "real") == -100

    port = int(dr.processes("node")[0]["client"].split(":")[1])
    with socket.create_server(("127.0.0.1", port + 100)):
        refused = dr.run("branch", "create", "drill", "--port-offset", 100, expect=1)
    assert str(port + 100) in refused.stderr
    assert "no branches" in dr.run("branch", "list").stdout

    addresses = create(dr.run, "drill")
    assert [pay(address, address) for address in addresses] == [-200, -300, -400]
    assert pay(production, "later") == -200
    tls = ssl.create_default_context(cafile=authorities)
    with Connection(addresses[0], tls=tls) as stranger, pytest.raises(ReplyError, match="NOAUTH"):
        stranger.call("GET", "key")
    with Connection(addresses[0], tls=tls, auth=("pay", "secret")) as user:
        assert b"harbor_role:branch" in user.call("INFO", "harbor")
