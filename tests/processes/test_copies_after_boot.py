"""Exports and backups of a time after an outage that nothing has measured."""

from datetime import datetime, timedelta

from harness.waiting import mark
from test_expiry_after_boot import OUTAGE_MS, assert_in_doubt, boot_later


def test_no_copy_guesses_the_length_of_an_outage(init_site, tmp_path):
    shape = ["--code", "3x", "--nodes", 3, "--logs", 1]
    site = init_site("east", "--role", "primary", *shape).start_all()
    site.client().call("SET", "lease", 1, "EX", 500)
    site.run("backup", "run", "--to", tmp_path / "backup")
    boot_later(site).call("SET", "later", 1)
    refusal = site.run("export", "--rdb", tmp_path / "dump.rdb", expect=1).stderr
    assert "not yet measured" in refusal
    in_doubt = datetime.fromisoformat(mark()) + timedelta(milliseconds=OUTAGE_MS)
    site.client().call("SET", "last", 1)
    site.run("backup", "run", "--to", tmp_path / "backup")
    new = init_site("new", "--role", "standby", *shape).start_all()
    new.run("backup", "restore", "--from", tmp_path / "backup", "--at", in_doubt.isoformat())
    # That bounds the time since the backup, and not the outage before it.
    new.run("outage", "--at-most", 0)
    assert_in_doubt(new.client(), "lease")
    assert new.client().call("GET", "later") == b"1"

    site.run("outage", "--at-most", 0)
    site.run("export", "--rdb", tmp_path / "dump.rdb")
    assert b"lease" in (tmp_path / "dump.rdb").read_bytes()
