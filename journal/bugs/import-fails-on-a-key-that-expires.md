# An import failed on keys that expired while it copied them

**Found by** the model that wrote the import, on reading it again. No release had it.

**Showed** While it followed a source that kept renewing keys with lives under a second, the import ended with "a client of this cluster is writing it".

**Cause** A write is conditional on the digest that the import has just read. A key that expired in between no longer had that digest, and any such refusal was taken for a client's write.

**Fix** The import looks at the key again, up to three times, and decides afresh.

**Test** `test_keys_that_expire_while_they_are_copied_are_no_failure`, which failed before.
