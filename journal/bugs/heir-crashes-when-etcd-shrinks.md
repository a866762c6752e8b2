# An heir's nodes crashed when its file listed fewer etcd members

**Found by** a model, which [tested the fix that caused it](../testing-the-last-fixes.md).

**Showed** A member was taken out of the standby's file, and its nodes were restarted in turn. Each node that took charge of the pact then died.

**Cause** A node learns etcd's runs from other nodes, and compared them with its own list by position.

**Fix** Runs of another number of members show nothing, so the heir asks for a new pact.

**Test** `EtcdRuns.ThoseOfAnotherNumberOfMembersShowNothing`, which threw before.
