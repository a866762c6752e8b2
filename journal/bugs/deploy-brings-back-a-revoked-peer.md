# The next deploy trusted a revoked peer again

**Found by** a model testing the operator's upkeep.

**Showed** A peer's authority was deleted everywhere but in the staging folder. The next `certs export` left it there, so it was copied back to every
node.

**Cause** Cause 12: an export only added files.

**Fix** It removes the members' and peers' files that it did not write. So it must refuse the cluster's own folder as its target.

**Test** `test_an_export_drops_the_trust_and_keys_that_have_ended` and `test_an_export_never_replaces_its_own_source`.

**Wrong guesses** None.

**Cost** Exports for several hosts no longer add up in one folder.
