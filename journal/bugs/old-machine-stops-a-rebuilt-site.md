# One machine with its old disk stopped a rebuilt standby

**Found by** a model testing the fixes of losses.

**Showed** DR was rebuilt on empty disks and seeded while one machine was off. When that booted, every log stopped, and `promote` failed. A new fix
caused it.

**Cause** Founders stopped their cluster on meeting an earlier one's disk, whatever it had become since.

**Fix** Only a cluster that has begun a history of its own stops. One that holds a peer's answers no false nil.

**Test** `test_a_machine_that_boots_with_its_old_disk_is_only_a_node_that_is_down`.

**Wrong guesses** None.

**Cost** None.
