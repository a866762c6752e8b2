# Two emptied etcd members of five never rejoined

**Found by** a model testing the faults that other systems have reported.

**Showed** Both restarted for ever, one with `member count is unequal`.

**Cause** Each removed its old entry, and etcd then added only one. That one was started with the file's five members while etcd listed four, and the other cannot be added until it runs.

**Fix** A replacement is started with the members that etcd lists. A list that is short by two is believed once a quorum stands behind it.

**Test** `test_two_of_five_members_are_replaced_at_once`.

**Wrong guesses** None.

**Cost** None.
