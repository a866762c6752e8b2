"""A cluster follows one history: rebuilt primaries, and promotions beside a live one."""

import json
import re

import pytest

from harness import ReplyError, wait_until


@pytest.fixture
def paid_pair(start_pair):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2)
    pair.values = {f"pay:{i}": b"paid" for i in range(40)}
    pair.client("primary").pipeline([("SET", *item) for item in pair.values.items()])
    pair.wait_mirrored()
    return pair


def lose_primary(pair):
    lost = pair.names("primary", "etcd") + pair.names("primary")
    pair.kill(*lost)
    pair.wipe(*lost)
    return lost


@pytest.mark.parametrize("promoted_first", [True, False])
def test_a_primary_on_empty_disks_never_answers_for_what_its_peer_holds(paid_pair, promoted_first):
    pair = paid_pair
    lost = lose_primary(pair)
    if promoted_first:
        pair.run("dr", "promote", "--yes")
    pair.start(*lost)
    with pytest.raises(ReplyError, match="READONLY"):
        pair.client("primary").call("SET", "pay:7", "paid twice", "NX")
    assert pair.status("primary")["role"] == "standby"
    if not promoted_first:
        wait_until(lambda: "promote the one that does" in str(pair.status("primary")["advice"]))
        assert "promote that one" in pair.run("primary", "promote", "--yes", expect=1).stderr
    pair.run("dr", "promote", "--yes")
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", pair.values)


def test_a_rebuilt_primary_whose_file_names_no_peer_is_told_by_its_successor(paid_pair):
    pair = paid_pair
    lost = lose_primary(pair)
    pair.run("dr", "promote", "--yes")
    name_no_peer(pair)
    pair.start(*lost)
    wait_until(lambda: pair.status("primary")["role"] != "primary", "the new cluster to give way")
    pair.run("primary", "rejoin", "--from", "dr", "--export", pair.dir / "none.jsonl", "--reseed")
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", pair.values)


def name_no_peer(pair):
    file = pair.config("primary")
    text, count = re.subn(r"^\[\[peers?\]\]\n(.+\n)*", "", file.read_text(), flags=re.M)
    assert count == 1
    file.write_text(text)


def expect_founding(pair):
    with pytest.raises(ReplyError, match="CLUSTERDOWN .* until dr says"):
        pair.client("primary").call("SET", "pay:7", "paid twice", "NX")
    status = pair.status("primary")
    assert status["role_state"] == "founding"
    assert "promote --force" in status["advice"][0]["action"]


@pytest.mark.parametrize("file_names_peer", [True, False])
def test_a_rebuilt_primary_that_is_cut_off_serves_nothing(paid_pair, file_names_peer):
    pair = paid_pair
    lost = lose_primary(pair)
    pair.run("dr", "promote", "--yes")
    if not file_names_peer:
        name_no_peer(pair)
    pair.link("--cut")
    pair.start(*lost)
    expect_founding(pair)
    pair.link("--heal")
    wait_until(lambda: pair.status("primary")["role"] == "standby", "the new cluster to give way")


def test_a_founding_primary_that_loses_etcd_is_told_the_way_out(start_pair):
    pair = start_pair(primary=3, dr=14, link_rtt_ms=2)
    lost = lose_primary(pair)
    pair.link("--cut")
    pair.start(*lost)
    expect_founding(pair)
    pair.kill(*lost)
    pair.wipe(*pair.names("primary", "etcd"))
    pair.start(*lost)
    advice = "empty their data folders"
    wait_until(lambda: advice in pair.run("primary", "recover", expect=1).stderr, "the advice")
    pair.kill(*pair.names("primary"))
    pair.wipe(*pair.names("primary"))
    pair.start(*pair.names("primary"))
    expect_founding(pair)


def test_a_rebuilt_primary_that_was_forced_to_serve_stops_once_it_meets_its_peer(paid_pair):
    pair = paid_pair
    lost = lose_primary(pair)
    pair.run("dr", "promote", "--yes")
    pair.link("--cut")
    pair.start(*lost)
    expect_founding(pair)
    assert "Start dr" in pair.run("primary", "promote", "--yes", expect=1).stderr
    pair.run("primary", "promote", "--yes", "--force")
    assert pair.client("primary").call("SET", "stray", "1") == "OK"
    pair.link("--heal")
    wait_until(lambda: {log["role"] for log in pair.status("primary")["logs"]} == {"deposed"})
    with pytest.raises(ReplyError, match="rejoin"):
        pair.client("primary").call("GET", "pay:7")

    export = pair.dir / "lost.jsonl"
    rejoin = ("primary", "rejoin", "--from", "dr", "--export", export)
    assert "--reseed" in pair.run(*rejoin, expect=1).stderr
    pair.run(*rejoin, "--reseed")
    lines = [json.loads(line) for line in export.read_text().splitlines()]
    assert [effect["key"] for line in lines for effect in line["effects"]] == ["stray"]
    pair.wait_mirrored("dr", "primary")
    pair.assert_holds("primary", {**pair.values, "stray": None})


def test_promotion_beside_a_healthy_primary_needs_force(paid_pair):
    pair = paid_pair
    assert json.loads(pair.run("dr", "promote", "--dry-run", "--json").stdout)["primary_is_healthy"]
    refusal = pair.run("dr", "promote", "--yes", expect=1).stderr
    assert "switchover" in refusal and "--force" in refusal
    assert pair.client("primary").call("SET", "still", "here") == "OK"
    pair.wait_mirrored()
    forced = pair.run("dr", "promote", "--yes", "--force").stdout
    assert "This deposes primary, which is a healthy primary." in forced
    wait_until(lambda: pair.status("primary")["leader"] == "dr", "the old primary to yield")
    status = pair.status("primary")
    assert status["role"] == "deposed"
    assert any("dr was promoted" in advice["problem"] for advice in status["advice"])
