# A rebuilt primary that was cut off answered for data that it lacked

**Found by** a model reviewing the listed limits.

**Showed** A primary that started on empty disks while its link was down answered nil for keys that DR held, and `SET NX` succeeded a second time.

**Cause** It asked its peers for three seconds, and then went on.

**Fix** It is [founding](../roles.md#a-new-primary-waits-for-its-peers), and has no logs, until every peer in its file or its TLS folder has answered, or an operator forces it.

**Tests** `RebuiltPrimary.*`, `test_a_rebuilt_primary_that_is_cut_off_serves_nothing`.

**Wrong guesses** None.
