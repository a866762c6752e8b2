"""A flipped bit in the revision of a record, on one member of a real etcd."""

import pytest

from harness import wait_until
from harness.etcd import Etcd


def test_a_damaged_revision_on_one_member_undoes_no_eviction(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 4, "--logs", 1,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1").start_all()
    site.wait_all_up()

    def node():
        nodes = wait_until(lambda: site.status().get("nodes"), "a status")
        return next(one for one in nodes if one["name"] == "east-3")

    site.kill("east-3")
    wait_until(lambda: node()["state"] == "down", "the node to be marked down")
    process = site.processes("etcd")[0]
    member = Etcd(process, site.tls_dir)
    head, offset = member.head_of("harbor/view/member/east-3")
    member.put("later", b"so that the damaged revision is not of the future")
    site.running[process["name"]].terminate()
    site.running[process["name"]].wait()
    assert member.flip_bit(head, offset, 0) > 0
    site.start(process)
    wait_until(member.answers, "the member to start")

    wait_until(lambda: site.run("nodes", "evict", "--accept-loss", "east-3",
                                expect=None).returncode == 0, "the eviction")
    # Each command picks a member at random.
    assert {node()["duty"] for _ in range(30)} == {"evicted"}


def test_a_damaged_revision_on_a_lone_member_is_noticed(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.wait_all_up()
    (process,) = site.processes("etcd")
    member = Etcd(process, site.tls_dir)
    for node in site.processes("node"):
        site.kill(node["name"])
    head, offset = member.head_of("harbor/view/member/east-2")
    member.put("later", b"so that the damaged revision is not of the future")
    site.running[process["name"]].terminate()
    site.running[process["name"]].wait()
    if not member.flip_bit(head, offset, 0):
        pytest.fail("the record was not found")
    site.start(process)
    wait_until(member.answers, "the member to start")
    status = site.run("status", expect=None)
    assert "damage" in (status.stdout + status.stderr).replace(str(site.dir), "")
