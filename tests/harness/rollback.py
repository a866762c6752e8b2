import shutil
import signal
from contextlib import suppress
from pathlib import Path

from harness.waiting import wait_until


def _is_written(site):
    with suppress(ConnectionError):  # The outcome is unknown, since the owner has just gone.
        return site.client().call("SET", "key", "value") == "OK"
    return False


def write_and_roll_back(site, keep_etcd):
    """Of five nodes, the last two replace the second and third, and confirm `key` with the first.

    Then the first three return, the first with its disk from before, and the last two stay off.
    etcd returns from that moment too, or else empty. Yields the nodes that are off."""
    (etcd,), (first, *others) = site.processes("etcd"), site.processes("node")
    old, new = others[:2], others[2:]
    for process in (etcd, first, *old):
        site.start(process)
    site.wait_serving()
    rolled_back = [first, etcd] if keep_etcd else [first]
    for process in rolled_back:
        site.running[process["name"]].send_signal(signal.SIGSTOP)
    for process in rolled_back:
        shutil.copytree(process["data_dir"], site.dir / "snapshot" / process["name"])
    for process in rolled_back:
        site.running[process["name"]].send_signal(signal.SIGCONT)
    for gone, added in zip(old, new):
        site.kill(gone["name"])
        site.start(added)
    wait_until(lambda: _is_written(site), "a write")

    for name in list(site.running):
        site.kill(name)
    for process in (etcd, first):
        shutil.rmtree(process["data_dir"])
    for process in rolled_back:
        shutil.move(site.dir / "snapshot" / process["name"], Path(process["data_dir"]))
    for process in (etcd, first, *old):
        site.start(process)
    return new
