"""What a standby keeps while it is reseeded."""

import os

from harness import wait_until
from make_release_archive import etcd_of


def test_the_old_copy_can_be_exported_until_the_seed_is_whole(start_pair, tmp_path):
    pair = start_pair(dr=14, link_rtt_ms=2)
    pair.client("primary").call("SET", "payment", "confirmed-before-the-reseed")
    for i in range(12):  # Too many for one piece of a seed.
        pair.client("primary").call("SET", f"{{payment}}{i}", os.urandom(1 << 20))
    pair.wait_mirrored()
    pair.run("primary", "peer", "set", "dr", "--rate", "10kB/s")
    pair.run("dr", "rejoin", "--from", "primary", "--export", tmp_path / "lost", "--reseed")
    pair.run("dr", "export", "--before-reseed", "--rdb", tmp_path / "old.rdb")
    assert b"confirmed-before-the-reseed" in (tmp_path / "old.rdb").read_bytes()
    pair.run("primary", "peer", "set", "dr", "--rate", "0")
    wait_until(lambda: "before-reseed" not in pair.run("dr", "branch", "list").stdout)
    pair.assert_holds("dr", {"payment": b"confirmed-before-the-reseed"})


def test_the_export_of_an_old_copy_names_its_filter_or_says_that_it_is_unknown(init_site, tmp_path):
    east, audit = (
        init_site(name, "--role", role, "--code", "3x", "--nodes", 3, "--logs", 1).start_all()
        for name, role in (("east", "primary"), ("audit", "standby")))
    east.client().pipeline([("SET", f"pay:{i}", os.urandom(1 << 20)) for i in range(12)])
    east.run("peer", "add", "audit", "--prefix", "pay:")
    east.wait_mirrored("audit")
    east.run("peer", "set", "audit", "--rate", "10kB/s")
    audit.run("rejoin", "--from", "east", "--export", tmp_path / "lost", "--reseed")
    export = "export", "--before-reseed", "--rdb"
    assert "filtered copy" in audit.run(*export, tmp_path / "old.rdb").stdout
    etcd_of(audit).delete("harbor/old_copy/filter")
    assert "filter is unknown" in audit.run(*export, tmp_path / "again.rdb").stdout
