# verify hung after a reseed under load

**Found by** a model testing the operator's tools.

**Showed** With many hashes deleted, `verify` of 6,000 rows took over 45 s.

**Cause** A scan of a write buffer began the scan beneath it afresh after each deleted hash. Each layer did so, and passed its deleted rows again each
time.

**Fix** It passes over up to 256 hidden rows of a hash, and only then begins afresh.

**Test** `RowLayer.ScansAfreshOnlyAfterALargeDeletedHash`.

**Wrong guesses** None.

**Cost** None.
