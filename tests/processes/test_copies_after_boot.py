"""Exports and backups of a time between a boot and the settling of its outage."""

from datetime import datetime, timedelta

from harness.waiting import mark
from test_expiry_after_boot import OUTAGE_MS, boot_later


def test_no_copy_guesses_the_length_of_an_outage(init_site, tmp_path):
    shape = ["--code", "3x", "--nodes", 3, "--logs", 1]
    site = init_site("east", "--role", "primary", *shape).start_all()
    site.client().call("SET", "lease", 1, "EX", 500)
    site.run("backup", "run", "--to", tmp_path / "backup")
    boot_later(site).call("SET", "later", 1)
    refusal = site.run("export", "--rdb", tmp_path / "dump.rdb", expect=1).stderr
    assert "not yet measured" in refusal
    before_settling = datetime.fromisoformat(mark()) + timedelta(milliseconds=OUTAGE_MS)
    site.run("settle-outage", "--yes")
    site.run("backup", "run", "--to", tmp_path / "backup")
    new = init_site("new", "--role", "standby", *shape).start_all()
    new.run("backup", "restore", "--from", tmp_path / "backup", "--at", before_settling.isoformat())
    new.run("settle-outage", "--yes", "--outage", 0)
    assert new.client().pipeline([("GET", "lease"), ("GET", "later")]) == [None, b"1"]
