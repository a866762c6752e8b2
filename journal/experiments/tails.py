"""A model of the worst log's lag under several designs of the standby.

It has stalls, but no queues and no primary: 200 nodes, 400 logs, a batch every 15 ms, a 40 ms round
trip and a 4 ms commit. Every node stalls for 20 to 150 ms about once in 20 s. A tenth of them stall
that long half of the time. "Healthy" assumes that those are known and avoided.
"""
from typing import Any

import numpy as np

Array = Any  # Of NumPy, which is not needed to build or test.

NODES, LOGS, LANDERS, MS = 200, 400, 14, 120_000
TICK, ONE_WAY, COMMIT, HEDGE_AFTER = 15, 20, 4, 64
rng = np.random.default_rng(1)


def timeline(mean_run_ms: float) -> Array:
    """For each millisecond, the next one in which the node runs."""
    free, at = np.arange(MS + 2000), 0
    while (at := at + int(rng.exponential(mean_run_ms))) < MS:
        end = at + rng.integers(20, 150)
        free[at:end], at = end, end
    return free


FREE = np.array([timeline(85 if node < NODES // 10 else 20_000) for node in range(NODES)])
SENT = np.arange(0, MS, TICK)
EVERY, HEALTHY = np.arange(NODES), np.arange(NODES // 10, NODES)


def receipts(sent: Array, group: Array) -> Array:
    """The group's first node takes each batch, and commits it on any 14 of the group."""
    began = FREE[group[0], sent + ONE_WAY]
    stored = np.sort(FREE[group[:, None], began[None, :]], axis=0)[13] + COMMIT
    return np.maximum.accumulate(FREE[group[0], stored]) + ONE_WAY


def report(name: str, pool: Array, writers: int, width: int, hedge: bool = False) -> None:
    covered, hedged = np.zeros_like(SENT), 0.0
    for _ in range(writers):
        first, second = rng.choice(pool, 2 * width, replace=False).reshape(2, width)
        done = receipts(SENT, first)
        if hedge:
            late = done > SENT + HEDGE_AFTER
            sooner = np.minimum(done, receipts(SENT + HEDGE_AFTER, second))
            done = np.maximum.accumulate(np.where(late, sooner, done))
            hedged += late.mean() / writers
        covered = np.maximum(covered, done)
    now = np.arange(1000, MS - 1000, 10)
    lag = now - SENT[np.searchsorted(covered, now, side="right")] + TICK
    print(f"{name:58} p50 {np.percentile(lag, 50):4.0f}  p99 {np.percentile(lag, 99):4.0f}"
          f"  sent twice {hedged:.1%}")


report("an owner a log, all of 14", EVERY, LOGS, 14)
report("an owner a log, any 14 of 16", EVERY, LOGS, 16)
report("an owner a log, all of 14, healthy nodes", HEALTHY, LOGS, 14)
report("an owner a log, any 14 of 16, healthy nodes", HEALTHY, LOGS, 16)
report("14 landers, all of 14, healthy nodes", HEALTHY, LANDERS, 14)
report("14 landers, any 14 of 16, healthy nodes", HEALTHY, LANDERS, 16)
report("14 landers, all of 14, healthy nodes, hedged", HEALTHY, LANDERS, 14, hedge=True)
report("14 landers, any 14 of 16, healthy nodes, hedged", HEALTHY, LANDERS, 16, hedge=True)
report("14 landers, any 14 of 16, any nodes, hedged", EVERY, LANDERS, 16, hedge=True)
