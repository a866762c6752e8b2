"""An etcd folder that was copied back counts as lost. One that stayed, or was moved, does not."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd_member import Member, start_all
from harness.rollback import answer_to, write_and_roll_back


def members_of(init_site, count):
    site = init_site("alone", "--role", "primary", "--nodes", 3,
                     "--etcd-hosts", ",".join(["127.0.0.1"] * count))
    processes = site.processes("etcd")
    members = [Member(site, process) for process in processes]
    start_all(members)
    return members, Path(processes[0]["data_dir"])


def restart_and_get(member):
    member.start()
    return wait_until(member.revive_and_get, "an answer")


def replace(backup, folder):
    shutil.rmtree(folder)
    shutil.move(backup, folder)


def write_over(backup, folder):
    """Each file keeps its time of birth."""
    subprocess.run(["cp", "-aT", backup, folder], check=True)


@pytest.mark.parametrize("restore", [replace, write_over])
def test_a_backup_is_set_aside(init_site, tmp_path, restore):
    (member,), folder = members_of(init_site, 1)
    member.put(b"old")
    member.kill()
    shutil.copytree(folder, tmp_path / "backup")
    assert restart_and_get(member) == [b"old"]
    member.put(b"new")
    member.kill()

    restore(tmp_path / "backup", folder)
    assert restart_and_get(member) == [None]
    assert member.said("is a copy or a backup")
    assert member.said("stop and empty all members")
    assert (folder / "member.old/snap/db").exists()


def test_a_backup_of_the_same_run_is_set_aside(init_site):
    (member,), folder = members_of(init_site, 1)
    seal = folder / "member/seal"
    copied = seal.read_bytes()
    wait_until(lambda: seal.read_bytes() != copied, "a new seal")
    member.kill()
    seal.write_bytes(copied)
    restart_and_get(member)
    assert member.said("is a copy or a backup")


def test_a_folder_moves_once_its_seal_is_removed(init_site, tmp_path):
    (member,), folder = members_of(init_site, 1)
    member.put(b"kept")
    member.kill()
    shutil.copytree(folder, tmp_path / "copy")
    replace(tmp_path / "copy", folder)
    (folder / "member/seal").unlink()
    assert restart_and_get(member) == [b"kept"]
    assert (folder / "member/seal").exists()


def test_a_restored_member_takes_the_others_data(init_site, tmp_path):
    (member, other, _), folder = members_of(init_site, 3)
    member.kill()
    shutil.copytree(folder, tmp_path / "backup")
    restart_and_get(member)
    other.put(b"new")
    member.kill()
    replace(tmp_path / "backup", folder)
    assert restart_and_get(member) == [b"new"]
    assert (folder / "member.old/snap/db").exists()


def test_etcd_and_a_node_copied_back_together_give_no_nil_while_the_others_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    off = write_and_roll_back(site, keep_etcd=True, as_disk=False)
    first = site.processes("node")[0]
    log = site.dir / f"{first['name']}.log"
    wait_until(lambda: "etcd is empty" in log.read_text(), "the node to wait")
    for node in off:
        site.start(node)
    wait_until(lambda: site.run("recover", "--force", expect=None).returncode == 0, "a recovery")
    assert answer_to(site, "GET", "key") == b"value"


def test_what_etcdctl_restores_is_set_aside(init_site):
    """That tool leaves no seal, and a snapshot of this name."""
    (member,), folder = members_of(init_site, 1)
    member.put(b"old")
    member.kill()
    (folder / "member/seal").unlink()
    (folder / "member/snap/0000000000000001-0000000000000001.snap").touch()
    assert restart_and_get(member) == [None]
    assert member.said("is a copy or a backup")
