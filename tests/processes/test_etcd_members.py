"""`harbor etcd` alone: its limits, and members that start with no data."""

import re
import time
from urllib.error import HTTPError

import pytest

from harness import HARBOR, wait_until
from harness.etcd_member import Member, start_all, start_behind_gate

MIB = 2**20


@pytest.fixture
def members(init_site):
    site = init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
    return [Member(site, process) for process in site.processes("etcd")]


def test_members_may_start_one_by_one(members):
    first, second, third = members
    first.start()
    wait_until(lambda: first.said("waits until most members answer"), "the first to wait")
    second.start()
    wait_until(first.get, "a quorum of two")
    first.put(b"before the third")
    third.start()
    assert wait_until(third.get, "the third to join") == [b"before the third"]


def check_that_emptying_undoes_no_commit(emptied, behind, current, called_new=False):
    current.put(b"committed")
    emptied.kill()
    current.kill()
    emptied.wipe()

    if called_new:
        behind.start()
        wait_until(behind.lists_members, "it to answer")
        emptied.start("--new")
    else:
        emptied.start()
        wait_until(lambda: emptied.has_data() or emptied.said("has no data"), "it to decide")
        behind.start()
    verdicts = ("has lost its data", "has no quorum")
    wait_until(lambda: behind.get() or any(map(emptied.said, verdicts)), "them to meet")
    assert behind.get() == []

    current.start()
    assert wait_until(behind.get, "a quorum") == [b"committed"]
    assert wait_until(emptied.revive_and_get, "the emptied member to rejoin") == [b"committed"]


def test_an_emptied_member_that_starts_first_undoes_no_commit(members):
    _, behind, current = members
    start_all(members)
    behind.kill()
    wait_until(current.get, "a leader")
    check_that_emptying_undoes_no_commit(*members)


@pytest.mark.skipif((HARBOR.parent / "etcd").exists(), reason="a bundled etcd cannot be held back")
@pytest.mark.parametrize("called_new", [False, True], ids=["plain", "called-new"])
def test_a_member_that_missed_anothers_whole_life_is_no_witness(members, tmp_path, called_new):
    emptied, behind, current = members
    start_all([behind, current])
    start_behind_gate(emptied, tmp_path / "gate")
    wait_until((tmp_path / "gate/reached").exists, "a quorum to admit it")
    behind.kill()
    (tmp_path / "gate/go").touch()
    wait_until(emptied.get, "a quorum")
    wait_until(current.get, "a leader")
    check_that_emptying_undoes_no_commit(*members, called_new)


def test_etcd_takes_no_request_that_it_cannot_read_back_at_start(members):
    start_all(members)
    largest = bytes(9 * MIB - 1024)
    members[0].put(largest)
    with pytest.raises(HTTPError) as refusal:
        members[0].put(bytes(10 * MIB))
    assert re.search(b"too large|larger than max", refusal.value.read())
    for member in members:
        member.kill()
    start_all(members)
    assert wait_until(members[1].get, "the value") == [largest]


def test_etcd_has_room_for_every_logs_tail(members):
    start_all(members)
    metrics = members[0].fetch("/metrics")
    quota = re.search(rb"^etcd_server_quota_backend_bytes (.*)", metrics, re.MULTILINE)
    assert float(quota[1]) == 8 * 2**30


def test_etcd_drops_its_past_within_minutes_of_a_start(members):
    """Each restart puts that off again."""
    def has_compacted():
        members[0].put(b"a mark")
        time.sleep(1)
        metrics = members[0].fetch("/metrics")
        return re.search(rb"^etcd_debugging_mvcc_compact_revision [1-9]", metrics, re.MULTILINE)

    start_all(members)
    wait_until(has_compacted, "a compaction", 240)
