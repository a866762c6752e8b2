"""Keys that expire, on a site that has just booted and has no peer to confirm its clocks."""

import contextlib
import json
import time

import pytest

from harness import ClusterClient, ReplyError, wait_until

OUTAGE_MS = 600_000
TEN_HOURS_MS = 36_000_000


def power_off(site):
    for node in site.processes("node"):
        site.kill(node["name"])
        (site.dir / node["data_dir"] / "clock").unlink(missing_ok=True)  # As after a boot.


def power_on(site, skew_ms):
    """Returns a client, once the site serves again with its clocks so far on."""
    skew = site.dir / f"{site.name}.skew"
    skew.write_text(str(skew_ms))
    for node in site.processes("node"):
        site.start(node, options=("--clock-skew-file", skew))
    site.wait_serving()
    return site.client()


def boot_later(site, skew_ms=OUTAGE_MS):
    power_off(site)
    return power_on(site, skew_ms)


def test_new_lives_end_on_time_and_only_older_deadlines_are_in_doubt(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "{a}old", "lease", "EX", 500)
    client = boot_later(site)
    client.call("SET", "{a}lock", "first", "NX", "PX", 1)
    client.call("PSETEX", "{a}token", 1, "v")
    client.call("SET", "{a}read", "v")
    client.call("GETEX", "{a}read", "PX", 1)
    client.call("HSET", "{a}hash", "field", "v")
    client.call("PEXPIRE", "{a}hash", 1)
    client.call("EVAL", "redis.call('SET', KEYS[1], 1, 'PX', 1) redis.call('INCR', KEYS[1]) "
                "redis.call('RENAME', KEYS[1], KEYS[2])", 2, "{a}counter", "{a}renamed", key="{a}")
    # By clocks that are wrong, this date would be still to come.
    client.call("SET", "{a}dated", "v")
    for command in (("EXPIREAT", "{a}dated"), ("SET", "{a}dated", "new", "EXAT")):
        with pytest.raises(ReplyError, match="nothing has confirmed its date"):
            client.call(*command, int(time.time()) + 400)
    assert client.call("GET", "{a}dated") == b"v"
    assert client.call("EXPIREAT", "{a}dated", 1) == 1
    time.sleep(0.01)
    assert client.call("SET", "{a}lock", "second", "NX") == "OK"
    assert client.call("HSET", "{a}token", "field", "v") == 1
    assert client.call("EXISTS", "{a}read", "{a}hash", "{a}renamed", "{a}dated") == 0
    assert client.call("MGET", "{a}lock", "{a}token") == [b"second", None]
    assert abs(site.status()["logs"][0]["last_time_ms"] - OUTAGE_MS - 1000 * time.time()) < 60_000

    # This also shows that the answers above did not wait for the doubt to end.
    with pytest.raises(ReplyError, match="nothing has measured"):
        client.call("GET", "{a}old")


