# With two standbys, neither had every confirmed write

**Found by** a model testing confirming users, in 3 runs of 3.

**Showed** The links to two standbys failed in turn. One confirmed a debit, and the other a later credit in another log. The primary was lost, and either promotion lost one of them.

**Cause** Any one peer could confirm each reply. A filtered copy likewise confirmed for as long as the full one was cut off. The simulator's payers had only ever run on a pair.

**Fix** A reply [waits for every peer](../confirming-users.md#several-peers) that keeps any of its keys, unless that peer is paused, or its seed cannot end without the reply's entry.

**Test** `ConfirmingStories.EitherOfTwoStandbysHasEveryConfirmedReply`, `ThirdSite.*`, `ConfirmingTest.EveryPeerThatKeepsAnyKeyUsedIsAwaited` and `ConfirmingTest.TheErrorNamesALatePeerAndAPauseSetsItAside`. Under the old rule the stories fail in 18 seeds of 30.

**Cost** A dead standby stops confirming users until it is paused, and one that catches up stops them meanwhile.
