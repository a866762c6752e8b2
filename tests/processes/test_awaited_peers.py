"""Every peer that is awaited holds every confirmed write, and no other is promoted unasked."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until


def small_site(init_site, name, role="standby"):
    return init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 2).start_all()


def destroy(site):
    for name in list(site.running):
        site.kill(name)


@pytest.fixture
def east(init_site):
    return small_site(init_site, "east", "primary")


@pytest.fixture
def west(init_site):
    return small_site(init_site, "west")


@pytest.mark.parametrize("verb, reason", [("pause", "east had paused it"), ("remove", "removed")])
def test_a_peer_that_was_set_aside_needs_force_and_the_other_does_not(
        init_site, east, west, verb, reason):
    third = small_site(init_site, "third")
    east.run("peer", "add", "west")
    east.run("peer", "add", "third")
    east.run("peer", verb, "third")
    # A busy machine may have outlasted the command's own attempt to tell it.
    wait_until(lambda: reason in third.run("promote", "--dry-run").stdout)
    destroy(east)
    assert reason in third.run("promote", "--yes", expect=1).stderr
    assert json.loads(third.run("promote", "--dry-run", "--json").stdout)["may_lack_confirmed"]
    west.run("promote", "--yes")
    third.run("promote", "--yes", "--force")


def test_peer_add_waits_for_a_first_copy_that_is_sent_as_entries(east, west):
    keys = [f"k{i}" for i in range(60)]
    east.client().pipeline([("SET", key, os.urandom(100_000)) for key in keys])
    east.run("peer", "add", "west", "--rate", "1MiB/s")
    destroy(east)
    west.run("promote", "--yes")
    assert west.client().pipeline([("EXISTS", key) for key in keys]) == [1] * len(keys)


def test_peer_add_ends_when_its_cluster_is_deposed(init_site, east, west):
    small_site(init_site, "third")
    east.client().pipeline([("SET", f"k{i}", os.urandom(100_000)) for i in range(60)])
    east.run("peer", "add", "west")
    with ThreadPoolExecutor() as pool:
        adding = pool.submit(east.run, "peer", "add", "third", "--rate", "1KiB/s", expect=1)
        wait_until(lambda: "third" in east.run("peer", "list").stdout)
        west.run("promote", "--yes", "--force")
        assert "was deposed" in adding.result().stderr


def test_no_pause_outlives_a_change_of_roles(init_site, east, west):
    small_site(init_site, "third")
    east.run("peer", "add", "west")
    for site in (east, west):
        site.run("peer", "add", "third")
    for site in (east, west):
        site.run("peer", "pause", "third")
    assert "pause of third has ended" in east.run("switchover", "--to", "west").stderr
    for site in (east, west):
        peers = json.loads(site.run("peer", "list", "--json").stdout)
        assert [peer["paused"] for peer in peers] == [False, False]


def test_a_promoted_receiver_does_not_discredit_the_awaited_standby(init_site, east, west):
    audit = small_site(init_site, "audit")
    east.run("peer", "add", "west")
    for source in (east, west):
        source.run("peer", "add", "audit", "--prefix", "eu:")
    audit.run("promote", "--yes", "--force")
    assert not json.loads(west.run("promote", "--dry-run", "--json").stdout)["may_lack_confirmed"]
