"""Open bugs of `harbor recover`."""

import shutil
import signal
from pathlib import Path

import pytest

from harness import wait_until


class FalseNil(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=FalseNil,
                   reason="a log serves its old state until a node with its true directory starts")
def test_a_rolled_back_disk_gives_no_nil_while_the_other_holders_are_off(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 5, "--logs", 1)
    (etcd,), (rolled_back, *others) = site.processes("etcd"), site.processes("node")
    old, new = others[:2], others[2:]
    for process in (etcd, rolled_back, *old):
        site.start(process)
    site.wait_serving()
    folder = Path(rolled_back["data_dir"])
    site.running[rolled_back["name"]].send_signal(signal.SIGSTOP)
    shutil.copytree(folder, site.dir / "snapshot")
    site.running[rolled_back["name"]].send_signal(signal.SIGCONT)
    for gone, added in zip(old, new):
        site.kill(gone["name"])
        site.start(added)
    wait_until(lambda: site.client().call("SET", "key", "value") == "OK", "a write")

    for name in list(site.running):
        site.kill(name)
    shutil.rmtree(etcd["data_dir"])
    shutil.rmtree(folder)
    shutil.move(site.dir / "snapshot", folder)
    for process in (etcd, rolled_back, *old):
        site.start(process)
    wait_until(lambda: "Rebuilt" in site.run("recover", expect=None).stdout, "recover")
    if site.client().call("GET", "key") is None:
        raise FalseNil
