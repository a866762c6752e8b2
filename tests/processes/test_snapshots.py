"""Every disk of a site, etcd's too, goes back to a snapshot. Only its peer knows more."""

from contextlib import suppress

import pytest

from harness import wait_until
from harness.client import ReplyError
from harness.rollback import answer_to, put_back, take_snapshot


@pytest.mark.parametrize("name, peer_restarts", [("east", False), ("dr", False), ("dr", True)])
def test_a_site_that_went_back_gives_no_nil_beside_its_peer(init_site, name, peer_restarts):
    shape = ["--nodes", 3, "--code", "3x", "--logs", 1]
    dr = init_site("dr", "--role", "standby", *shape)
    east = init_site("east", "--role", "primary", *shape, "--peer", dr.config)
    site, peer = (east, dr) if name == "east" else (dr, east)

    def confirm(key):
        answer_to(east, "SET", key, "value")
        wait_until(lambda: answer_to(east, "HARBOR.WAIT", key, 1000), "a confirmation")

    for one in (dr, east):
        one.start_all().wait_serving()
    confirm("before")
    processes = site.processes("etcd") + site.processes("node")
    take_snapshot(site, processes, killing=[])
    confirm("key")

    restarted = peer.processes("node") if peer_restarts else []
    for process in restarted:
        peer.kill(process["name"])
    for process in processes:
        site.kill(process["name"])
    for process in restarted:
        peer.start(process)
    peer.wait_serving()
    for process in processes:
        put_back(site, process)
        site.start(process)

    def is_whole_or_stopped():
        if any("accept-loss" in (log["problem"] or "") for log in site.status().get("logs", [])):
            return True
        with suppress(OSError, ReplyError):
            assert site.client().call("GET", "key") == b"value"
            return True
        return False

    wait_until(is_whole_or_stopped, "the key, or a report of its loss")
