# The simulator

**Problem.** The promises rest on orders of events that real processes almost never produce, and killing a process loses no
unsynced data. The model covers one rule, not the code.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to know the true log | Wrap each engine, and note every entry that it applies | Tailing the log as a client: trimming outruns the reader during faults. A linearizability search: answers carry positions, so a lookup is exact. |
| How to check "survives any m losses" | Decode the acknowledged blocks from the messages, at every answer and watermark; also wipe m disks | Wiping alone finds an early commit only if it hits the right disks. The message check caught it in seed 1. |
| Planted bugs | Text edits to a copy of the tree | Switches in the product code. The cost is that edits go stale, so a test checks that they apply. |
| Power loss inside disk work | A tripwire on the nth disk change silences the process | Threads would not replay. So two pieces of offloaded work never interleave; TSan runs have to cover that. |
| Isolating seeds | One forked process each | Threads: a broken invariant aborts them all. |

Only the chosen sides were built. The aim was 50 ms a seed. The mean is 66 ms of CPU, measured on a machine with three
times more work than cores, over the long run (commit 240e1fe, with the rate-limit draw corrected). The profile is flat: allocation 20%, the event heap 8%.

700 seeds under ASan and UBSan were clean, and ran 95% of the lines of `cluster`, `stream`, `blocks`, `repair`,
`partition`, `mirror`, `node` and `operate`. The gaps were relays, rate limits, large entries, a damaged identity file and
`peer remove`. Adding those found one more bug.

## Bugs found

Seed numbers are of the code at the time.

| Seed | What happened | Fix |
| --- | --- | --- |
| 2086 | A takeover below full width kept a torn stripe that was on only k holders, and recorded that end. One wipe later no takeover could ever decode it. | The record in etcd carries that stripe, up to 256 KiB. A larger one still waits for its holders. Dropping it instead would take back an entry that readers and peers may have; hiding it would hide an acknowledged write. |
| 1013 | After `recover`, a node with the old view won the same epoch as another, and both wrote one extent. Revisions start again in a new etcd, and the settings are at revision 2 in both. | Every conditional commit also expects a key named for the cluster id and generation. |
| 41919 | `recover` ran with m disks wiped and one more node still starting. It chose an older directory and lost acknowledged writes. | Emptied and silent nodes are counted together. |
| 145 | Three empty nodes founded a new cluster in a lost etcd, and served an empty log. | Logs are created only once most listed nodes have joined. |
| 493 | A read began on an empty standby, waited for its ownership proof, and saw half a seed. | Check again after taking the snapshot. |
| 1847 | An interrupted `promote --consistent` left the standby deposed. It trimmed past the chosen moment, and could then be promoted neither way. | A deposed cluster does not trim. |
| 16294 | A node registered just before `recover` overwrote its record, then marked itself up with no incarnation. Every append to it failed. | Joining checks that both of its reads saw one generation. |
| 15509 | A trim was decided, a seed began, and the trim aborted the node. | A seed takes the trimmer's turn. |
| 52473 | A node with blocks and a damaged identity file joined a cluster founded by empty nodes, and was shut out for good. | It joins only a cluster that knows it. |
| directed | With the standby below full width, its sink answered probes and hung on batches, so `status` named no cause. | The probe says why it cannot commit. |

Ordinary takeover, shipping and repair gave one bug. The others were in operations that change who a cluster is.

A second long run, after the limits and draws had been restored, failed 4 of 100,000 seeds, all on progress. In 19416
and 71530 an identity file had rotted unseen, so `recover` counted a sound disk as lost; nodes now rewrite it. In 31644 and
62518 a lost rebuild reply held a draft for 160 s; the longest wait is now a minute. My first guess for those two was a
deleted file that the block store hid. The "fix" made both seeds pass, only because it shifted their timing; a print
showed that the path was never taken.

## Where the simulator was wrong

- It scrubbed after every episode, which would have hidden damage that repair should find unasked. Now only after rot.
- It took a scrub's "unreadable" for loss while nodes were still marked down, and fresh extents for orphans.
- It waited 120 s for progress, and a lost rebuild request cost just that. The limit was first raised to 6 minutes, which
  was the wrong fix: it is 120 s again, and a rebuild's first try now times out after 20 s.
- It counted rot in a block journal as repaired by a scrub. The fault was the system's, and a scrub now syncs what it
  passes; see [test-changes.md](test-changes.md).
- It charged a slow disk's time all at once, so a healed disk stayed slow for minutes.
- It drew a rate limit below the load, and then demanded a switchover. That failed 4 seeds of a first long run, which was
  stopped somewhere past 71,000.

## What still loses data or waits

These are beyond m losses, or lose etcd too, and the simulator stays out of them:

- More than m holders that lose the end of a copy but keep its start pass for a shorter log.
- `recover` cannot tell a rolled-back or rotten disk from a sound one, so with nodes silent too it may go past m unawares.
- An entry that was shown below full width but never committed is forgotten if etcd and its few holders are all lost.
