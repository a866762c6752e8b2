"""Flipped bits in the database of a real etcd."""

import pytest

from harness import wait_until
from harness.etcd import Etcd

POINTER = "harbor/pointer/0"
SETTINGS = "harbor/view/settings"


def damage(site, index, flips):
    """Flips bit 3 at each (value, word in it), while the member is stopped and caches nothing."""
    process = site.processes("etcd")[index]
    member = Etcd(process, site.tls_dir)
    wait_until(member.answers, "the member to catch up")
    site.running[process["name"]].terminate()
    site.running[process["name"]].wait()
    for value, word in flips:
        assert member.flip_bit(value, value.index(word), 3) > 0
    site.start(process)
    wait_until(member.answers, "the member to start")


def restart_nodes(site):
    for node in site.processes("node"):
        site.start(node)


def stopped_site_with_a_stripe_in_etcd(init_site):
    """Three nodes less one are below full width, so the heir keeps the last stripe in etcd."""
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1",
                     "--set", "log.heartbeat_interval=1h").start_all()
    members = [Etcd(process, site.tls_dir) for process in site.processes("etcd")]
    site.client().call("SET", "payment", "amount=1000")
    site.kill(site.status()["logs"][0]["owner"])
    wait_until(lambda: b"amount=1000" in members[0].records()[POINTER], "the stripe to go to etcd")
    for node in site.processes("node"):
        if node["name"] in site.running:
            site.kill(node["name"])
    return site, members


def logs_of(site):
    return "".join(path.read_text() for path in site.dir.glob("east-[0-9].log"))


def test_damage_on_all_members_but_one_is_named_and_mended(init_site):
    site, members = stopped_site_with_a_stripe_in_etcd(init_site)
    sound = members[0].records()
    for index in (1, 2):
        damage(site, index, [(sound[POINTER], b"1000"), (sound[SETTINGS], b"east")])
        assert b"amount=9000" in members[index].records()[POINTER]

    restart_nodes(site)
    site.wait_serving()
    assert site.client().call("GET", "payment") == b"amount=1000"
    wait_until(lambda: all(member.records()[SETTINGS] == sound[SETTINGS] for member in members),
               "the settings to be mended")
    # If every node chose the sound member, only the scrub has seen the damage.
    assert f"has a damaged copy of {SETTINGS}" in logs_of(site)


@pytest.mark.parametrize("key, word", [(POINTER, b"1000"), (SETTINGS, b"east")])
def test_damage_on_every_member_is_named_and_recover_mends_it(init_site, key, word):
    site, members = stopped_site_with_a_stripe_in_etcd(init_site)
    sound = members[0].records()[key]
    for index, member in enumerate(members):
        damage(site, index, [(sound, word)])
        assert member.records()[key] != sound

    restart_nodes(site)
    wait_until(lambda: f"{key} is damaged" in logs_of(site), "the nodes to name the record")
    status = site.run("status", "--check", expect=1)
    assert f"{key} is damaged" in status.stdout + status.stderr
    wait_until(lambda: "Rebuilt" in site.run("recover", expect=None).stdout, "a recovery")
    assert site.client().call("GET", "payment") == b"amount=1000"
    assert site.client().call("SET", "payment", "amount=0") == "OK"
