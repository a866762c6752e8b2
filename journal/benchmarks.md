# Making the slow cases repeatable

**Problem.** The slow cases were found by scripts that were not kept: payments on an old store, stuttering nodes, and the run on
separate machines. The bench wrote blindly to young stores, and a slow run did not say where its time went.

## Checking payments exactly

A store takes minutes to age, so several runs must share one, and each must know the balances that it will meet.

| Option | Why not, or why |
| --- | --- |
| Accept any balance at first sight | A stale or foreign row would pass, and `--check` could say nothing. |
| Give each run the earlier records | Replays every earlier payment, and an earlier record no longer checks after a later run. |
| **Each run pays from its own range of accounts** | Exact, with no history. Names are hashes, so a range is spread over all tables. |

Payments take the accounts in turn, not at random. That is a little colder than a random choice, which would find some in the
write buffer. All keys share one prefix, since a table's range of keys would otherwise answer most `SET NX` with no filter.
Payments mix with other writes on one connection, because a second connection to a log makes the lag probe overstate.

## Slowing a machine

Signals in turns of 5 ms stand for half speed. A CPU cgroup would be truer, but needs root, and its default period of 100 ms is
a stutter anyway. The signals stop a node's timers too, which a slow CPU would only delay.

## The same memory as Kvrocks

Both get the same budget for caches and buffers, and both get the page cache, or with `--cold` neither. Dropping the pages ten times a
second is rougher than a memory cgroup, and needs no root. File reads are counted by `syscr`, which works on any build, but includes
compaction's and misses reads made through io_uring.

## Past the tolerance

Chaos rolls all of a site's disks back, and not just m+1. With some left, a log that had lost nothing would write on to the old
disks, and returning the newer ones would then be a second loss.
