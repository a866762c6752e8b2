"""Disks that another program keeps full."""

import os
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from harness import ReplyError, wait_until
from harness.etcd_member import Member

MIB = 2**20


def take_all_room(disks):
    for disk in disks:
        with suppress(OSError), open(disk / "other", "ab", buffering=0) as file:
            while file.write(bytes(MIB)):
                pass


def keep_taking(disks, stop):
    while not stop.wait(0.5):
        take_all_room(disks)


def deletes(client, key):
    try:
        return client.call("DEL", key) == 1
    except ReplyError as error:
        assert str(error).startswith("OOM")
        return False


def test_deletes_free_space_beside_a_program_that_keeps_taking_all_of_it(init_site):
    site = init_site("east", "--role", "primary", "--code", "3x", "--nodes", 3, "--logs", 1,
                     "--set", "storage.disk_reserve=16MiB", "--set", "storage.flush_size=1MiB")
    disks = [Path(node["data_dir"]) for node in site.processes("node")]
    with ExitStack() as stack:
        for disk in disks:
            disk.mkdir(parents=True)
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=192m", "own", disk]).returncode:
                pytest.skip("this machine allows no mounts")
            stack.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
        client = site.start_all().client()
        values = {f"key:{i}": os.urandom(40_000) for i in range(1000)}
        for key, value in values.items():
            client.call("SET", key, value)
        site.run("checkpoint")
        wait_until(lambda: all((disk / "reserve").exists() for disk in disks), "the reserves")

        # It also gets whatever the nodes give up once the disks are full.
        take_all_room(disks)
        wait_until(lambda: all(os.statvfs(disk).f_bavail for disk in disks), "some room")
        take_all_room(disks)
        stop = threading.Event()
        other = threading.Thread(target=keep_taking, args=(disks, stop))
        other.start()
        stack.callback(other.join)
        stack.callback(stop.set)
        for key in [key for i, key in enumerate(values) if i % 4]:
            wait_until(lambda: deletes(client, key), "a delete")
            del values[key]
        wait_until(lambda: site.status()["storage"]["disk_bytes"] < 3 * 25 * MIB, "the merges")
        assert all(client.call("GET", key) == value for key, value in values.items())


@pytest.fixture
def etcd_on_own_disk(init_site):
    site = init_site("alone", "--role", "primary", "--nodes", 3)
    (process,) = site.processes("etcd")
    disk = Path(process["data_dir"])
    disk.mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "own", disk]).returncode:
        pytest.skip("this machine allows no mounts")
    try:
        member = Member(site, process)
        member.start()
        wait_until(member.get, "a quorum")
        yield member, disk
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_etcd_outlasts_a_full_disk_and_returns_with_its_data_if_it_does_not(etcd_on_own_disk):
    member, disk = etcd_on_own_disk
    database = disk / "member/snap/db"
    wait_until(lambda: database.stat().st_blocks * 512 > 8 * MIB, "room to be set aside")
    take_all_room([disk])
    for _ in range(200):
        value = os.urandom(10_000)
        member.put(value)
    member.fetch("/v3/maintenance/hash", b"{}")  # It commits first.
    assert wait_until(member.get, "an answer") == [value]

    def has_used_it_up():
        with suppress(OSError):
            for _ in range(8):
                member.put(bytes(MIB // 2))
        return not member.running()

    wait_until(has_used_it_up, "etcd to exit")
    take_all_room([disk])
    member.start()
    # The old seal's page may be all that a start needs.
    wait_until(lambda: not member.running() or member.lists_members(), "a start on a full disk")
    (disk / "other").unlink()
    assert wait_until(member.revive_and_get, "etcd to return") == [bytes(MIB // 2)]
