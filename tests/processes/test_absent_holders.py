"""`harbor recover` while the nodes with a log's newest directory are off."""

import shutil
import time
from pathlib import Path

from harness import wait_until
from harness.rollback import answer_to, write_and_roll_back


def recover(site):
    def attempt():
        done = site.run("recover", expect=None)
        return done if "Rebuilt" in done.stdout else None

    return wait_until(attempt, "a recovery")


def test_a_rolled_back_disk_gives_no_nil_while_the_other_holders_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    off = write_and_roll_back(site, keep_etcd=False)

    def log():
        return wait_until(lambda: site.status().get("logs"), "a status")[0]

    stalled = recover(site)
    assert stalled.returncode == 1
    assert all(node["name"] in stalled.stderr for node in off)
    assert not log()["open"]

    for node in off:
        site.start(node)
    wait_until(lambda: "missed some writes" in (log()["problem"] or ""), "a later directory")
    wait_until(lambda: site.run("recover", "--force", expect=None).returncode == 0, "all its nodes")
    assert answer_to(site, "GET", "key") == b"value"


def recover_with_one_emptied(site, emptied, *killed):
    answer_to(site, "SET", "key", "value")
    (etcd,) = site.processes("etcd")
    for process in (etcd, emptied, *killed):
        site.kill(process["name"])
    for process in (etcd, emptied):
        shutil.rmtree(process["data_dir"])
        site.start(process)
    output = site.dir / f"{emptied['name']}.log"
    wait_until(lambda: "etcd does not know" in output.read_text(), "the emptied node to listen")

    recovered = recover(site)
    assert recovered.returncode == 0, recovered.stderr
    assert answer_to(site, "GET", "key") == b"value"


def test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1).start_all()
    site.wait_all_up()
    nodes = {node["name"]: node for node in site.processes("node")}

    def owner():
        log = site.status().get("logs", [{}])[0]
        return log.get("open") and nodes.pop(log["owner"], None)

    # So the log's directory begins after every node has joined.
    site.kill(wait_until(owner, "an owner")["name"])
    emptied = wait_until(owner, "an heir")
    recover_with_one_emptied(site, emptied)


def directories_on(nodes):
    return {(path.parent.name, path.name)
            for node in nodes for path in Path(node["data_dir"]).glob("blocks/*/*.dir")}


def settled_directories_on(nodes):
    def settled():
        before = directories_on(nodes)
        time.sleep(3)  # Longer than a log waits for its turn at a roll call.
        return before if directories_on(nodes) == before else None

    return wait_until(settled, "the directories to settle")


def test_recover_needs_no_eviction_if_a_third_node_had_joined_late(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    *first, late = site.processes("node")
    site.found_with(*site.processes("etcd"), *first)
    wait_until(lambda: [node["state"] for node in site.status().get("nodes", [])].count("up") == 4,
               "the first nodes")
    wait_until(lambda: len({log for log, _ in directories_on(first)}) == 3, "its landing streams")
    earlier = settled_directories_on(first)
    site.start(late)
    site.wait_all_up()
    wait_until(lambda: not earlier & directories_on(first), "directories that know the newcomer")
    settled_directories_on(first)
    owner = wait_until(lambda: site.status().get("logs", [{}])[0].get("owner"), "an owner")
    emptied, dead, *_ = sorted(first, key=lambda node: node["name"] != owner)
    recover_with_one_emptied(site, emptied, dead)


def test_recover_counts_no_node_as_lost_that_was_drained_and_evicted(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 6, "--logs", 1).start_all()
    site.wait_all_up()
    answer_to(site, "SET", "key", "value")
    *_, dead, first, second = (node["name"] for node in site.processes("node"))
    for name in (first, second):
        site.run("nodes", "drain", name)
        site.kill(name)
        site.run("nodes", "evict", name)
    (etcd,) = site.processes("etcd")
    for name in (etcd["name"], dead):
        site.kill(name)
    shutil.rmtree(etcd["data_dir"])
    site.start(etcd)

    recovered = recover(site)
    assert recovered.returncode == 0, recovered.stderr
    assert answer_to(site, "GET", "key") == b"value"
