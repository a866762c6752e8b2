"""A cluster that is trusted only to receive neither deposes nor fills the one that ships to it."""

import pytest

from harness import ReplyError, wait_until
from harness.waiting import mark


@pytest.fixture
def sites(init_site):
    east, audit = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1).start_all()
        for name, role in (("east", "primary"), ("audit", "standby")))
    east.client().pipeline([("SET", "pay:1", "10"), ("SET", "card:1", "4111")])
    return east, audit


def trust(site, other, *flags):
    return site.run("certs", "trust", other.name, other.tls_dir / "ca.crt", *flags).stdout


def promote_and_meet(east, audit):
    """Returns the role of `east` once it has seen the promotion."""
    east.wait_mirrored("audit")
    audit.run("promote", "--yes", "--force")
    wait_until(lambda: (status := east.status())["role"] != "primary" or "fork" in str(status))
    return east.status()["role"]


def test_a_promoted_filtered_peer_does_not_stop_the_primary(sites):
    east, audit = sites
    east.run("peer", "add", "audit", "--prefix", "pay:")
    assert promote_and_meet(east, audit) == "primary"
    assert east.client().call("GET", "card:1") == b"4111"


def test_a_promoted_filtered_peer_confirms_no_entry_that_its_filter_emptied(sites):
    east, audit = sites
    script = "redis.call('SET', KEYS[1], 1) return redis.call('HARBOR.ENTRY', KEYS[1])"
    east.run("peer", "add", "audit", "--prefix", "pay:")
    client = east.client()
    entries = {key: client.call("EVAL", script, 1, key, key=key) for key in ("card:2", "pay:2")}
    wait_until(lambda: client.call("HARBOR.WAIT", "pay:2", 500, "ENTRY", entries["pay:2"]) == 1)
    assert client.call("HARBOR.WAIT", "card:2", 500, "ENTRY", entries["card:2"]) == 0
    promote_and_meet(east, audit)
    client = audit.client()
    assert client.call("HARBOR.WAIT", "pay:2", 100, "ENTRY", entries["pay:2"]) == 0
    with pytest.raises(ReplyError, match="STALEERA"):
        client.call("HARBOR.WAIT", "card:2", 100, "ENTRY", entries["card:2"])


def test_a_promoted_filtered_peer_can_rejoin(sites):
    east, audit = sites
    east.run("peer", "add", "audit", "--prefix", "pay:")
    promote_and_meet(east, audit)
    audit.client().call("SET", "pay:2", "drill")
    east.client().call("SET", "pay:3", "30")
    export = audit.dir / "drill.jsonl"
    audit.run("rejoin", "--from", "east", "--export", export)
    assert "drill" in export.read_text()
    east.client().call("SET", "pay:4", "40")
    east.wait_mirrored("audit")
    reads = [("GET", key) for key in ("pay:2", "pay:3", "pay:4", "card:1")]
    assert audit.client().pipeline(reads) == [None, b"30", b"40", None]


def test_a_receiver_that_rejoins_keeps_no_log_for_the_primary(sites):
    east, audit = sites
    trust(east, audit, "--receive-only")
    east.run("peer", "add", "audit")
    promote_and_meet(east, audit)
    assert "east" in audit.status()["peers"]
    audit.run("rejoin", "--from", "east", "--export", audit.dir / "drill.jsonl")
    assert not audit.status()["peers"]
    east.client().call("SET", "pay:2", "20")
    east.wait_mirrored("audit")


def test_an_export_from_before_its_promotion_names_the_filter(sites, tmp_path):
    east, audit = sites
    east.run("peer", "add", "audit", "--prefix", "pay:")
    east.wait_mirrored("audit")
    then = mark()
    east.client().call("SET", "pay:2", "20")
    promote_and_meet(east, audit)
    assert "filtered copy" in audit.run("export", "--rdb", tmp_path / "a.rdb", "--at", then).stdout


def restored_value(init_site, backup):
    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1)
    new.start_all().run("backup", "restore", "--from", backup)
    return new.client().call("GET", "pay:1")


