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


@pytest.mark.parametrize("old_member_runs", [False, True])
def test_a_member_that_backed_the_founder_joins_after_a_restart(init_site, tmp_path, monkeypatch,
                                                                old_member_runs):
    site = init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", "127.0.0.1,127.0.0.1,127.0.0.1")
    founder, backer, old = members = [Member(site, process) for process in site.processes("etcd")]
    start_all(members)
    founder.put(b"old")
    for member in members:
        member.kill()
    founder.wipe()
    backer.wipe()

    gate = tmp_path / "gate"
    gate.mkdir()
    (gate / "etcd").write_text(SLOW_ETCD.format(folder=gate, etcd=shutil.which("etcd")))
    (gate / "etcd").chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(gate), prepend=os.pathsep)
        founder.start()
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
