# 150 KB of HMGET took a gigabyte

**Found by** a model testing the clients.

**Showed** 8,192 fields of a hash with a 64 KiB key took the node from 27 MiB to 1.1 GiB.

**Cause** Cause 11: fetching ahead built every field's row key, each of which repeats the hash's key.

**Fix** It stops at 4 MiB of keys, for named fields and for whole hashes. The rest are read one by one.

**Test** `Prefetching.StopsOnceTheRowsKeysAreLarge`.

**Wrong guesses** None.

**Cost** None.
