# Small nodes refused to move values that they had stored

**Found by** a model attacking [the limits of small nodes](large-values-pass-a-small-memory.md), which caused it.

**Showed** 0.4.0 stored a list element of 2 MiB on nodes of 64 MiB. After the upgrade `LMOVE` refused it, so the queue never reached its later elements.
`RENAME`, `APPEND` and scripts failed alike. So did `RENAME`, `LREM` and `LINSERT` on a collection of small elements, if they wrote more than an entry's limit.

**Cause** The limits were checked on a request's effects, which do not tell a new value from one that is moved.

**Tried** By reasoning only. A list of exempt commands would miss scripts, in which many queues move their jobs. Allowing just the length that was read would refuse a script that adds a field to a job.

**Fix** A transaction counts the stored values that its request reads. If one is above the node's limit, that request has the formats' limits. Otherwise its entry may grow by four times what it has read, and by the key that each effect of a copy repeats. A model found that without the latter, 60,000 short members could not move to a key of 100 bytes. A command that writes a value above the limit is stopped at once, since its script could otherwise read that back.
The parser takes an element of any length for `LREM` and `LPOS`, since a worker sends its job back to remove it.

**Cost** Such requests can take a small node past its memory, as in 0.4.0. So can scripts that read a value again and again: eight took a node of 128 MiB to 237. A client that reads a long value and sends it back in another command is still refused.

**Test** `SmallerNodeTest.*`.
