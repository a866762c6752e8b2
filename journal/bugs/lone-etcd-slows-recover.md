# Checking a lone etcd member made `recover` slow

**Found by** a model testing [the check of a lone member's revisions](lone-etcd-misses-a-damaged-revision.md), which brought it in.

**Showed** On a loaded machine, `recover` took 16.0 s for 200 logs, against 11.5 s on 0.4.0. With 300 it had not ended after 70 s.

**Cause** Each transaction made up to two more calls, which read the index three times for each condition and each new record. That doubled etcd's work. `recover --force` also read each pointer with a call of its own, for 1,024 possible streams too.

**Fix** A client remembers how often each key that it knows has changed, and has etcd compare that count beside the revision. A false revision then meets no condition, with no read beforehand. What a client has just written needs no check.
Only a write that fails for no visible reason reads the index. `recover` reads 16 pointers in a call.

The table has etcd's CPU time for 300 logs on four nodes. Other work loaded the machine, so the times on the clock varied too much to compare. At a load of 900, the fixed build took 58 s and 107 s.

| Build | `recover` | `recover --force` |
| --- | --- | --- |
| 0.4.0 | 2.8 to 3.3 s | 4.6 to 6.1 s |
| Before the fix | 4.8 to 7.4 s | 8.4 to 11.3 s |
| After it, in one run | 4.5 s | 6.9 s |

**Test** `LoneMember.AWriteOverOnesOwnNeedsNoRead`. `LoneMember.AWriterThatMadeTheChangeBeforeDoesNotWinByDamage` shows that the check still holds.

**Cost** Each node still reads the index for the records that other nodes write.
