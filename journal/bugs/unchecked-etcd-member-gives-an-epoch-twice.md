# A member of etcd with a damaged revision was believed when alone in reach, and by its watchers

**Found by** a model reading the fix for [a damaged revision](a-damaged-revision-splits-etcd.md), and then shown with Harbor's client on three real members.

**Showed** One bit was flipped in the revision of the settings, which every claim expects. A client that reached only that member won an epoch that another had, and read that the log had no owner.
Fencing and an owner's proof for reads rest on those answers. A watch missed the true claim for a minute, and showed one that the other members had refused.

**Cause** A second member's silence counted as consent, and watches were not checked.

**Fix** Where there are several members, an answer counts only once a second bears it out. That includes each answer of a watch, even an empty one.

**Test** `DamagedRevision.*`, which failed before.

**Wrong guesses** None.

**Cost** A process that reaches only one member of several is without etcd. Each change takes one more read of etcd before a watching node learns it, and an idle watch makes one every 5 s.
The damaged member still has to be emptied by hand.
