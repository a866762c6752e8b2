"""Runaway scripts on real nodes."""

import contextlib
import select

from harness import Connection, slot_of

RUNAWAY = "redis.call('SET', KEYS[1], 'half') while true do pcall(string.rep, 'x', 1000) end"


def test_runaway_scripts_hold_up_only_writes_to_their_log_and_are_answered_one_by_one(start_pair):
    pair = start_pair(dr=14, logs=8, link_rtt_ms=2, settings={"clients.script_timeout": "4s"})
    logs = pair.status("primary")["logs"]

    def log_of(key):
        return logs[slot_of(key) * len(logs) // 16384]

    owner = log_of("stuck")["owner"]
    neighbour = next(key for key in map(str, range(1000))
                     if log_of(key)["owner"] == owner and log_of(key) is not log_of("stuck"))
    with contextlib.ExitStack() as stack:
        other, *runaways = (stack.enter_context(Connection(pair.process(owner)["client"]))
                            for _ in range(4))
        for runaway in runaways:
            runaway.send(("EVAL", RUNAWAY, 1, "stuck"))
        waiting = {runaway.socket: runaway for runaway in runaways}
        while waiting:
            assert other.call("EVAL", "return redis.call('INCR', KEYS[1])", 1, neighbour) > 0
            assert other.call("GET", "stuck") is None
            assert select.select(waiting, [], [], 0)[0] == []
            [answered] = select.select(waiting, [], [], 120)[0]
            assert "exceeded the limit of 4000 ms" in str(waiting.pop(answered).read())
    assert [log["owner"] for log in pair.status("primary")["logs"]] == [
        log["owner"] for log in logs]
