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


def outage_advice(site):
    return [advice for advice in site.status()["advice"] if advice["topic"] == "outage"]


def assert_in_doubt(client, key):
    with pytest.raises(ReplyError, match="nothing has measured"):
        client.call("GET", key)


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


def test_status_notes_the_outage_and_asks_for_nothing(init_site):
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
    assert [(advice["severity"], "`harbor" in str(advice)) for advice in outage_advice(site)] \
        == [("note", False)]
    lines = [json.loads(line) for line in site.run("log", "read", "--log", 0).stdout.splitlines()]
    assert abs(lines[-1]["time_ms"] - OUTAGE_MS - 1000 * time.time()) < 60_000
    dates = [effect["expires_ms"] for line in lines for effect in line["effects"]
             if effect["key"] == "{a}counter"]
    assert dates == [client.call("PEXPIRETIME", "{a}counter")] * 2
    assert [effect[3] for _, _, effects in client.call("HARBOR.LOG", 0, 1, 10_000, key="{a}")
            for effect in effects if effect[1] == b"{a}counter"] == dates
    assert 120 < client.call("TTL", "{a}counter") <= 300


def test_a_lock_is_free_within_its_life_and_no_sooner_whatever_the_dates(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    began = time.monotonic()
    site.client().call("SET", "lock", "first", "EX", 8)
    client = boot_later(site, TEN_HOURS_MS)
    site.run("outage", "--at-most", "7d")

    def takes():
        with contextlib.suppress(ReplyError):
            return client.call("SET", "lock", "second", "NX")

    wait_until(takes, "the lock")
    assert time.monotonic() > began + 8


def test_the_operator_bounds_an_outage_that_the_dates_do_not(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 2).start_all()
    assert "Nothing was changed" in site.run("outage", "--at-most", "1s").stdout
    site.client().pipeline([("SET", key, "held", "EX", 3600) for key in "ab"])  # One in each log.
    client = boot_later(site, -TEN_HOURS_MS)
    assert_in_doubt(client, "a")
    [advice] = outage_advice(site)
    assert advice["severity"] == "warning" and "`harbor outage --at-most" in str(advice)
    assert "is not a time" in site.run("outage", "--at-most", "soon", expect=2).stderr
    assert "100 years" in site.run("outage", "--at-most", "40000d", expect=2).stderr

    for at_most, is_served in (("10min", True), ("10h", False), ("0", True)):
        assert "In 2 logs" in site.run("outage", "--at-most", at_most).stdout
        for key in "ab":
            if is_served:
                assert client.call("GET", key) == b"held"
            else:
                assert_in_doubt(client, key)
    gaps = site.status()["logs"][0]["open_gaps"]
    assert (gaps["count"], gaps["at_most_ms"], gaps["bounded"]) == (1, 0, True)
    assert [advice["severity"] for advice in outage_advice(site)] == ["note"]


def test_status_says_how_many_outages_need_a_bound(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "lease", "held", "EX", 3600)
    for _ in range(2):
        client = boot_later(site, -TEN_HOURS_MS)
        client.call("SET", "later", 1)
    site.run("outage", "--at-most", "1min")
    assert_in_doubt(client, "lease")
    assert "`harbor outage --last 2 --at-most" in str(outage_advice(site))
    site.run("outage", "--last", 2, "--at-most", "1min")
    assert client.call("GET", "lease") == b"held"


def test_a_promoted_site_whose_clocks_differ_serves_no_dead_key_and_expires_no_live_one(init_site):
    shape = ("--code", "3x", "--nodes", 3, "--logs", 1)
    west = init_site("west", "--role", "standby", *shape).start_all()
    east = init_site("east", "--role", "primary", *shape).start_all()
    boot_later(east, TEN_HOURS_MS).call("SET", "first", 1)
    east.run("peer", "add", "west", "--peer-config", west.config)
    wait_until(lambda: any(advice["topic"] == "peer-clock" for advice in east.status()["advice"]))
    east.client().pipeline([("SET", "token", 1, "EX", 500), ("SET", "lease", 1, "EX", 3600)])
    east.wait_mirrored("west")
    power_off(east)
    boot_later(west)
    assert "is not the primary" in west.run("outage", "--at-most", 0, expect=1).stderr
    west.run("promote", "--yes")
    assert_in_doubt(west.client(), "token")
    assert west.client().call("GET", "lease") == b"1"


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
    site.run("outage", "--at-most", "1h")
    assert halves_idle("{a}jobs") == halves_idle("{a}copy") == [2, 1]


def test_a_branchs_outage_is_named_and_bounded_by_its_name(init_site):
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
    assert_in_doubt(drill, "token")
    wait_until(lambda: "In branch drill" in str(outage_advice(site)), "the branch's note")
    assert "no branch named" in site.run("outage", "--branch", "dril", "--at-most", 0,
                                         expect=1).stderr
    assert "In 1 log" in site.run("outage", "--branch", "drill", "--at-most", 0).stdout
    assert [drill.call("GET", key) for key in ("token", "lease")] == [b"1", b"1"]
    assert_in_doubt(site.client(), "token")

    site.client().call("SET", "after", 1)
    made = json.loads(site.run("branch", "create", "later", "--json").stdout)
    later = ClusterClient(made["addresses"])
    assert_in_doubt(later, "token")
    assert later.call("GET", "lease") == b"1"
    site.run("outage", "--branch", "later", "--at-most", 0)
    assert later.call("GET", "token") == b"1"
