# A node's own bad certificate kept a revoked peer trusted

**Found by** a model reading the code of certificates.

**Showed** In a unit test: while the node's key was unusable, deleting a peer's authority changed nothing.

**Cause** Cause 12: all files were loaded together, and any error kept all of the old ones.

**Fix** The peers' authorities are loaded first, by themselves.

**Test** `TlsCredentials.EndAPeersTrustThoughTheirOwnFilesAreUnusable`.

**Wrong guesses** None.

**Cost** None.
