# A disk that is slow, but never stalls

**Problem.** A commit waits for every holder. A disk that is steadily slow never trails by `log.slow_holder`, so no log left it, and it set
the lag of all logs on it.

**How we knew.** On 20 DR machines, with one helper's disk at a tenth of the speed, a rebuild took the worst log's lag to 789 ms at p99, and
to 247 in a run without compaction. Workers read around that helper. But it held blocks of 28 logs' commits, and still received new copies
and compacted tables. Lag was 149 ms before the rebuild began.

## Options

- **Mark it.** A node that sees its commits wait far longer than other nodes' says so in etcd, and new data keeps off it
  (47e386e, 5257e40, b1ddcd2). It has since become part of [one view of health](shunning.md).
- **Hold back bulk writes.** For 10 s after a late commit, a node writes tables and new copies 256 KiB at a time, with the disk idle in between.
  It needs no agreement between nodes. Commit 96dfe7a has it behind `HARBOR_HOLD_BACK=1`, and `storage.slow_disk=1h` turns marking off there.

```sh
python3 -m testkit.testbed.lost_node /dev/shm/bed out --megabytes-each 400 --logs 10 --rate 20000 --cases slow-helper on slow-helper
```

The testbed had 18 cores of a shared machine, at a load average of 30 to 56. One run of each row. A cell is the worst log's lag during the
rebuild at p99 in ms, and the MB/s read for each survivor. Before the rebuilds lag was 58 to 63 ms.

| Option | A slow helper, twice | No slow disk |
| --- | --- | --- |
| The commit before (bcde0a1) | 83 at 23; 227 at 17 | 85 at 20 |
| Neither, in 96dfe7a | 258 at 18; 227 at 16 | 100 at 26 |
| Hold back | 164 at 19; 238 at 20 | 103 at 23 |
| **Mark** | 139 at 22; 154 at 21 | 115 at 25 |
| Both | 127 at 22; 82 at 22 | 97 at 25 |

One node marked itself in each of the four rebuilds with marking and a slow helper, and none otherwise. We did not trace why the first one of bcde0a1 escaped.
A first attempt on 10 cores told nothing, and was stopped: with no slow disk lag was already 199 ms (bcde0a1) and 340 (marking), and with one it
was 266 and 299, and 373 and 332.

Marking has larger effects at a higher load. One pair of runs each:

| Where | Before | With marking |
| --- | --- | --- |
| The testbed, at 50,000 writes a second | 279 at 13 | 67 at 27 |
| The same, with compactions running | 365 at 14 | 76 at 16 |
| 20 DR machines (ff76468, and 471aa12, which also [paces repair anew](repair-pace.md#busy-and-idle)) | 789 at 10 | 137 at 32 |

**Chosen:** marking. Holding back was removed in 35b8564, since commits alone can use up a slow disk; by itself it left one of the two rebuilds
as bad as with nothing. The table above was measured after that choice. Both together did best in it, but two rebuilds of one option differ by
more than that gap, so we cannot say whether holding back would add anything.

**The price** is 8.5 to 9 bytes read for each one rebuilt, not 7.1, since piggybacks need particular helpers. Commits still wait for the
disk until it has noticed.

**Wrong guess:** that one rule could judge a disk. It either took seconds, or took noise for slowness. There are now two: a quick one for a large
gap, and a patient one for a small gap.

## When every disk is slow

No node stands out then, but some holder always trails. Each log that leaves one adds syncs, and so [more logs leave](slow-holder.md).
The first bound (56db6b7) lengthened the wait while a node had more than m suspects. A suspicion lasts 5 s, so the storm began again every 5 s.

The simulator's figure is from `NoisyDisks.LogsDoNotKeepMovingWhileAllAreOverloaded`: 32 logs for 60 s, on disks that sync in 50 to 800 ms.
The others are from one run each of `harbor chaos --logs 256 --seed 7 --seconds 40`, with both clusters on 4 cores and one disk, at a load
average of up to 145. The first and third ran at the same time.

| Version | Log extents opened, in simulation | Left as slow, in chaos | A second: mean, most | Chaos's verdict |
| --- | ---: | ---: | ---: | --- |
| Count suspects (5257e40) | 604 | 17,498 in 230 s | 76, 411 | **Failed:** a checkpoint timed out |
| Count alarms for 30 s, and double the wait for each past m (20ac92b) | 397 | not run | | |
| **And make no early moves meanwhile** (cf69fef) | 263 | 14,551 in 400 s | 36, 320 | **Failed:** a scrub timed out |
| The same, later (42f794a) | not run | 12,648 in 409 s | 31, 452 | **Failed:** a switchover gave up, with DR behind |
| The same (d63ed86), beside CI on the other cores; load about 90 | not run | not counted | | **Failed:** a scrub timed out |

So the bound halves a storm, and **does not end it**. Each failure was of an operator's command to finish; no run reported a lost or wrong
write. But most writes timed out, so there were few to check. An earlier version passed this command at a load average of 50 to 95. We have not
established whether the difference is in the code or in the machine. [The causes](overload.md) turned out to be the journal and timed flushes.
