"""An import finds the notes of its earlier runs, and no other source's."""

import re
import shutil
import signal
import tarfile
from pathlib import Path

import pytest

from harness import wait_until
from harness.imports import Target, named_keys
from harness.sources import call, contents_of_harbor, wait_replicating

# 0.4.0 wrote these as it followed a source with the keys below, until it was killed.
OLD_NOTES = Path(__file__).parent / "releases" / "notes" / "0.4.0.tar.xz"
VOUCHERS = ["kept", 1, "changed", 1, "spent", 1]


def abandon_import(target, source):
    target.launch(source, "--follow")
    target.wait_for("Following")
    target.end(signal.SIGKILL, expect=-signal.SIGKILL)


def folders(target):
    return sorted((target.site.dir / "target-imports").iterdir())


def plant_old_import(target, servers, *addresses):
    target.run(servers.start("redis"))
    cluster_id = folders(target)[0].name.rpartition("-")[2]
    for address in addresses:
        with tarfile.open(OLD_NOTES) as archive:
            archive.extractall(target.site.dir / "target-imports" / f"{address}-0-{cluster_id}")
    target.client.pipeline([("SET", key, 1) for key in VOUCHERS[::2]])


@pytest.mark.parametrize("was_at", [0, 1], ids=["same address", "now the replica"])
def test_an_import_that_0_4_0_began_goes_on(target, servers, was_at):
    nodes = servers.start_with_replica("redis")
    plant_old_import(target, servers, nodes[was_at])
    call(nodes[0], "MSET", "kept", 1, "changed", 2)
    target.run(nodes[0], "--cutover", "--pause", "60s")
    target.assert_same_as(nodes[0])


def test_two_folders_of_one_source_become_one(target, servers):
    primary, replica = servers.start_with_replica("redis")
    call(primary, "MSET", "kept", 1, "changed", 1)
    target.run(primary)
    [newer] = folders(target)
    plant_old_import(target, servers, replica)
    newer.touch()
    assert named_keys(target.run(primary, expect=1)) == ["spent"]
    assert not [folder for folder in folders(target) if folder.name.startswith(replica)]
    target.run(primary, "--replace")
    target.assert_same_as(primary)


def test_a_promoted_replica_is_the_same_source_unless_it_left_before(target, servers):
    old, new = servers.start_with_replica("redis")
    clone = servers.start("redis", "--replicaof", *old.split(":"))
    call(old, "SET", "early", 1)
    wait_until(lambda: b"db0" in call(clone, "INFO") and b"status:up" in call(clone, "INFO"))
    call(clone, "REPLICAOF", "NO", "ONE")
    call(clone, "RENAME", "early", "elsewhere")
    call(old, "MSET", *VOUCHERS)
    abandon_import(target, old)
    target.run(clone, "--replace")

    call(old, "DEL", "early")
    wait_until(lambda: call(new, "EXISTS", "kept") and not call(new, "EXISTS", "early"))
    servers.kill(old)
    call(new, "REPLICAOF", "NO", "ONE")
    call(new, "DEL", "spent")
    target.run(new)
    assert sorted(contents_of_harbor(target.client)[0]) == [b"changed", b"elsewhere", b"kept"]


def test_a_replica_that_is_split_off_deletes_no_key_of_a_finished_import(target, servers):
    orders, carts = servers.start_with_replica("redis")
    call(orders, "SET", "order", 1)
    target.run(orders)
    wait_replicating(carts, of=orders)
    call(carts, "REPLICAOF", "NO", "ONE")
    call(carts, "RENAME", "order", "cart")
    target.run(carts, "--replace")
    assert sorted(contents_of_harbor(target.client)[0]) == [b"cart", b"order"]


