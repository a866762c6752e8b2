# A full read of the view was thought to be stale at times (it is not)

**Found by** a model reading the limits that the journal listed.

**Showed** Nothing. With half of etcd's replies from the past, each read that succeeded had the latest settings.

**Cause** The note was out of date: a full read [first learns the present revision](../etcd-trust.md#choices) through etcd's log.

**Fix** None was needed. Damage to a record's revision is another matter: it is still found only by the check every 30 s, and the simulated etcd cannot make it.

**Test** `StaleReplies.NeverPassForAFullReadOfTheView`, which passed at once.

**Wrong guesses** None.

**Cost** None.
