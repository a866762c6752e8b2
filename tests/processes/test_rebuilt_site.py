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
    dr.wait_serving()
    primary.run("peer", "add", "dr")
    primary.wait_mirrored("dr")

    dr.start(late)
    logs = [dr.dir / f"{process['name']}.log" for process in rebuilt]
    wait_until(lambda: any("disk of an earlier cluster" in log.read_text() for log in logs)
               or "founded beside" in str(dr.status()), "the site to meet the old disk")
    assert "founded beside" not in str(dr.status())
    dr.run("promote", "--yes", "--force")
    assert dr.client().call("GET", "paid") == b"100"
