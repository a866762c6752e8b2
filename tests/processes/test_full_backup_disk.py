"""A backup whose disk is full."""

import os
import subprocess
from contextlib import suppress

import pytest

from harness import harbor


@pytest.fixture
def small_disk(tmp_path):
    folder = tmp_path / "disk"
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "small", folder]).returncode != 0:
        pytest.skip("this machine allows no mounts")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_it_can_be_pruned_and_then_goes_on(init_site, small_disk):
    site = init_site("east", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 2)
    site.start_all().client().call("SET", "key", os.urandom(1_100_000))
    run = ("backup", "run", "--to", small_disk, "--new-base-after", 0)
    for _ in range(3):
        site.run(*run)
    assert "No space" in site.run(*run, expect=1).stderr
    assert not list(small_disk.glob("*/*.tmp"))
    with suppress(OSError):
        (small_disk / "other").write_bytes(bytes(2**20))
    harbor("backup", "prune", small_disk, "--keep", 0, "--yes")
    site.run(*run)
    harbor("backup", "verify", small_disk)
