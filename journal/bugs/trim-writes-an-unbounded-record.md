# A landing stream's trim wrote one record of any size

**Found by** a model that tested commits on 0.4.0.

**Showed** Under `SET`s of 50 kB at 40 MiB/s, a `3x` standby with 4 or 16 GiB of memory lost a node to `broken invariant ... payload.size() <= kMaxMessageBytes`, in 5 of 5 runs.
On `rs(10,4)`, a power cut during a record of over 1,400 KiB, with four nodes left off, closed every log until they returned.

**Cause** Twice a second the lander committed again, as one record, all that it held from before its last eight extents. Past 48 MiB that broke an assertion. Past 1,400 KiB a takeover below full width could not keep it in etcd, and waited.

**Fix** All records are filled through `RecordRoom`, to at most 1 MiB, and new batches get their turn between any two. The limits are in one header, and are asserted against etcd's and the source's.
A larger record can only be one of moved batches, so a takeover may do without it: either it was committed, or the records that it copies are still there. For the same reason a torn record's moved batches are no longer withheld.

Bounding alone would have been worse than the bug. A stuck log's batches would then fill more than eight extents, and be moved twice a second for ever. So a stream may now be twice as long as what it holds.
That rule alone kept a few stuck batches for seconds too long, which an older test caught. They are now moved as soon as they are under an eighth of the extents that they keep.

**The other limits** By reading: a log's own torn stripe is already left out of etcd if it is large, and a directory is cut into stripes of 1 MiB. A lander did not check the size of its own site's batches, and now does.
Its answer to a collection is bounded by 16 MiB for each log, but a takeover in the middle of a trim doubled the batches; answers now drop repeats.

**Test** `MovedPieces.FillRecordsOfBoundedSizeAndThenRest`, `TornLargeRecord.OfAnEarlierReleaseIsReadWithAnyFourNodesOff`, and `testkit/model/stream_trim.pml`.

**Cost** A busy stream has more extents, so its heir makes more reads. That was not timed.
