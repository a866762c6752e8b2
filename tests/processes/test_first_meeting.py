"""`peer add` brings two clusters in touch, which must cost no primary its role."""

import pytest

from harness import ReplyError, wait_until


def small_site(init_site, name, role):
    return init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1)


def test_a_copy_that_was_promoted_for_a_drill_is_refused_before_it_is_trusted(init_site):
    east = small_site(init_site, "east", "primary").start_all()
    drill = small_site(init_site, "drill", "standby").start_all()
    east.client().call("SET", "pay:1", "10")
    east.run("peer", "add", "drill")
    east.wait_mirrored("drill")
    plan = drill.run("promote", "--dry-run", "--force").stdout
    assert "This would depose east, which is a healthy primary." in plan
    east.run("peer", "remove", "drill")
    trust = [east.tls_dir / "peers/drill.crt", drill.tls_dir / "peers/east.crt"]
    for file in trust:
        file.unlink()
    wait_until(lambda: "healthy" not in drill.run("promote", "--dry-run", "--force").stdout,
               "the trust to end")
    assert "This deposes east, if" in drill.run("promote", "--yes", "--force").stdout

    assert "was a drill" in east.run("peer", "add", "drill", expect=1).stderr
    assert "would depose east" in drill.run("peer", "add", "east", expect=1).stderr
    assert not any(file.exists() for file in trust)
    assert east.client().call("SET", "pay:2", "20") == "OK"


def test_a_new_primary_that_only_trusts_its_peer_serves_once_that_is_added(init_site):
    east, west = small_site(init_site, "east", "primary"), small_site(init_site, "west", "standby")
    east.run("certs", "trust", "west", west.tls_dir / "ca.crt")
    west.run("certs", "trust", "east", east.tls_dir / "ca.crt")
    west.start_all()
    for process in east.processes("etcd") + east.processes("node"):
        east.start(process)
    east.wait_all_up()
    with pytest.raises(ReplyError, match="until west says"):
        east.client().call("GET", "pay:1")
    assert "harbor peer add" in east.status()["advice"][0]["action"]
    east.run("peer", "add", "west")
    assert east.client().call("SET", "pay:1", "10") == "OK"
    east.wait_mirrored("west")