@pytest.mark.parametrize("first", ["east", "audit"])
def test_a_receivers_backup_gets_no_drill_and_goes_on_at_the_primary(sites, init_site, tmp_path,
                                                                     first):
    east, audit = sites
    run = ("backup", "run", "--to", tmp_path / "backup")
    trust(east, audit, "--receive-only")
    east.run("peer", "add", "audit")
    east.wait_mirrored("audit")
    (east if first == "east" else audit).run(*run)
    promote_and_meet(east, audit)
    audit.client().call("SET", "pay:1", "drill")
    for options in ([], ["--new-base-after", 0]):
        assert "If this is a drill" in audit.run(*run, *options, expect=1).stderr
    east.client().call("SET", "pay:1", "20")
    east.run(*run)
    assert restored_value(init_site, tmp_path / "backup") == b"20"


def test_a_drill_does_not_reach_a_backup_through_the_receivers_own_standby(sites, init_site,
                                                                           tmp_path):
    east, audit = sites
    copy = init_site("copy", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1)
    run = ("backup", "run", "--to", tmp_path / "backup")
    copy.start_all()
    trust(east, audit, "--receive-only")
    east.run("peer", "add", "audit")
    audit.run("peer", "add", "copy")
    east.wait_mirrored("audit")
    audit.wait_mirrored("copy")
    copy.run(*run)
    promote_and_meet(east, audit)
    audit.client().call("SET", "pay:1", "drill")
    audit.wait_mirrored("copy")
    assert "If this is a drill" in copy.run(*run, expect=1).stderr
    east.client().call("SET", "pay:1", "20")
    east.run(*run)
    assert restored_value(init_site, tmp_path / "backup") == b"20"


def test_a_drill_does_not_begin_the_logs_that_a_backup_still_lacks(init_site, tmp_path):
    east, audit = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 2).start_all()
        for name, role in (("east", "primary"), ("audit", "standby")))
    run = ("backup", "run", "--to", tmp_path / "backup")
    trust(east, audit, "--receive-only")
    east.run("peer", "add", "audit")
    east.wait_mirrored("audit")
    audit.run(*run, "--logs", "0-0")
    promote_and_meet(east, audit)
    audit.client().pipeline([("SET", key, "drill") for key in "ab"])
    assert "If this is a drill" in audit.run(*run, "--logs", "1-1", expect=1).stderr
    east.run(*run)


