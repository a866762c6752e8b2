"""Several peers on real processes: seeding, filters, pauses, and what is refused."""

import json

import pytest

from harness import ReplyError, Writer, wait_until


@pytest.fixture
def trimmed_pair(start_pair):
    """A pair whose primary no longer has the start of any log."""
    pair = start_pair(dr=14, link_rtt_ms=2, settings={"log.retention": "0"})
    pair.values = {f"{kind}:{i}": b"%d" % i * 20 for kind in ("pay", "tmp") for i in range(2000)}
    pair.client("primary").pipeline([("SET", *item) for item in pair.values.items()])
    pair.wait_mirrored()
    pair.run("primary", "checkpoint")
    assert all(log["first"] > 1 for log in pair.status("primary")["logs"])
    return pair


def third(init_site, role="standby"):
    return init_site("third", "--role", role, "--code", "3x", "--nodes", 4, "--logs", 4).start_all()


def read(site, keys):
    return dict(zip(keys, site.client().pipeline([("GET", key) for key in keys])))


def test_a_new_peer_is_seeded_under_writes_with_its_filter(trimmed_pair, init_site):
    pair, site = trimmed_pair, third(init_site)
    other = ("--peer-config", site.config)
    with Writer(pair.client("primary"), prefix="pay:live") as writer:
        writer.wait_for_more()
        pair.run("primary", "peer", "add", "third", *other, "--prefix", "pay:")
        writer.wait_for_more()
    pair.wait_mirrored(peer="third")
    wanted = {key: value if key.startswith("pay:") else None for key, value in pair.values.items()}
    assert read(site, list(wanted)) == wanted
    pair.run("primary", "verify", "--peer", "third", *other)
    refusal = pair.run("primary", "switchover", "--to", "third", *other, expect=1)
    assert "only some" in refusal.stderr

    pair.run("primary", "peer", "set", "third", "--all-keys")
    site.run("rejoin", "--from", "primary", "--peer-config", pair.config("primary"),
             "--export", site.dir / "none.jsonl", "--reseed")
    wait_until(lambda: all(log["last"] and not log["seeding"] for log in site.status()["logs"]))
    assert read(site, list(pair.values)) == pair.values


def test_a_standby_that_is_being_seeded_is_not_promoted(trimmed_pair, init_site):
    pair, site = trimmed_pair, third(init_site)
    pair.run("primary", "peer", "add", "third", "--peer-config", site.config, "--rate", "100B/s",
             "--no-wait")
    assert "seeded" in site.run("promote", "--yes", expect=1).stderr
    # The slow peer does not slow the other.
    pair.client("primary").call("SET", "late", "1")
    pair.wait_mirrored()


def test_a_cluster_with_other_data_or_another_name_is_refused(trimmed_pair, init_site):
    pair, site = trimmed_pair, third(init_site, role="primary")
    site.client().call("SET", "theirs", "1")
    add = ("primary", "peer", "add")
    assert "other data" in pair.run(*add, "third", "--peer-config", site.config, expect=1).stderr
    assert site.client().call("GET", "theirs") == b"1"
    assert "own peer" in pair.run(*add, "primary", expect=1).stderr
    peers = json.loads(pair.run("primary", "peer", "list", "--json").stdout)
    alias = pair.run(*add, "alias", "--address", peers[0]["addresses"][0], expect=1)
    assert "lead to cluster dr" in alias.stderr
    assert [peer["name"] for peer in peers] == ["dr"]


def test_a_paused_peer_holds_the_log_until_it_is_resumed_or_removed(trimmed_pair):
    pair = trimmed_pair
    client = pair.client("primary")

    def first_of(log):
        pair.run("primary", "checkpoint")
        return pair.status("primary")["logs"][log]["first"]

    pair.run("primary", "peer", "pause", "dr")
    client.call("SET", "held", "1")
    log, position = client.call("HARBOR.POSITION", "held")
    assert first_of(log) <= position
    assert pair.client("dr").call("GET", "held") is None
    pair.run("primary", "peer", "resume", "dr")
    assert client.call("HARBOR.WAIT", "held", "dr", 0) == 1

    pair.run("primary", "peer", "pause", "dr")
    client.call("SET", "held", "2")
    _, position = client.call("HARBOR.POSITION", "held")
    pair.run("primary", "peer", "remove", "dr")
    assert first_of(log) > position


def test_a_promoted_filtered_copy_never_replaces_a_complete_one(trimmed_pair, init_site):
    pair = trimmed_pair
    rejoin = ("rejoin", "--export", pair.dir / "lost.jsonl", "--from")
    pair.run("primary", "peer", "set", "dr", "--prefix", "pay:")
    # Until the new seed, the copy stays current under its old filter.
    pair.client("primary").call("SET", "tmp:late", "1")
    pair.wait_mirrored()
    pair.assert_holds("dr", {"tmp:late": b"1"})
    wait_until(lambda: "seed" in [advice["topic"] for advice in pair.status("primary")["advice"]])
    pair.run("dr", *rejoin, "primary", "--reseed")
    wait_until(lambda: all(log["last"] and not log["seeding"] for log in pair.status("dr")["logs"]))

    assert '"pay:"' in pair.run("dr", "promote", "--yes", "--force").stdout
    for more in ([], ["--reseed"]):
        assert "only copy" in pair.run("primary", *rejoin, "dr", *more, expect=1).stderr

    # As the primary it takes, and ships, keys of any name.
    site = third(init_site)
    pair.client("dr").call("SET", "other:1", "1")
    pair.run("dr", "peer", "add", "third", "--peer-config", site.config)
    assert read(site, ["other:1", "pay:1", "tmp:1"]) == {
        "other:1": b"1", "pay:1": pair.values["pay:1"], "tmp:1": None}

    # The complete copy is intact. Being deposed, it shows that only once it leads again.
    pair.run("primary", "promote", "--yes", "--force")
    pair.assert_holds("primary", pair.values)


def test_a_copy_emptied_for_a_seed_claims_nothing_and_never_answers_nil(trimmed_pair):
    pair = trimmed_pair
    reseed = ("dr", "rejoin", "--from", "primary", "--export", pair.dir / "none.jsonl", "--reseed")
    pair.link("--cut")
    assert "cannot reach dr" in pair.run(*reseed, expect=1).stderr
    pair.assert_holds("dr", pair.values)
    pair.link("--heal")
    pair.run("primary", "peer", "set", "dr", "--rate", "100B/s")
    pair.run(*reseed)
    assert [log["peers"]["dr"]["watermark"] for log in pair.status("primary")["logs"]] == [None] * 4
    with pytest.raises(ReplyError, match="seeded"):
        pair.client("dr").call("GET", "pay:1")
    pair.run("primary", "peer", "set", "dr", "--rate", "0")
    pair.wait_mirrored()
    pair.assert_holds("dr", pair.values)
