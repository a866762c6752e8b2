"""A third cluster keeps its filter through every verb, and none claims to feed it in vain."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Site, wait_until


@pytest.fixture
def sites(init_site):
    """`east` ships all keys to `west`, and only some to `audit`."""
    east, west, audit = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 2,
                  "--set", "log.retention=0").start_all()
        for name, role in (("east", "primary"), ("west", "standby"), ("audit", "standby")))
    east.run("peer", "add", "west")
    east.run("peer", "add", "audit", "--prefix", "pay:", "--rate", "9MiB/s")
    east.client().pipeline([("SET", "pay:1", "10"), ("SET", "card:1", "4111")])
    east.wait_mirrored("west")
    east.wait_mirrored("audit")
    return east, west, audit


def entry_for_audit(site):
    peers = json.loads(site.run("peer", "list", "--json").stdout)
    return next(peer for peer in peers if peer["name"] == "audit")


def test_a_rejoin_needs_the_primarys_trust_and_keeps_the_filter(sites):
    east, west, audit = sites
    for name in list(east.running):
        east.kill(name)
    west.run("promote", "--yes")
    rejoin = ("rejoin", "--from", "west", "--export", audit.dir / "lost.jsonl")
    assert "peer add" in audit.run(*rejoin, "--reseed", expect=1).stderr
    assert audit.client().call("GET", "pay:1") == b"10"
    assert "gets nothing" in audit.run(*rejoin, expect=1).stderr
    assert entry_for_audit(west)["prefixes"] == ["pay:"]

    west.run("peer", "add", "audit", "--no-wait", expect=None)
    wait_until(lambda: audit.run(*rejoin, "--reseed", expect=None).returncode == 0)
    west.wait_mirrored("audit")
    assert audit.client().pipeline([("GET", "pay:1"), ("GET", "card:1")]) == [b"10", None]


@pytest.mark.parametrize("trimmed", [False, True])
def test_a_third_clusters_lines_are_not_certain_since_the_old_primary_went_on(init_site, trimmed):
    east, west = small_site(init_site, "east", "primary"), small_site(init_site, "west")
    audit = init_site("audit", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1,
                      "--set", f"log.retention={0 if trimmed else '1h'}").start_all()
    client = east.client()
    client.call("SET", "limit", "1" * 300)
    for peer in ("west", "audit"):
        east.run("peer", "add", peer)
        east.wait_mirrored(peer)
    east.run("peer", "remove", "west")
    wait_until(lambda: "west" not in str(east.status()["logs"][0]["peers"]))
    client.call("APPEND", "limit", "0")
    east.wait_mirrored("audit")

    def has_trimmed_the_write():
        audit.run("checkpoint")
        return "set_range" not in audit.run("log", "read", "--log", "0").stdout

    if trimmed:
        wait_until(has_trimmed_the_write)
    east.run("peer", "remove", "audit")
    wait_until(lambda: not east.status()["logs"][0].get("peers"))
    client.call("SET", "limit", "1" * 300)
    west.run("promote", "--yes", "--force")
    west.run("peer", "add", "audit", "--no-wait", expect=None)
    export = audit.dir / "lost.jsonl"
    rejoin = ("rejoin", "--from", "west", "--export", export, "--reseed")
    wait_until(lambda: audit.run(*rejoin, expect=None).returncode == 0)
    lines = map(json.loads, export.read_text().splitlines())
    found = [(line["effects"][0]["op"], line.get("certain")) for line in lines]
    assert found == ([] if trimmed else [("set_range", False)]) + [("set", False)]


def test_adding_a_peer_again_changes_only_what_is_named_and_tells_if_it_cannot_follow(sites):
    east, _, audit = sites
    east.run("peer", "add", "audit")
    entry = entry_for_audit(east)
    assert (entry["prefixes"], entry["bytes_per_second"]) == (["pay:"], 9 * 2**20)

    east.run("peer", "remove", "audit")
    east.client().call("SET", "pay:2", "20")

    def trimmed():
        east.run("checkpoint")
        logs = zip(east.status()["logs"], audit.status()["logs"])
        return any(ours["first"] > theirs["last"] + 1 for ours, theirs in logs)

    wait_until(trimmed)
    assert "rejoin" in east.run("peer", "add", "audit", "--prefix", "pay:", expect=1).stderr
    audit.run("rejoin", "--from", "east", "--export", audit.dir / "none.jsonl", "--reseed")
    east.wait_mirrored("audit")
    assert audit.client().pipeline([("GET", "pay:2"), ("GET", "card:1")]) == [b"20", None]


def test_a_refused_namesake_leaves_the_real_peer_trusted(sites, tmp_path):
    east, west, _ = sites
    (tmp_path / "staging").mkdir()
    namesake = Site(tmp_path / "staging", "west")
    try:
        namesake.init("--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 2)
        namesake.start_all().client().call("SET", "other", "data")
        refusal = east.run("peer", "add", "west", "--peer-config", namesake.config, expect=1)
        assert "other data" in refusal.stderr
    finally:
        namesake.close()
    trusted = east.tls_dir / "peers" / "west.crt"
    assert trusted.read_text() == (west.tls_dir / "ca.crt").read_text()
    assert not (namesake.tls_dir / "peers" / "east.crt").exists()
    east.client().call("SET", "pay:2", "20")
    east.wait_mirrored("west")


def small_site(init_site, name, role="standby"):
    return init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1).start_all()


def test_of_two_primaries_that_add_an_empty_standby_at_once_only_one_says_it_ships(init_site):
    primaries = {name: small_site(init_site, name, "primary") for name in ("east", "west")}
    standby = init_site("dr", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1)

    def add(name):
        return primaries[name].run("peer", "add", "dr", "--no-wait", expect=None).stdout

    # These only exchange authorities, so that neither has to wait for that in the race.
    assert not any(map(add, primaries))
    standby.start_all()
    with ThreadPoolExecutor() as pool:
        said = dict(zip(primaries, pool.map(add, primaries)))
    source = wait_until(lambda: standby.status()["logs"][0].get("source"))
    assert {name for name in said if "ships to" in said[name]} <= {source}
    assert "ships to" in add(source)


def test_a_primary_that_was_once_filtered_exports_its_deletes_of_other_keys(init_site):
    east = small_site(init_site, "east", "primary")
    pays = init_site("pays", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 1,
                     "--set", "log.retention=0").start_all()
    west = small_site(init_site, "west")
    east.run("peer", "add", "pays", "--prefix", "pay:")
    east.client().call("SET", "pay:1", "10")
    east.wait_mirrored("pays")
    for name in list(east.running):
        east.kill(name)
    pays.run("promote", "--yes")
    pays.run("peer", "remove", "east", expect=None)
    pays.run("peer", "add", "west")
    pays.client().call("SET", "card:1", "4111")
    pays.wait_mirrored("west")
    pays.run("peer", "remove", "west")
    pays.client().call("DEL", "card:1")
    pays.run("checkpoint")
    west.run("promote", "--yes", "--force")
    export = pays.dir / "lost.jsonl"
    pays.run("rejoin", "--from", "west", "--export", export, "--reseed")
    lines = map(json.loads, export.read_text().splitlines())
    assert [(line["row"], line["effects"][0]["key"]) for line in lines] == [(True, "card:1")]


def test_verify_takes_a_prefix_that_is_not_text(init_site):
    east, audit = small_site(init_site, "east", "primary"), small_site(init_site, "audit")
    east.run("peer", "add", "audit", "--prefix", os.fsdecode(b"\xc1pay:"))
    east.client().call("SET", b"\xc1pay:1", "10")
    east.wait_mirrored("audit")
    assert audit.client().call("GET", b"\xc1pay:1") == b"10"
    assert "1 of 1 logs are the same" in east.run("verify", "--peer", "audit").stdout
    assert json.loads(east.run("verify", "--peer", "audit", "--json").stdout)["rows"] == 1


def test_a_second_promotion_of_a_filtered_copy_remembers_what_the_first_lacked(init_site):
    east = small_site(init_site, "east", "primary")
    pays, cards, both = (small_site(init_site, name) for name in ("pays", "cards", "both"))
    east.run("peer", "add", "pays", "--prefix", "pay:")
    east.run("peer", "add", "cards", "--prefix", "card:")
    east.client().pipeline([("SET", "pay:1", "10"), ("SET", "card:1", "4111")])
    east.wait_mirrored("pays")
    east.wait_mirrored("cards")

    def replace(lost, heir):
        for name in list(lost.running):
            lost.kill(name)
        heir.run("promote", "--yes")

    replace(east, pays)
    pays.run("peer", "add", "both", "--prefix", "pay:", "--prefix", "card:")
    replace(pays, both)
    both.run("peer", "add", "cards", "--prefix", "card:", "--no-wait", expect=None)
    rejoin = ("rejoin", "--from", "both", "--export", cards.dir / "lost.jsonl", "--reseed")
    assert "may hold the only copy" in cards.run(*rejoin, expect=1).stderr
    assert cards.client().call("GET", "card:1") == b"4111"
