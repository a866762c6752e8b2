"""Nodes of two releases serve together. The earlier is this tree with a lower ceiling."""

import json
from dataclasses import replace

from harness import HARBOR, Writer, harbor, wait_until

BELOW = replace(harbor, path=HARBOR.with_name("harbor_below"))
CEILINGS = {BELOW: 3, harbor: 4}
SITES = ("dr", "primary")


def upgrade_status(pair, site):
    return json.loads(harbor("upgrade", "status", "--json", "-c", pair.config(site)).stdout)


def finalize(pair, site, *options, expect=0):
    return harbor("upgrade", "finalize", "-c", pair.config(site), *options, expect=expect)


def start_with(program, pair, name):
    site = pair.process(name)["cluster"]
    program("start", "--dir", pair.dir, name)
    wait_until(lambda: upgrade_status(pair, site)["nodes"][name] == CEILINGS[program])
    wait_until(lambda: all(node["state"] == "up" for node in pair.status(site)["nodes"]))


def roll(program, pair, names, writer, end):
    for name in names:
        end(name)
        start_with(program, pair, name)
        writer.wait_for_more(20)


def assert_both_hold(pair, source, peer, *writers):
    pair.wait_mirrored(source, peer)
    for site in SITES:
        for writer in writers:
            pair.assert_holds(site, writer.acknowledged)


def test_a_pair_rolls_forward_back_and_forward_under_load(start_pair, tmp_path):
    pair = start_pair(BELOW.path, dr=15, logs=4)
    nodes = pair.names("dr") + pair.names("primary")

    with Writer(pair.client("primary"), "forward") as forward:
        roll(harbor, pair, nodes, forward, pair.stop)
    assert forward.error_replies == []
    assert forward.broken_connections <= len(pair.names("primary"))
    for site in SITES:
        harbor("checkpoint", "-c", pair.config(site))

    with Writer(pair.client("primary"), "back") as back:
        roll(BELOW, pair, nodes, back, pair.kill)
        roll(harbor, pair, nodes[::2], back, pair.kill)
    assert back.error_replies == []
    assert_both_hold(pair, "primary", "dr", forward, back)
    assert "dr-1, " in finalize(pair, "dr", "--force", expect=1).stderr

    # Both sites are mixed, and each release's command does one half of a failover.
    BELOW("promote", "--force", "--yes", "-c", pair.config("dr"))
    with Writer(pair.client("dr"), "promoted") as promoted:
        harbor("rejoin", "--from", "dr", "--export", tmp_path / "lost.jsonl",
               "-c", pair.config("primary"))
        roll(harbor, pair, nodes[1::2], promoted, pair.stop)
        assert "finalize it first" in finalize(pair, "dr", expect=1).stderr
        assert finalize(pair, "primary").stdout == "primary is now at level 4.\nFinalize dr next.\n"
        finalize(pair, "dr")
        assert pair.client("dr").call("RPUSH", "list", "a") == 1
        promoted.wait_for_more()
    assert promoted.error_replies == []
    assert promoted.broken_connections <= len(pair.names("dr")) // 2
    assert_both_hold(pair, "dr", "primary", forward, back, promoted)
    assert pair.client("primary").call("LRANGE", "list", 0, -1) == [b"a"]
    assert "already at level 4" in finalize(pair, "dr").stdout

    pair.stop("dr-0")
    for verb in (["node", "dr-0"], ["checkpoint"]):
        assert "install a later release" in BELOW(*verb, "-c", pair.config("dr"), expect=1).stderr


def test_status_says_why_a_peer_at_a_lower_level_gets_nothing(start_pair):
    pair = start_pair(BELOW.path, dr=14, logs=2)

    def upgrade(site):
        pair.kill(*pair.names(site))
        harbor("start", "--dir", pair.dir, *pair.names(site))
        wait_until(lambda: set(upgrade_status(pair, site)["nodes"].values()) == {4})

    upgrade("primary")
    assert upgrade_status(pair, "primary")["peers"] == {"dr": {"level": 3, "ceiling": 3}}
    assert "--force" in finalize(pair, "primary", expect=1).stderr
    assert "later release than this command" in BELOW(
        "upgrade", "finalize", "-c", pair.config("primary"), expect=1).stderr
    finalize(pair, "primary", "--force")
    pair.client("primary").call("SADD", "set", "a")
    wait_until(lambda: "dr is at level 3" in harbor("status", "-c", pair.config("primary")).stdout)
    assert pair.client("dr").call("EXISTS", "set") == 0

    upgrade("dr")
    finalize(pair, "dr")
    wait_until(lambda: pair.client("dr").call("SMEMBERS", "set") == [b"a"])
