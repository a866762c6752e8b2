# A small hash took seconds to list, because of its own deleted fields

**Found by** a model that used a hash for payments in progress.

**Showed** After ten million fields had come and gone, listing the 200 that were left took 1.4 to 5 s. A script that did so failed, and held its log as long.

**Cause** Scans pass every delete that compaction has kept, and deletes weigh too little to be compacted for their space.

**Fix** See [deleted rows](../deleted-rows.md).

**Test** `DeletedRows.*`.
