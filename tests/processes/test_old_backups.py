"""Backups that the releases took. 0.4.0 would itself restore two of them wrongly or not at all."""

import json
import tarfile

import pytest

from harness import ROOT, harbor


@pytest.mark.parametrize("release", ["0.4.0", "0.4.1"])
@pytest.mark.parametrize("case", range(4))
def test_a_backup_of_a_release_gives_what_its_last_run_covered(release, case, init_site, tmp_path):
    with tarfile.open(ROOT / f"tests/processes/backups/{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    backup, options, value = json.loads((tmp_path / "restores.json").read_text())[case]
    harbor("backup", "verify", tmp_path / backup)
    harbor("backup", "prune", tmp_path / backup, "--keep", 0, "--yes")
    new = init_site("new", "--role", "standby", "--code", "3x", "--nodes", 3, "--logs", 2)
    new.start_all().run("backup", "restore", "--from", tmp_path / backup, *options)
    assert new.client().pipeline([("GET", "a"), ("GET", "b")]) == [value.encode()] * 2
