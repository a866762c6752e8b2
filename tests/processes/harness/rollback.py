import os
import shutil
import signal
from contextlib import suppress
from pathlib import Path

from harness.client import ReplyError
from harness.waiting import wait_until


def answer_to(site, *command):
    """Sends it again while the log changes hands."""
    def answer():
        with suppress(ConnectionError, ReplyError):
            return [site.client().call(*command)]
        return None

    return wait_until(answer, f"an answer to {command[0]}")[0]


def take_snapshot(site, processes, killing):
    """Copies their folders to `snapshot`, as of the moment at which the others die."""
    for process in processes:
        site.running[process["name"]].send_signal(signal.SIGSTOP)
        os.waitpid(site.running[process["name"]].pid, os.WUNTRACED)
    for process in killing:
        site.kill(process["name"])
    for process in processes:
        shutil.copytree(process["data_dir"], site.dir / "snapshot" / process["name"])
    for process in processes:
        site.running[process["name"]].send_signal(signal.SIGCONT)


def put_back(site, process, as_disk=True):
    """Replaces its folder with the snapshot. etcd's seal does not show a disk that went back."""
    folder = Path(process["data_dir"])
    shutil.rmtree(folder)
    shutil.move(site.dir / "snapshot" / process["name"], folder)
    if as_disk:
        (folder / "member/seal").unlink(missing_ok=True)


def write_and_roll_back(site, keep_etcd, as_disk=True):
    """Of five nodes, the last two replace the second and third, and confirm `key` with the first.

    Then the first three return, the first with its disk from before, and the last two stay off.
    etcd returns from that moment too, or else empty. Yields the nodes that are off."""
    (etcd,), (first, *others) = site.processes("etcd"), site.processes("node")
    old, new = others[:2], others[2:]
    site.found_with(etcd, first, *old)
    rolled_back = [etcd, first] if keep_etcd else [first]
    take_snapshot(site, rolled_back, killing=old)
    for process in new:
        site.start(process)
    answer_to(site, "SET", "key", "value")

    for name in list(site.running):
        site.kill(name)
    if not keep_etcd:
        shutil.rmtree(etcd["data_dir"])
    for process in rolled_back:
        put_back(site, process, as_disk)
    for process in (etcd, first, *old):
        site.start(process)
    return new
