"""A standby that is rebuilt on empty disks while one of its machines is off."""

import shutil

from harness import wait_until


def test_a_machine_that_boots_with_its_old_disk_is_only_a_node_that_is_down(init_site):
    dr = init_site("dr", "--role", "standby", "--code", "3x", "--nodes", 4, "--logs", 1)
    primary = init_site("primary", "--role", "primary", "--nodes", 3, "--logs", 1,
                        "--peer", dr.config)
    dr.start_all(), primary.start_all()
    primary.client().call("SET", "paid", 100)
    primary.wait_mirrored("dr")

    late = dr.processes("node")[-1]
    rebuilt = [process for process in dr.processes() if process != late]
    for process in dr.processes():
        dr.kill(process["name"])
    for process in rebuilt:
        shutil.rmtree(dr.dir / process["data_dir"])
        dr.start(process)
    wait_until(lambda: "every node in the file" in str(dr.status()), "status to name the wait")
    assert [log["owner"] for log in dr.status()["logs"]] == [None]

    # The operator says that it has no data that is wanted.
    others = dr.processes("node")[:-1]
    for process in others:
        dr.kill(process["name"])
    dr.found_with(*others)
    primary.run("peer", "add", "dr")
    primary.wait_mirrored("dr")

    dr.start(late)
    wait_until(lambda: "data is of cluster" in (dr.dir / f"{late['name']}.log").read_text(),
               "the old disk to meet the site")
    for options in [], ["--force"]:
        assert "several clusters" in dr.run("recover", *options, expect=1).stderr
    dr.run("promote", "--yes", "--force")
    assert dr.client().call("GET", "paid") == b"100"
