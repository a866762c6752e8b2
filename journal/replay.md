# Replay after a takeover

**Problem.** An heir replayed 55,000 entries for 600 ms before it answered a payment. A profile over time showed three steps in series, for each MiB: a read, 7 ms of unpacking on the loop, and
5 ms of applying. A quiet log's commits hold five entries each, and each has its own zstd tables.

**Chosen** (4442e10): the next MiB is read while the last is applied, and is unpacked on up to four threads. For 78,000 entries replay took 230 ms, not 300, and the longest write 367 ms, not 467.
Those are single runs on five crowded cores. Applying alone took about 90 ms, which is the floor with cores to spare.

Smaller buffers would shorten replay too, but add to compaction. Standbys of one log within a site would remove it, and double the memory.
