"""Members of etcd that are restarted while etcd is being founded."""

import os
import shutil

import pytest

from harness import wait_until
from harness.etcd_member import Member, start_all

# Stands in for etcd, and holds its start back until told to go on.
SLOW_ETCD = """#!/bin/sh
case "$*" in *--data-dir*)
    touch {folder}/reached
    until [ -e {folder}/go ]; do sleep 0.1; done
esac
exec {etcd} "$@"
"""


@pytest.fixture
def site(init_site):
    return init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")


@pytest.fixture
def members(site):
    return [Member(site, process) for process in site.processes("etcd")]


def start_behind_gate(member, gate):
    gate.mkdir()
    (gate / "etcd").write_text(SLOW_ETCD.format(folder=gate, etcd=shutil.which("etcd")))
    (gate / "etcd").chmod(0o755)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(gate), prepend=os.pathsep)
        member.start()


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


@pytest.mark.xfail(reason="a member forgets its backing just before it runs etcd")
def test_a_member_killed_before_etcds_first_save_joins_after_a_restart(members, tmp_path):
    founder, backer, _ = members
    gate = tmp_path / "gate"
    founder.start()
    start_behind_gate(backer, gate)
    wait_until(lambda: (gate / "reached").exists() or backer.has_data(), "it to run etcd")
    backer.kill()

    backer.start()
    wait_until(lambda: backer.get() or backer.said("waits until most members"), "it to decide")
    assert backer.get() == [None]
