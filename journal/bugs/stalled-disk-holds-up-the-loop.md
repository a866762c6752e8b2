# A stalled disk could hold up its node's loop

**Found by** a model reading [the journal's design](../direct-journal.md), which admitted it.

**Showed** No stall was reproduced. But the kernel counted every block of the journal's writes for the loop's own thread, so that thread took them through the file system. A node whose loop waits answers no ping, and is marked down with all its logs.

**Cause** io_uring first tries a write on the thread that submits it, and asks the file system not to wait. In `ext4_dio_write_checks`, ext4 heeds that for its locks, but then calls `file_modified`, which is not told. Noting the time takes a handle of ext4's own journal, which can wait for the disk. Harbor turned to threads only after such a stall had ended.

**Fix** Each write is submitted with `IOSQE_ASYNC`, so the kernel hands it straight to a worker. The timing of submits is gone.

**Test** `DirectFile.TheLoopsThreadDoesNoPartOfAWrite`, which failed before: 20 writes counted 160 sectors for that thread, and now none.

**Wrong guesses** None.

**Cost** A kernel worker wakes for each write of the journal. In a loop of 2,000 synced 4 KiB writes on a busy machine, three times each way, a write took 63 to 79 µs of CPU, against 40 to 47. Its median time was 209 to 337 µs, against 175 to 247. Whole clusters were not measured.
