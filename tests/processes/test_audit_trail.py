"""`harbor audit`, and the nodes' logs, say who changed a cluster."""

import json
import os
import subprocess

from harness import harbor, wait_until
from harness.etcd import Etcd


def events(pair, site):
    return [json.loads(line) for line in pair.run(site, "audit", "--json").stdout.splitlines()]


def ends(pair, site):
    return [(event["operator"], event["command"].split(" -")[0], event["result"])
            for event in events(pair, site) if event["result"] != "started"]


def logged(pair, node):
    lines = (line.partition(" info audit ")[2] for line in pair.log_of(node).splitlines())
    return [json.loads(line) for line in lines if line]


def test_both_sites_record_who_did_what_and_keep_it_through_a_lost_etcd(start_pair, tmp_path):
    pair = start_pair(dr=14, logs=2)
    pair.run("dr", "certs", "issue", "--operator", "ann")
    ann = {"env": {**os.environ, "HARBOR_OPERATOR": "ann"}}
    pair.run("dr", "promote", "--dry-run", **ann)
    pair.run("dr", "promote", "--yes", expect=1, **ann)
    assert pair.run("primary", "switchover", "--to", "dr").stderr == ""
    pair.run("dr", "peer", "pause", "redis://ann:hunter2@host", expect=None)
    (tmp_path / "password").write_text("hunter2\n")
    pair.run("dr", "user", "add", "app", "--access", "admin", "--password-file",
             tmp_path / "password", **ann)
    assert "ann.crt" in pair.run("primary", "peer", "pause", "dr", expect=1, **ann).stderr

    assert ends(pair, "primary") == [("admin", "switchover", "ok")]
    assert ends(pair, "dr") == [
        ("admin", "certs issue", "ok"), ("ann", "promote", "refused"),
        ("admin", "switchover", "ok"), ("admin", "peer pause redis://***@host", "failed"),
        ("ann", "user add app", "ok")]
    trail = events(pair, "dr")
    serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in",
                                      pair.dir / "dr-tls/operators/ann.crt"], text=True)
    assert serial == f"serial={trail[-1]['certificate']}\n"
    for node in pair.names("dr"):
        wait_until(lambda: logged(pair, node) == trail, f"{node} to log the trail")
        assert "hunter2" not in pair.log_of(node)

    etcd = pair.names("dr", "etcd")
    pair.kill(*etcd)
    pair.wipe(*etcd)
    pair.start(*etcd)
    wait_until(lambda: pair.run("dr", "audit", expect=None).returncode == 0, "the new etcd")
    pair.run("dr", "recover")
    wait_until(lambda: events(pair, "dr")[:len(trail)] == trail, "the trail to come back")
    assert ends(pair, "dr")[-1] == ("admin", "recover", "ok")


def test_a_killed_command_stays_unfinished_and_a_broken_trail_stops_no_promotion(start_pair):
    pair = start_pair(dr=14, logs=2)
    pair.kill(*pair.names("primary"))
    command = harbor.launch(pair.dir / "command.log", "peer", "pause", "dr",
                            "-c", pair.config("primary"))
    wait_until(lambda: events(pair, "primary"), "the start to be recorded")
    command.kill()
    command.wait()
    assert "unfinished  peer pause dr" in pair.run("primary", "audit").stdout

    Etcd(pair.process("dr-etcd-0"), pair.dir / "dr-tls").put("harbor/audit/head", b"damaged")
    assert "may lack this command" in pair.run("dr", "promote", "--yes").stderr
    assert pair.client("dr").call("SET", "key", "value") == "OK"
