"""Members of etcd that are restarted while etcd is being founded."""

import os

import pytest

from harness import HARBOR, wait_until
from harness.etcd_member import Member, start_all, start_behind_gate

FIRST_LOG = "member/wal/0000000000000000-0000000000000000.wal"
ENTRY_FRAME = 2


@pytest.fixture
def site(init_site):
    return init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")


@pytest.fixture
def members(site):
    return [Member(site, process) for process in site.processes("etcd")]


@pytest.mark.parametrize("old_member_runs", [False, True])
def test_a_member_that_backed_the_founder_joins_after_a_restart(site, members, tmp_path,
                                                                old_member_runs):
    founder, backer, old = members
    start_all(members)
    founder.put(b"old")
    for member in members:
        member.kill()
    founder.wipe()
    backer.wipe()

    gate = tmp_path / "gate"
    start_behind_gate(founder, gate)
    backer.start()
    wait_until(lambda: (gate / "reached").exists() or founder.has_data(), "the founding")
    backer.kill()
    (gate / "go").touch()
    wait_until(founder.has_data, "the founder to run etcd")

    if old_member_runs:
        old.start()
    backer.start()
    assert wait_until(backer.revive_and_get, "a quorum of the new etcd") == [None]
    assert not list(site.dir.rglob("backed-founder"))


def hold_backer_before_etcd(members, gate):
    """Two of three found etcd, and the second is about to run it."""
    founder, backer, _ = members
    if (HARBOR.parent / "etcd").exists():
        pytest.skip("an etcd that is bundled beside harbor cannot be held back")
    founder.start()
    start_behind_gate(backer, gate)
    wait_until((gate / "reached").exists, "the backer to run etcd")


def let_backer_save_unheard(site, members, gate):
    """Kills it once it has saved a state, of which the founder knows nothing. Yields its log."""
    founder, backer, _ = members
    hold_backer_before_etcd(members, gate)
    wait_until(lambda: first_entry_in(log_of(site, 0)), "the founder's first save")
    founder.kill()
    (gate / "go").touch()
    wait_until(lambda: first_entry_in(log_of(site, 1)), "the backer's first save")
    backer.kill()
    founder.start()
    return log_of(site, 1)


def log_of(site, index):
    return site.dir / site.processes("etcd")[index]["data_dir"] / FIRST_LOG


def first_entry_in(log):
    """The offset of the first frame that holds a Raft entry, or None."""
    if not log.exists():
        return None
    with log.open("rb") as frames:
        while length := int.from_bytes(frames.read(8)[:7], "little"):
            offset = frames.tell() - 8
            if frames.read(-(-length // 8) * 8)[1] == ENTRY_FRAME:
                return offset
    return None


def test_a_member_killed_before_etcds_first_save_joins_after_a_restart(members, tmp_path):
    backer = members[1]
    hold_backer_before_etcd(members, tmp_path / "gate")
    backer.kill()
    backer.start()
    assert wait_until(backer.get, "a quorum") == [None]


def test_a_member_killed_with_an_empty_log_joins_after_a_restart(site, members, tmp_path):
    log = let_backer_save_unheard(site, members, tmp_path / "gate")
    size = log.stat().st_size
    os.truncate(log, first_entry_in(log))
    os.truncate(log, size)
    members[1].start()
    assert wait_until(members[1].get, "a quorum") == [None]


def test_a_member_that_lost_its_log_is_not_taken_for_one_that_never_saved(site, members, tmp_path):
    log = let_backer_save_unheard(site, members, tmp_path / "gate")
    log.unlink()
    backer = members[1]
    backer.start()
    wait_until(lambda: backer.said("has no quorum") or backer.has_data(), "it to meet the founder")
    assert not backer.has_data()
