"""Takeovers of small sites while nodes stay off."""

import time
from pathlib import Path

import pytest

from harness import ReplyError, wait_until


class StillWaits(AssertionError):
    pass


def share_newest_extent(pair, names):
    """Whether each of these nodes has a copy of the extent that log 0 was last written to."""
    def newest(name):
        files = Path(pair.process(name)["data_dir"]).glob("blocks/0/*.log")
        return max((tuple(map(int, file.stem.split("-"))) for file in files), default=None)

    extents = set(map(newest, names))
    return len(extents) == 1 and None not in extents


@pytest.mark.xfail(strict=True, raises=StillWaits,
                   reason="after a power cut, a 3x log on five nodes does without only one")
def test_a_3x_primary_opens_after_a_power_cut_with_two_nodes_off(start_pair):
    pair = start_pair(primary=5, logs=1)
    pair.kill(*pair.names("dr"))
    names = pair.names("primary")

    def is_on_all_nodes():
        return pair.client("primary").call("SET", "k", "v") and share_newest_extent(pair, names)

    # A log that opened before all nodes had joined may have no holder among the two.
    wait_until(is_on_all_nodes, "the log to widen", interval=0.5)
    pair.kill(*names)
    pair.start(*names[2:])

    def decided():
        log = pair.status("primary")["logs"][0]
        return log if log["open"] or "waiting for" in (log["problem"] or "") else None

    wait_until(decided, "a takeover to end or wait")
    time.sleep(5)  # The nodes that it waits for may only be starting.
    log = wait_until(decided, "a takeover to end or wait")
    if not log["open"]:
        assert names[0] in log["problem"] or names[1] in log["problem"]
        raise StillWaits(log["problem"])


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
