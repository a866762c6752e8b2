"""Takeovers of small sites while nodes stay off."""

import time

import pytest

from harness import ReplyError, wait_until


# Lenient, since a log that opened before all nodes had joined may have no holder among those two.
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="after a power cut, a 3x log on five nodes does without only one")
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


def test_a_client_is_told_which_node_a_log_waits_for(start_pair):
    pair = start_pair(primary=3, logs=1)
    pair.kill(*pair.names("dr"))
    pair.client("primary").call("SET", "k", "v")
    names = pair.names("primary")
    pair.kill(*names)
    pair.start(*names[1:])
    wait_until(lambda: pair.status("primary")["logs"][0]["problem"] == f"waiting for {names[0]}",
               "the takeover to wait")
    with pytest.raises(ReplyError, match=f"waiting for {names[0]}"):
        pair.client("primary").call("GET", "k")