@pytest.mark.parametrize("primary", ["answers", pytest.param("is silent", marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no peer is told of its right"))])
def test_a_drill_is_refused_though_no_agent_has_run_since_its_right_was_taken(
        sites, tmp_path, primary):
    east, audit = sites
    run = ("backup", "run", "--to", tmp_path / "backup")
    east.run("peer", "add", "audit")
    east.wait_mirrored("audit")
    audit.run(*run)
    trust(east, audit, "--receive-only")
    for node in east.processes("node"):  # So that each has surely read that.
        east.kill(node["name"])
        east.start(node)
    east.wait_serving()
    assert promote_and_meet(east, audit) == "primary"
    audit.client().call("SET", "pay:1", "drill")
    for node in east.processes("node") if primary == "is silent" else []:
        east.kill(node["name"])
    if audit.run(*run, expect=None).returncode == 0:
        pytest.fail("the drill has entered the backup")


def test_a_receiver_that_is_promoted_for_good_goes_on_with_its_backup(sites, init_site, tmp_path):
    east, audit = sites
    run = ("backup", "run", "--to", tmp_path / "backup")
    east.run("peer", "add", "audit", "--prefix", "pay:")
    east.wait_mirrored("audit")
    audit.run(*run)
    promote_and_meet(east, audit)
    audit.run(*run, "--no-drill")
    audit.client().call("SET", "pay:1", "for good")
    audit.run(*run)
    assert restored_value(init_site, tmp_path / "backup") == b"for good"


def test_a_receivers_backup_goes_on_after_its_rejoin(sites, init_site, tmp_path):
    east, audit = sites
    east.run("peer", "add", "audit", "--prefix", "pay:")
    promote_and_meet(east, audit)
    audit.client().call("SET", "pay:1", "drill")
    audit.run("backup", "run", "--to", tmp_path / "backup")
    audit.run("rejoin", "--from", "east", "--export", audit.dir / "drill.jsonl")
    east.client().call("SET", "pay:1", "20")
    east.wait_mirrored("audit")
    audit.run("backup", "run", "--to", tmp_path / "backup")
    assert restored_value(init_site, tmp_path / "backup") == b"20"


@pytest.mark.parametrize("verb", ["rejoin", "peer add"])
def test_a_filtered_copy_that_is_connected_anew_only_receives(sites, verb):
    east, audit = sites
    east.run("peer", "add", "audit", "--prefix", "pay:")
    east.run("peer", "remove", "audit")
    (east.tls_dir / "peers" / "audit.crt").unlink()
    assert "for shipping" in trust(east, audit)
    rejoin = ("rejoin", "--from", "east", "--export", audit.dir / "none.jsonl")
    site, words = (audit, rejoin) if verb == "rejoin" else (east, ("peer", "add", "audit"))
    site.run(*words)
    assert "only to receive" in trust(east, audit)


@pytest.mark.parametrize("right, has_own_file", [("--receive-only", False), ("--may-lead", True)])
def test_a_peer_that_answers_at_another_peers_address_is_not_taken_for_it(
        init_site, sites, right, has_own_file):
    east, audit = sites
    east.run("peer", "add", "audit")
    east.run("certs", "trust", "other", audit.tls_dir / "ca.crt", right)
    (east.tls_dir / "peers" / "audit.crt").unlink()
    if has_own_file:
        real = init_site("real", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1)
        east.run("certs", "trust", "audit", real.tls_dir / "ca.crt")
    wait_until(lambda: "of another cluster than audit" in str(east.status()))
    client = east.client()
    client.call("SET", "pay:2", "20")
    assert client.call("HARBOR.WAIT", "pay:2", 1500) == 0
    audit.run("promote", "--yes", "--force")
    assert audit.client().call("GET", "pay:2") is None
    if right == "--receive-only":
        assert client.call("HARBOR.WAIT", "pay:2", 3000) == 0
        assert east.status()["role"] == "primary"


def test_a_peer_that_may_lead_cannot_ship_in_anothers_name(init_site, sites):
    east, audit = sites
    east.run("peer", "add", "audit")
    east.wait_mirrored("audit")
    real = init_site("real", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1)
    audit.run("certs", "trust", "other", east.tls_dir / "ca.crt", "--may-lead")
    audit.run("certs", "trust", "east", real.tls_dir / "ca.crt", "--may-lead")
    wait_until(lambda: "certificate for the name east" in str(east.status()))
    client = east.client()
    client.call("SET", "pay:2", "20")
    assert client.call("HARBOR.WAIT", "pay:2", 1500) == 0
    assert audit.client().call("GET", "pay:2") is None


def test_a_peer_with_a_filter_in_the_clusters_file_only_receives(sites):
    east, audit = sites
    with east.config.open("a") as file:
        file.write('[[peers]]\nname = "audit"\naddresses = ["audit.invalid:1"]\n'
                   'prefixes = ["pay:"]\n')
    assert "only to receive" in trust(east, audit)


def test_a_filtered_peer_that_was_named_to_lead_deposes_the_primary(sites):
    east, audit = sites
    trust(east, audit, "--may-lead")
    east.run("peer", "add", "audit", "--prefix", "pay:")
    assert promote_and_meet(east, audit) == "deposed"


def test_a_peer_that_gets_every_key_after_all_may_take_over(sites):
    east, audit = sites
    assert "only to receive" in east.run("peer", "add", "audit", "--prefix", "pay:").stdout
    assert "may now succeed" in east.run("peer", "set", "audit", "--all-keys").stdout
    audit.run("rejoin", "--from", "east", "--export", audit.dir / "none.jsonl", "--reseed")
    east.wait_mirrored("audit")
    wait_until(lambda: east.run("switchover", "--to", "audit", expect=None).returncode == 0)
    assert audit.client().call("GET", "card:1") == b"4111"


def test_a_receiver_stays_one_and_cannot_ship_back_until_it_is_named(sites):
    east, audit = sites
    trust(east, audit, "--receive-only")
    east.run("peer", "add", "audit")
    assert "only to receive" in trust(east, audit)
    assert "only to receive" in east.run("switchover", "--to", "audit", expect=1).stderr
    assert east.status()["role"] == "primary"
    trust(east, audit, "--may-lead")
    wait_until(lambda: east.run("switchover", "--to", "audit", expect=None).returncode == 0)
    audit.wait_mirrored("east")
