# After a restore of etcd, a former owner could move its rival's pointer

**Found by** a model that read the code. It was shown with the simulator's etcd, and not on real processes.

**Showed** A node claimed a log, and etcd was put back to before that. Another node claimed it, and got the same epoch and the same revision. etcd then vouched for both. The first also replaced the second's pointer, and with it the way to its writes.

**Cause** An owner knew its record by the revision and the epoch. A restored etcd gives both out again.

**Fix** It compares the node too. One node never has two claims of a log at once.

**Other writes that expect a revision** Each can pass by chance, if the same key changed at the same revision in both pasts.

| Write | Why that loses nothing more |
| --- | --- |
| A claim | It only names an owner. The takeover then fences, and finds that its own node remembers more than etcd. |
| A doubt, the settings, the clock, a command's change | The revision is read just before, so the restore and the other change would both have to come in between. |
| A member's record, or a mended record | The writer's view is of the other past, so it marks etcd as restored at its next check. `recover` then rebuilds those records. |
| A pointer that neither rival has moved | The rival has not served yet. The former owner is fenced by the answer, and the rival writes over its pointer. |

**Left in 0.4.1** If both rivals have also moved the pointer at one revision, etcd applies the former owner's next move before anyone can compare. Both then have a directory, so the log has [two histories](a-past-with-no-trace-in-reach-is-served.md) already, and the pointer names the other one until the rival's next mark.

**Options** etcd could compare the owner's value. But a member whose copy is damaged would then decide otherwise than the rest, and [split etcd](a-damaged-revision-splits-etcd.md).
A key for each node would change with each of its claims, and so fail the joint commits of its other logs. Reading the owner before each move would only narrow the gap.

**Second fix** A claim also writes a key that names the log and the node, and each move or handoff expects that key at the claim's revision. We had feared that this costs each takeover a read of etcd's past. It does not, since the key is outside the view, which is all that nodes remember.

**Test** `TwinClaims.*` and `TwinMoves.*`, which failed before.

**Cost** One more comparison in each move. One empty key for each node that has ever owned a log, which is never deleted, and which nobody lists or watches.
