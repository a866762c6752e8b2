# An etcd member could not move to another machine

**Found by** a model testing the operator's tools.

**Showed** With a new `host` and an empty folder, the member exited after 30 s. If the old process still ran, etcd was left with four members, of which one could not start.

**Cause** The old entry was looked for only by the new address, so it was never removed.

**Fix** It is found by name too. An entry that never ran, at an address that the file does not have, is removed as well.

**Test** `test_a_member_moves_to_another_address`.

**Wrong guesses** None.

**Cost** None.
