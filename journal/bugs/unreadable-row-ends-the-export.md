# One unreadable row kept readable values out of the export

**Found by** a model reading the fix of [exported patches](exported-patch-cannot-be-reconciled.md).

**Showed** 200 kB of a table had rotted on all three disks. `rejoin --reseed` exported no amended value after the damaged ones, though they could be
read, and then dropped them.

**Cause** The first row that failed ended the export of all rows of its log.

**Fix** Each row is tried once, and those that failed are tried again until none has succeeded for 30 s. The warning says how many keys are left.

**Test** `test_an_unreadable_value_keeps_no_other_amended_value_from_the_export`.

**Wrong guesses** The first test spoiled three bytes, and passed without the fix: the other rows were done while the few bad ones were retried.
Going on with 30 s of patience for each row would take hours for a lost table.

**Cost** None.
