"""Open bugs of a restored or rebuilt etcd."""

import shutil

import pytest

from harness import wait_until
from harness.rollback import answer_to, write_and_roll_back


class FalseNil(Exception):
    pass


class Waits(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=FalseNil,
                   reason="no etcd or disk that is running knows that the log went on")
def test_etcd_and_a_disk_rolled_back_together_give_no_nil_while_the_others_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    write_and_roll_back(site, keep_etcd=True)
    if answer_to(site, "GET", "key") is None:
        raise FalseNil


# Lenient, since on a busy machine the directory may have moved off its owner's disk.
@pytest.mark.xfail(strict=False, raises=Waits,
                   reason="the dead node may have the last copy of a later directory")
def test_recover_needs_no_eviction_with_one_node_emptied_and_one_dead(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1).start_all()
    site.wait_all_up()
    answer_to(site, "SET", "key", "value")
    owner = wait_until(lambda: site.status().get("logs", [{}])[0].get("owner"), "an owner")
    (etcd,) = site.processes("etcd")
    emptied, dead, *_ = sorted(site.processes("node"), key=lambda node: node["name"] != owner)
    for process in (etcd, emptied, dead):
        site.kill(process["name"])
    for process in (etcd, emptied):
        shutil.rmtree(process["data_dir"])
        site.start(process)
    output = site.dir / f"{owner}.log"
    wait_until(lambda: "etcd does not know" in output.read_text(), "the emptied node to listen")

    def recover():
        done = site.run("recover", expect=None)
        return done if "Rebuilt" in done.stdout else None

    if dead["name"] in wait_until(recover, "a recovery").stderr:
        raise Waits
    assert answer_to(site, "GET", "key") == b"value"
