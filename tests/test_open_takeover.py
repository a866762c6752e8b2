"""Known issues of takeovers."""

import time

import pytest

from harness import wait_until
from harness.client import Connection


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="below full width a 3x primary shows a write that is on too few disks")
def test_what_a_primary_shows_below_full_width_outlasts_two_disks_and_etcd(start_pair):
    pair = start_pair(primary=3, logs=1, settings={"log.heartbeat_interval": "1h"})
    pair.kill(*pair.names("dr"))
    client = pair.client("primary")
    client.call("SET", "first", "1")
    owner = pair.status("primary")["logs"][0]["owner"]
    stalled, last = [name for name in pair.names("primary") if name != owner]
    pair.pause(stalled)
    with Connection(pair.process(owner)["client"]) as connection:
        connection.send(("SET", "second", "1"))
        time.sleep(0.5)  # If it reaches no disk, nothing is shown and the test passes.
        pair.kill(owner, stalled)
    wait_until(lambda: pair.status("primary")["logs"][0]["open"], "a takeover for reads")
    with Connection(pair.process(last)["client"]) as connection:
        shown = connection.call("GET", "second")

    etcd = pair.names("primary", "etcd")
    pair.kill(last, *etcd)
    pair.wipe(owner, last, *etcd)
    pair.start(owner, stalled, last, *etcd)
    wait_until(lambda: pair.run("primary", "recover", expect=None).returncode == 0, "a recovery")
    assert shown != b"1" or pair.client("primary").call("GET", "second") == shown


# Lenient, since a log that opened before all nodes had joined may have no holder among those two.
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="after a power cut, a 3x log waits for any holder that stays off")
def test_a_3x_primary_opens_after_a_power_cut_with_two_nodes_off(start_pair):
    pair = start_pair(primary=5, logs=1)
    pair.kill(*pair.names("dr"))
    pair.client("primary").call("SET", "k", "v")
    names = pair.names("primary")
    pair.kill(*names)
    pair.start(*names[2:])

    def decided():
        log = pair.status("primary")["logs"][0]
        return log if log["open"] or "waiting for" in (log["problem"] or "") else None

    wait_until(decided, "a takeover to end or wait")
    time.sleep(5)  # The nodes that it waits for may only be starting.
    assert pair.status("primary")["logs"][0]["open"]
