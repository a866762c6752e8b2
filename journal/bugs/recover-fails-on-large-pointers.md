# `recover` failed for good if the pointers were large

**Found by** a model that tested commits and takeovers.

**Showed** 96 logs served only reads, after writes of 200 kB. `recover --force` closed them, and then etcd refused its request of 14 MB. Each rerun failed alike, even with all nodes up. No data was lost.

**Cause** A log below full width keeps its last entries in its pointer. `recover` put 1,024 pointers in one transaction, on the assumption that each had at most 2 KiB.

**Fix** A transaction also ends at 2 MiB of pointers. The earlier ones count only if the last finds them untouched, as before.

**Test** `EtcdContents.AreReplacedThoughThePointersFitNoOneRequest`, on a real etcd, which failed before. The tester's script passes.

**Cost** None.
