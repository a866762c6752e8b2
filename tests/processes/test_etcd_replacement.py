"""Members of etcd that are replaced, moved, or left over from an earlier etcd."""

import json
import re
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd_member import Member, start_all


def init_members(init_site, count):
    site = init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", ",".join(["127.0.0.1"] * count))
    return site, [Member(site, process) for process in site.processes("etcd")]


def cluster_id(member):
    return json.loads(member.fetch("/v3/maintenance/status", b"{}"))["header"]["cluster_id"]


def test_two_of_five_members_are_replaced_at_once(init_site):
    _, members = init_members(init_site, 5)
    start_all(members)
    members[0].put(b"kept")
    emptied = members[3:]
    for member in emptied:
        member.kill()
        member.wipe()
    for member in emptied:
        member.start()
    wait_until(lambda: [member.revive_and_get() for member in emptied] == [[b"kept"]] * 2,
               "both to rejoin")


@pytest.mark.parametrize("old_one_runs", [False, True])
def test_a_member_moves_to_another_address(init_site, ports, old_one_runs):
    site, members = init_members(init_site, 3)
    start_all(members)
    members[0].put(b"kept")
    old = site.processes("etcd")[2]
    if old_one_runs:
        site.running["old"] = site.running.pop(old["name"])
    else:
        members[2].kill()
    site.config.write_text(re.sub(
        rf"\nport = {old['client'].split(':')[1]}\npeer_port = \d+\n",
        f'\nport = {ports.base}\npeer_port = {ports.base + 1}\ndata_dir = "moved"\n',
        site.config.read_text()))

    moved = Member(site, site.processes("etcd")[2])
    moved.start()
    assert wait_until(moved.revive_and_get, "the moved member to join") == [b"kept"]
    assert len(json.loads(moved.fetch("/v3/cluster/member/list", b"{}"))["members"]) == 3
    members[0].kill()
    assert wait_until(moved.get, "a quorum with the moved member") == [b"kept"]


def test_a_member_of_an_earlier_etcd_joins_the_new_one_without_its_data(init_site):
    _, members = init_members(init_site, 3)
    *emptied, absent = members
    start_all(members)
    absent.put(b"old")
    earlier = cluster_id(absent)
    for member in members:
        member.kill()
    for member in emptied:
        member.wipe()
    start_all(emptied)
    # So it does no harm even if it was only cut off, and returns without a start.
    assert cluster_id(emptied[0]) != earlier
    emptied[0].put(b"new")

    absent.start()
    assert wait_until(absent.revive_and_get, "the old member to join") == [b"new"]
    emptied[0].kill()
    assert wait_until(absent.get, "a quorum with the old member") == [b"new"]


def test_a_lone_member_starts_after_a_kill_before_it_saved_anything(init_site):
    site, [member] = init_members(init_site, 1)
    start_all([member])
    member.kill()
    folder = Path(site.processes("etcd")[0]["data_dir"]) / "member"
    (folder / "snap/db").unlink()
    # etcd makes its log with three records, and writes the members after them.
    [path] = folder.glob("wal/*.wal")
    with path.open("r+b") as log:
        for _ in range(3):
            length = int.from_bytes(log.read(8)[:7], "little")
            log.seek(length + -length % 8, 1)
        log.write(bytes(2**20))

    start_all([member])
    member.put(b"kept")
    member.kill()
    member.start()
    assert wait_until(member.get, "the member to start again") == [b"kept"]
