"""A known issue of the time after a boot. The README describes it."""

import time

import pytest

from harness import Connection, ReplyError

OUTAGE_MS = 600_000


@pytest.mark.xfail(strict=True, raises=ReplyError,
                   reason="a deadline does not say whether it was set before the boot")
def test_a_lock_that_was_taken_after_a_boot_expires_with_no_peer_in_reach(init_site):
    site = init_site("east", "--role", "primary", "--nodes", 3, "--logs", 1).start_all()
    site.client().call("SET", "before", "the outage")
    nodes = site.processes("node")
    skew = site.dir / "skew"
    skew.write_text(str(OUTAGE_MS))
    for node in nodes:
        site.kill(node["name"])
        (site.dir / node["data_dir"] / "clock").unlink(missing_ok=True)  # As after a boot.
    for node in nodes:
        site.start(node, options=("--clock-skew-file", skew))
    site.wait_serving()
    site.client().call("SET", "lock", "first", "NX", "PX", 1)
    time.sleep(0.01)
    owner = site.status()["logs"][0]["owner"]
    with Connection(next(node["client"] for node in nodes if node["name"] == owner)) as connection:
        assert connection.call("SET", "lock", "second", "NX") == "OK"