def test_notes_that_went_over_to_a_replica_do_not_serve_its_former_primary(target, servers):
    orders, carts = servers.start_with_replica("redis")
    abandon_import(target, orders)
    wait_replicating(carts, of=orders)
    call(carts, "REPLICAOF", "NO", "ONE")
    call(carts, "SET", "cart", 1)
    target.run(carts)
    assert "took over from this source" in target.run(orders, "--replace", expect=1)
    target.assert_same_as(carts)


@pytest.mark.parametrize("earlier_run", [abandon_import, Target.run], ids=["killed", "finished"])
def test_a_source_that_only_looks_like_an_earlier_one_is_asked_about(target, servers, earlier_run):
    first, second = servers.start("redis"), servers.start("redis")
    call(first, "MSET", *VOUCHERS)
    earlier_run(target, first)
    call(second, "SET", "kept", 1)
    old, new = re.search(r"rename (\S+) to (\S+)\. ", target.run(second, expect=1)).groups()
    Path(old).rename(Path(old).with_name(new))
    target.run(second, "--replace")
    target.assert_same_as(second)


def test_notes_that_were_left_at_the_other_site_are_asked_for(start_pair, servers, tmp_path):
    pair, source = start_pair(primary=3, dr=14, logs=1, link_rtt_ms=2), servers.start("redis")
    command = ["import", "--from", f"redis://{source}", "--replace"]
    call(source, "MSET", *VOUCHERS)
    pair.run("primary", *command)
    notes = (pair.dir / "primary-imports").rename(tmp_path / "far-away")
    stale = shutil.copytree(notes, tmp_path / "stale")
    pair.run("primary", "switchover", "--to", "dr")
    call(source, "DEL", "spent")
    assert "no notes of them were found" in pair.run("dr", *command, expect=1).stderr
    pair.run("dr", *command, "--notes", notes)
    assert sorted(contents_of_harbor(pair.client("dr"))[0]) == [b"changed", b"kept"]

    # Notes that missed the other site's reign know nothing of what was imported there.
    call(source, "SET", "later", 1)
    pair.run("dr", *command, "--notes", notes)
    pair.run("dr", "switchover", "--to", "primary")
    stale.rename(pair.dir / "primary-imports")
    assert "no notes of them were found" in pair.run("primary", *command, expect=1).stderr


def test_an_unfinished_import_does_not_go_on_without_its_notes(target, servers, tmp_path):
    source = servers.start("redis")
    call(source, "MSET", *VOUCHERS)
    abandon_import(target, source)
    call(source, "DEL", *VOUCHERS[::2])
    elsewhere = shutil.move(target.site.dir / "target-imports", tmp_path / "elsewhere")
    assert "did not finish" in target.run(source, expect=1)
    target.run(source, "--notes", elsewhere)
    target.assert_same_as(source)
    target.client.call("SET", "own", 1)
    target.run(source)


def test_an_import_with_new_notes_leaves_no_deleted_key_behind(target, servers, tmp_path):
    source = servers.start("redis")
    call(source, "MSET", *VOUCHERS)
    abandon_import(target, source)
    call(source, "DEL", "spent")
    shutil.rmtree(target.site.dir / "target-imports")
    target.client.call("SET", "own", 1)
    assert "did not finish" in target.run(source, "--notes", tmp_path / "new", expect=1)
    target.client.pipeline([("DEL", key) for key in VOUCHERS[::2]])
    target.run(source, "--notes", tmp_path / "new", "--new-notes")
    target.client.call("DEL", "own")
    target.assert_same_as(source)


@pytest.mark.parametrize("first", [Target.run, abandon_import])
def test_a_second_source_at_one_address_is_not_taken_for_the_first(target, servers, tmp_path,
                                                                   first):
    source = servers.start("redis")
    call(source, "SET", "user", 1)
    first(target, source)
    servers.restart(source)
    call(source, "FLUSHALL")
    call(source, "SET", "order", 1)
    assert "another server at this address" in target.run(source, "--replace", expect=1)
    target.run(source, "--replace", "--notes", tmp_path / "orders", "--new-notes")
    assert target.client.call("GET", "user") == b"1"
