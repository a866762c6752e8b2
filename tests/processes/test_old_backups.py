"""Backups that 0.4.0 took, two of which it would itself restore wrongly or not at all."""

import json
import tarfile

import pytest

from harness import ROOT, harbor


@pytest.mark.parametrize("case", range(4))
def test_a_backup_of_the_release_before_gives_what_its_last_run_covered(case, init_site, tmp_path):
    with tarfile.open(ROOT / "tests/processes/backups/0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    backup, options, value = json.loads((tmp_path / "restores.json").read_text())[case]
    harbor("backup", "verify", tmp_path / backup)
    harbor("backup", "prune", tmp_path / backup, "--keep", 0, "--yes")
    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 2)
    new.start_all().run("backup", "restore", "--from", tmp_path / backup, *options)
    assert new.client().pipeline([("GET", "a"), ("GET", "b")]) == [value.encode()] * 2
