# A directory at 8 TB a node

**Problem.** 1.1 PB over 400 logs is 2.75 TB of tables a log: 138,000 extents, and 18,000 more for
a 24-hour backlog. Nothing had run with more than a few thousand.

**Method.** `ninja -C build directory_bench`, and `build/directory_bench [--3x] [--terabytes T]
[--table-mib M]`. The data is made up; the metadata is real.

- RocksDB gets that many real, tiny tables with 33-byte keys, and is opened by our engine.
- The real directory, takeover and repair ledger run on 200 or 400 simulated nodes, with real block
  stores. There are three checkpoints, each 1% of the tables behind the next.
- CPU is that of one thread that runs the owner and all holders. Waiting is simulated, on one shared
  10 Gbit/s link. We add the two. Finding the death, replaying the log and reading RocksDB's 19
  first blocks are not included; they do not grow with the data.
- One run each, on a 32-core machine shared with other work (load average 80 to 120). Times vary by
  up to half between runs.

**Before** (commit 0744e0d), with 56 MiB tables. At 2.75 TB both codes abort the owner: the snapshot
was one stripe, and a stripe holds 48 MiB. Extrapolated, `rs(10,4)` got there at 1.3 TB.

| | Before, 0.5 TB | Before, 2.75 TB | After, 2.75 TB, 56 MiB tables | After, 2.75 TB | After, 2.75 TB, `3x` |
| --- | --- | --- | --- | --- | --- |
| Tables | 8,515 | 46,833 | 46,833 | 5,855 | 5,855 |
| Manifest, MB | 1.2 | 6.4 | 6.4 | 0.8 | 0.8 |
| Opening RocksDB, s | 0.13 | 0.58 | 0.48 | 0.09 | 0.09 |
| Memory, MB | 60 | 247 | 218 | 171 | 69 |
| Snapshot, MB | 24 | aborts | 44 | 20 | 11 |
| Replacing a table, ms | 7.4 | | 0.30 | 0.08 | 0.06 |
| A checkpoint in and one out, ms | 17 | | 1.2 | 0.19 | 0.20 |
| Trimming an extent, ms | 7.3 | | 0.001 | 0.001 | 0.001 |
| Status and tidying, ms a second | 20 | | under 0.001 | under 0.001 | under 0.001 |
| A move, s of CPU | 0.44 | | 0.44 | 0.18 | 0.22 |
| Takeover just after a move, s | 0.84 | | 0.96 | 0.47 | 0.47 |
| Takeover just before one, s | 24 | | 1.6 | 0.54 | 0.52 |
| Planning a lost node's repair, s | 0.30 | | 0.63 | 0.67 | 0.32 |

So a takeover and RocksDB's opening come to about 0.6 s, and grow by about 0.2 s a terabyte. That is
well inside 10 s for a promotion, but leaves little of the 1 s in which a killed owner's log should
ship again.

**What changed.**

- Records span stripes of 1 MiB, so neither a snapshot nor a manifest has a size limit, and neither
  holds up the holders' commits.
- Sealed extents are varints in a snapshot: about 100 bytes each instead of 480.
- A checkpoint holds only the files that differ from the next, and tables have use counts. Each
  removal had scanned four copies of the file map, so replaying removals was quadratic: the 24 s.
- A snapshot is packed and replayed off the loop, and is not copied. The edits that were waiting
  follow it as the first list.
- The directory moves after edits of a quarter of the snapshot's size, not all of it.
- Tables double in size with each level below the second. By RocksDB's rule that gives 448 MiB in the
  last level at this size, which is what the benchmark assumes for all of them. The upper levels would
  add some 1,500 smaller ones.

**Not built.** A takeover that keeps the old snapshot and writes only what is new would save up to
half. It needs a chain of directory extents that repair, the collector and `harbor recover` all
understand, and the snapshot would still be read whole.

## Fitting 1 GiB

**Problem.** At commit 9ef6984 a log's directory took 171 MB. A block store with 3.8 million real files took 372 MB, and
13.4 s of CPU before it served. So a DR node with two logs held 714 MB before any cache.

| Option for the directory, `rs(10,4)` | Memory, MB | Snapshot, MB | Takeover, s | Planning a repair, s |
| --- | ---: | ---: | ---: | ---: |
| Structs in a map | 171 | 20 | 0.48 | 0.53 |
| **Packed pages** (47e5265) | 33 | 20 | 0.41 | 0.70 |
| Packed, and extents of 160 MiB (`--extent-mib 160`; only the metadata) | 11 | 7 | 0.14 | 0.16 |

The takeover is the slowest kind, without RocksDB's 0.05 s. Packing costs a third more time in planning, since each extent
is unpacked. Larger extents win every column. But a piggybacked extent is encoded whole, so each flush and compaction would
hold 160 MiB and its 224 MiB of copies, to save 22 MB a log. That needs a new layout, and was not built.

| Option for the block store | Memory | Until it serves |
| --- | ---: | ---: |
| Every copy in a map | 372 MB | 13.4 s |
| A sorted array of 16 bytes a copy (calculated) | 61 MB | The same listing |
| **Old table copies known only by their files** | 3 MB | 0.2 s |

Fences rest on what a holder remembers of log and directory copies, so those stay in memory. Tables are never fenced, and
a read opens the file anyway. They moved to a folder of their own, so that a start need not list them. The price is that
the space in use is known late, and that a table file removed from outside is noticed by its owner's survey, not by the holder.

**What failed.** An open-ended read of such a copy was first charged to the disk's queue at the size of the largest
message, and a simulated audit was refused as an overload. And with all listings in one line, owners that had timed out
could have kept the disk busy for ever; we saw that by reading, not in a run.

**Still open.**

- Compactions of 448 MiB tables have not been run, nor has RocksDB held the readers of such tables.
- RocksDB fixes the size at which it rewrites its manifest when it opens. A log that grows past about
  0.7 TB with no restart or handoff rewrites it, at up to 1 MB, with each flush and compaction.

**Wrong guess.** We expected the size limit to matter only with `3x`, where a block is a whole stripe.
The limit is on the payload, so `rs(10,4)`, with its 14 holders an extent, reached it first.

## Takeover still grows

Measured again at 2.75 TB, with trailers: 284 ms of CPU and 126 of waiting just after a move, and 302 and 141 just before one. So it grows by 0.15 s a terabyte.
The profile is flat: replay, packing, and the holders' writes each take a fifth to a third. A standby's watermark does not wait for it, since batches land meanwhile. A primary's writes and shipping do.

Only a directory in two parts would end that: a small one, with the log's ends and terms, that opens first, and the tables' that loads behind it. Repair, the collector,
trimming and `recover` would all have to wait for the second, and writes that read would too. It was not built.