def test_status_names_the_outage_and_the_operator_settles_it(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    for key in ("{a}token", "{a}set", "{a}deleted", "{a}counter"):
        site.client().call("SET", key, 1, "EX", 900 if key == "{a}counter" else 500)
    client = boot_later(site)
    for command in (("GET",), ("SET", 2, "NX"), ("EXPIRE", 10)):
        with pytest.raises(ReplyError, match="nothing has measured"):
            client.call(command[0], "{a}token", *command[1:])
    assert client.call("SET", "{a}set", 2) == "OK" and client.call("DEL", "{a}deleted") == 1
    assert client.call("MGET", "{a}set", "{a}deleted") == [b"2", None]
    assert client.call("INCR", "{a}counter") == 2

    status = site.status()
    assert OUTAGE_MS < status["logs"][0]["open_gaps"]["by_date_ms"] < OUTAGE_MS + 120_000
    assert ["harbor settle-outage" in str(a) for a in status["advice"] if a["topic"] == "outage"] \
        == [True]
    assert "confirm that length with --yes" in site.run("settle-outage", expect=2).stderr
    assert "is not a time" in site.run("settle-outage", "--outage", "soon", expect=2).stderr
    assert site.status()["logs"][0]["open_gaps"]["count"] == 1

    assert "Settled 1 of 1 log" in site.run("settle-outage", "--yes").stdout
    assert client.call("GET", "{a}token") is None
    lines = [json.loads(line) for line in site.run("log", "read", "--log", 0).stdout.splitlines()]
    assert abs(lines[-1]["time_ms"] - OUTAGE_MS - 1000 * time.time()) < 60_000
    dates = [effect["expires_ms"] for line in lines for effect in line["effects"]
             if effect["key"] == "{a}counter"]
    assert dates == [client.call("PEXPIRETIME", "{a}counter")] * 2
    assert [effect[3] for _, _, effects in client.call("HARBOR.LOG", 0, 1, 10_000, key="{a}")
            for effect in effects if effect[1] == b"{a}counter"] == dates
    assert 120 < client.call("TTL", "{a}counter") <= 300
    assert site.status()["logs"][0]["open_gaps"] is None
    assert "No log has an outage" in site.run("settle-outage", "--yes").stdout


def test_logs_with_different_outages_do_not_get_one_length(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 2).start_all()
    site.client().pipeline([("SET", key, 1) for key in "ab"])  # One in each log.
    client = boot_later(site)
    assert "has no log 2" in site.run("settle-outage", "--log", 2, expect=2).stderr
    assert "Settled 1 of 1 log" in site.run("settle-outage", "--log", 0, "--yes").stdout
    client.pipeline([("SET", key, "held", "EX", 300) for key in "ab"])
    client = boot_later(site)

    refusal = site.run("settle-outage", "--outage", "10min", "--yes", expect=1).stderr
    assert "--log 0: 1 outage " in refusal and "--log 1: 2 outages " in refusal
    site.run("settle-outage", "--log", 0, "--outage", "0s", "--yes")
    site.run("settle-outage", "--outage", "10min", "--yes")
    assert [client.call("GET", key) for key in "ab"] == [b"held"] * 2


def test_a_length_that_the_dates_deny_needs_force(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "lease", "held", "EX", 3600)
    client = boot_later(site)
    refusal = site.run("settle-outage", "--outage", "10h", "--yes", expect=1).stderr
    assert "that the dates show, so nothing was changed" in refusal
    assert client.call("GET", "lease") == b"held"
    site.run("settle-outage", "--outage", "10h", "--force", "--yes")
    assert client.call("GET", "lease") is None


def test_a_length_that_the_machines_clocks_deny_needs_force(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "lease", "held", "EX", 3600)
    boot_later(site, TEN_HOURS_MS).call("SET", "later", 1)
    (site.dir / "east.skew").write_text("0")
    wait_until(lambda: all((node["clock_ahead_ms"] or 0) < -OUTAGE_MS
                           for node in site.status()["nodes"]), "the corrected clocks")
    assert "--force" in site.run("settle-outage", "--outage", "9h", "--yes", expect=1).stderr
    site.run("settle-outage", "--outage", "0s", "--yes")
    assert site.client().call("GET", "lease") == b"held"


def test_a_length_that_a_peers_clocks_deny_needs_force(init_site):
    shape = ("--code", "3x", "--nodes", 3, "--logs", 1)
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    east.run("peer", "add", "west", "--peer-config", west.config)
    east.client().call("SET", "lease", "held", "EX", 3600)
    east.wait_mirrored("west")
    power_off(east)
    boot_later(west, 0)
    client = power_on(east, TEN_HOURS_MS)
    wait_until(lambda: any(advice["topic"] == "peer-clock" for advice in east.status()["advice"]))
    refusal = east.run("settle-outage", "--outage", "9h", "--yes", expect=1).stderr
    assert "the earliest clocks, here or at a peer, show, so nothing was changed" in refusal
    east.run("settle-outage", "--outage", "0s", "--yes")
    assert client.call("GET", "lease") == b"held"


def test_dates_that_went_back_for_one_log_settle_none(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 2).start_all()
    writes = [("SET", key, 1) for key in "ab"]  # One in each log.
    site.client().pipeline(writes)
    boot_later(site, -OUTAGE_MS).pipeline(writes)
    site.run("settle-outage", "--log", 0, "--outage", "0s", "--yes")
    assert "--force" in site.run("settle-outage", "--outage", "3s", "--yes", expect=1).stderr
    boot_later(site, -OUTAGE_MS).pipeline(writes)
    assert "the date went back" in site.run("settle-outage", "--yes", expect=1).stderr
    assert "Settled 1 of 1" in site.run("settle-outage", "--log", 0, "--yes").stdout


def test_no_deadline_is_compared_with_a_guess(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "lease", "held", "EX", 3600)
    client = boot_later(site)
    for option in ("GT", "LT"):
        with pytest.raises(ReplyError, match="nothing has measured"):
            client.call("EXPIRE", "lease", 3200, option)
    assert [client.call("EXPIRE", "lease", seconds, "GT") for seconds in (60, 3600)] == [0, 1]


def test_idle_times_count_an_outage_and_may_begin_inside_it(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().pipeline([
        ("XADD", "{a}jobs", 1, "f", "v"), ("XADD", "{a}jobs", 2, "f", "v"),
        ("XGROUP", "CREATE", "{a}jobs", "g", 0),
        ("XREADGROUP", "GROUP", "g", "ann", "STREAMS", "{a}jobs", ">")], key="{a}")
    client = boot_later(site)
    client.call("XCLAIM", "{a}jobs", "g", "bob", 0, 2, "IDLE", OUTAGE_MS // 2)
    client.call("RESTORE", "{a}copy", 0, client.call("DUMP", "{a}jobs"))

    def halves_idle(key):
        pending = client.call("XPENDING", key, "g", "-", "+", 2)
        return [round(idle_ms / (OUTAGE_MS / 2)) for _, _, idle_ms, _ in pending]

    assert halves_idle("{a}jobs") == halves_idle("{a}copy") == [2, 1]
    site.run("settle-outage", "--yes")
    assert halves_idle("{a}jobs") == halves_idle("{a}copy") == [2, 1]


def test_a_branchs_outage_is_settled_by_its_name(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    for key, seconds in (("token", 500), ("lease", 3600)):
        site.client().call("SET", key, 1, "EX", seconds)
    addresses = json.loads(site.run("branch", "create", "drill", "--json").stdout)["addresses"]
    ClusterClient(addresses).call("SET", "own", 1)
    boot_later(site)
    drill = ClusterClient(addresses)

    def serves():
        with contextlib.suppress(ReplyError, OSError):
            return drill.call("SET", "own", 2) and drill.call("GET", "lease")

    wait_until(serves, "the branch to serve")
    with pytest.raises(ReplyError, match="nothing has measured"):
        drill.call("GET", "token")
    assert "no branch named" in site.run("settle-outage", "--branch", "dril", expect=1).stderr
    assert "Settled 1 of 1" in site.run("settle-outage", "--branch", "drill", "--yes").stdout
    assert [drill.call("GET", key) for key in ("token", "lease")] == [None, b"1"]

    site.client().call("SET", "after", 1)
    site.run("branch", "create", "later")
    refusal = site.run("settle-outage", "--branch", "later", "--yes", expect=1).stderr
    assert "came before the branch's moment" in refusal
    site.run("settle-outage", "--branch", "later", "--outage", "10min", "--yes")


def test_status_names_a_branchs_outage(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "key", 1)
    addresses = json.loads(site.run("branch", "create", "drill", "--json").stdout)["addresses"]
    ClusterClient(addresses).call("SET", "own", 1)
    boot_later(site).call("SET", "key", 2)
    site.run("settle-outage", "--yes")

    def advice():
        return [str(advice) for advice in site.status()["advice"] if advice["topic"] == "outage"]

    assert ["settle-outage --branch drill" in text for text in wait_until(advice)] == [True]
    site.run("settle-outage", "--branch", "drill", "--yes")
    assert not advice()


def test_a_length_from_a_date_that_a_peer_had_denied_needs_force(init_site):
    shape = ("--code", "3x", "--nodes", 3, "--logs", 1)
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    boot_later(east, -TEN_HOURS_MS).call("SET", "first", 1)
    east.run("settle-outage", "--outage", "0s", "--yes")
    east.run("peer", "add", "west", "--peer-config", west.config)
    wait_until(lambda: any(advice["topic"] == "peer-clock" for advice in east.status()["advice"]))
    east.client().call("SET", "lease", "held", "EX", 3600)
    east.wait_mirrored("west")
    power_off(east)
    boot_later(west, 0)
    west.run("promote", "--yes")
    assert "when the outage began" in west.run("settle-outage", "--yes", expect=1).stderr
    assert "--force" in west.run("settle-outage", "--outage", "9h", "--yes", expect=1).stderr
    west.run("settle-outage", "--outage", "0s", "--yes")
    assert west.client().call("GET", "lease") == b"held"


def test_a_branch_is_not_settled_by_a_date_that_a_lost_peer_had_denied(init_site):
    shape = ("--code", "3x", "--nodes", 3, "--logs", 1)
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    boot_later(east, -TEN_HOURS_MS).call("SET", "first", 1)
    east.run("peer", "add", "west", "--peer-config", west.config)
    wait_until(lambda: any(advice["topic"] == "peer-clock" for advice in east.status()["advice"]))
    east.client().call("SET", "second", 1)
    east.wait_mirrored("west")
    power_off(west)
    boot_later(east, -TEN_HOURS_MS).call("SET", "third", 1)  # The nodes forget the peer's clocks.
    east.run("settle-outage", "--outage", "0s", "--yes")
    addresses = json.loads(east.run("branch", "create", "drill", "--json").stdout)["addresses"]
    ClusterClient(addresses).call("SET", "lease", "held", "EX", 3600)
    boot_later(east, 0)
    wait_until(lambda: "settle-outage --branch drill" in str(east.status()["advice"]))
    settle = ("settle-outage", "--branch", "drill", "--yes")
    assert "when the outage began" in east.run(*settle, expect=1).stderr
    assert "--force" in east.run(*settle, "--outage", "9h", expect=1).stderr
    east.run(*settle, "--outage", "0s")
    assert ClusterClient(addresses).call("GET", "lease") == b"held"
