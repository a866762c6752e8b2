# How table extents are coded

**Problem.** Plain RS(10,4) reads 10 bytes for each one rebuilt; the target over a whole node is 7.6. RocksDB reads
16 KB at random, and that must stay one message. Today's figures are in `docs/internals/repair.md`.

## The code

| Option | Bytes read per byte, whole node | |
| --- | --- | --- |
| Plain | 10 | Built. It stays, for codes that cannot be piggybacked. |
| Hitchhiker-XOR | 7.64, by arithmetic | Misses. |
| Hitchhiker, with one parity changed in place | 7.5, by arithmetic | A node's mix of data and parity copies varies. Over 100 extents the ratio has a deviation of 0.16, so about one node in four would miss. |
| Two of those side by side, and a piggyback for three of the parities | 7.125; 7.0 to 7.4 on real nodes of 60 to 100 MB | Built. It was the default, and stays for other codes. |
| [Layered piggybacks](#layered-piggybacks) | 4.75 | Built, and the default for (10,4). |

Hitchhiker's price is 60% more CPU to encode, about 0.4 ns a byte, and twice the reads for a small read with four blocks lost.
With one block lost, which is nearly always the case, a small read costs the same as plain.

There is no decoder for each case. A generator says what each stored part is, and one Gaussian elimination finds
the way from whatever is in reach to whatever is wanted. So the fallback to plain decoding is not a second path.
Plans are cached; with many different losses the cache misses, and that was most of a small read's 74 to 81 µs.
[Later work](cold-reads.md) made such reads cheaper.

### Layered piggybacks

**Problem.** Two rounds of trimming left [a rebuild's CPU](repair-cpu.md) at twice its target, and nearly all of it grew with the bytes read.
We had taken 7.1 to be about the least that a practical code reads. It is not.

| Option | Bytes read per byte | |
| --- | ---: | --- |
| Clay | 3.25 | Not built. It cuts a copy into 256 parts, so a helper makes up to 64 reads of 8 KiB for each copy. |
| LESS as [published](https://www.usenix.org/conference/fast26/presentation/cheng), with four parts: groups of 3, 3, 3, 3 and 2 blocks | 4.64 | Not built. One group mixes data and parity, so parity parts depend on each other. |
| **Its layers, with the four parity blocks as one group** (cb0d100) | 4.75 | Each part of the parity is still RS(10,4) plus piggybacks of data. |

It has four parts, as before, so the reader, the cells and the checksums did not change. The new code is one generator of 80 lines.

Not every choice of points survives four losses. We took the powers of one element, and tried all 1,001 patterns for each element. Numbered block by
block, none worked: the best failed one pattern. Numbered part by part, 16 did, and 7 is the least. Another (k,m) would need its own search, so those keep Hitchhiker.

**The price.** A small read of a lost block needs a whole layer: 16.9 cells for each one, not 10, and 30 with four lost, not 19.9. Repair also needs all 13
other holders for its short cut, not 11, so a second absent node more often sends it back to 10. Encoding got cheaper, since a parity part has 17.5 inputs and not 22.

Decoding in one pass for each part would have read the same 19 inputs four times. Outputs with the same inputs now share a pass.

### Lag under load

The budget counts bytes read, so a loaded rebuild now writes new copies half as fast again. The first comparison, on the testbed, suggested that this costs lag:
26 nodes on 6 cores of a machine at a load average of 70 to 170, with 10,000 writes a second and half the usual floor. Each build lost three nodes, the old build first.

| Build | Worst log's lag before, p99 ms | During the rebuild | Bytes read per byte |
| --- | --- | --- | --- |
| Hitchhiker (81ccb11) | 155, 160, 146 | 364, 362, 441 | 7.1, 7.1, 7.3 |
| Layered (6388ae9) | 183, 163, 196 | 713, 838, 490 | 5.3, 6.0, 5.0 |

The new build was worse, and no faster. It was also worse before any rebuild, the runs did not alternate, and the builds differ in much else. Its reads over 4.75
suggest that workers took helpers to be slow and read around them, which now doubles a rebuild's reads.

We then let the builds take turns, new first, on 20 cores with 50,000 writes a second and default settings. Each turn lost two nodes.
Other work shared some of those cores during the first turn, and the rest of the machine during the second.

| Build | Worst log's lag before, p99 ms | During the rebuild | Seconds, for about 440 MB | Bytes read per byte |
| --- | --- | --- | --- | --- |
| Layered (6b9c5af) | 84, 79; 58, 58; 59, 60 | 201, 129; 82, 73; 83, 80 | 6, 5; 5, 5; 4, 5 | 4.75 to 4.80 |
| Hitchhiker (81ccb11) | 60, 60; 59, 59; 60, 73 | 106, 85; 79, 63; 110, 91 | 7, 8; 6, 7; 7, 8 | 7.0 to 7.3 |

With enough CPU, lag is about the same and the rebuild takes 30% less time, so the floor stays. Both sets of runs that were short of CPU went
against the new build. It may well do worse there: it needs all 13 helpers to be prompt.

## The layout

Laying cells out row by row makes a 16 KB read touch several nodes, unless cells are large, and large cells make it
check and move bytes that it does not want. We give each data copy one run of the payload, in 4 KiB cells. A large read of a
lost copy then costs up to 10 times its size, where rows would have shared the reads. A short extent gets smaller cells, so
padding is at most 40 bytes a row. This choice was reasoned, not measured.

A piggybacked rebuild never sees a whole stripe, so a stripe checksum cannot verify it. The writer's checksum of each data cell is
coded along with the cell, and its checksum of each copy is in the directory.

**Nearly wrong:** the first checksum of a copy was a CRC over cells that end in their own CRC. That is the same for any
contents. `ACopysChecksumFollowsItsContents` guards against it.

What a rebuild costs in CPU is in `repair-cpu.md`.
