# A primary that was once filtered exported no deletes outside that filter

**Found by** a model testing the operator's verbs.

**Showed** A promoted copy of `p:` shipped `q:card` to its standby, deleted it after the fork, and trimmed its log. `rejoin --reseed` did not export the delete.

**Cause** `WasSent` took a key outside the old filter as never received, even if the other cluster got it from this one.

**Fix** A widening at or before the fork excuses nothing, since both clusters share it.

**Test** `test_a_primary_that_was_once_filtered_exports_its_deletes_of_other_keys`.

**Wrong guesses** None.

**Cost** If the fork is unknown, keys that the copy never had may be exported as doubted deletes.
