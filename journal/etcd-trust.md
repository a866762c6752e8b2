# Trusting etcd less

## Problem

etcd checks its log, but not the database that it reads from. On a12d0b9, one flipped bit in one member turned `amount=1000`
into `amount=9000` in 2 of 9 tries, and one in the settings deposed a primary. One stale range looked like a wiped
etcd, and the node then waited for a `recover` that nobody would run.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where to check | Below `MetaStore` (`CheckedStore`), shared by the real client and the simulator. No caller can forget it, and the key is at hand. | In `PackMeta`: some 40 callers would each pass the key again. |
| Telling new from old | Two bytes, `02 c1`. An old record starts with `01`, and never goes on with `c1`. | A trailing field: one bit of the array's length hides it. |
| An empty value | Damage, but for a lineage key. One bit of a protobuf tag can hide a value, and an empty pointer means a new log. | Accepting it as old. The cost: an unopened log of a 0.1.0 `recover` needs `recover` again. |
| A missing pointer | The first claim writes owner and pointer together, so one without the other is damage. | Taking it for a new log, whose sweep would delete the old one. |
| A doubted answer | Read every member at the same revision, and take the sound copy that most have. This also vets old records before they are sealed. | Trying the next member: its answer is of another moment, and damage on two members in two records never ends. |
| Who mends | The first live node, every 30 s, by a conditional write. | Every reader: the `harbor` command would then migrate a running 0.1.0 site. |
| A stale range | A transaction first gives the present revision, and an earlier answer is asked for again. | The range inside the transaction: every member would run it in its apply loop. |
| etcd's own corruption checks | Off. | They stop the whole cluster's writes for one member's damage, and name no record. |

A member whose copy has another key or revision is named and not mended: a conditional write would apply on the others and not on it.
The seal cannot cover the revision, which is not known before the write, so [a second member checks each transaction](bugs/a-damaged-revision-splits-etcd.md).

## Unknown fields

A stored record with unknown fields is refused when it is read. Carrying the unknown bytes along would need a slot in every
struct, and an old build would still act without what the field says. Messages stay lenient.

## etcd's releases

The newest etcd that conda-forge offered here was 3.4.16, and Debian 12's is 3.4.23, so 3.5 to 3.7 were not run. Their flags are chosen by `etcd --version`.
Passing both spellings through the environment would need no version, but could not be tried against a release that knows both.

A model read these parts of their source instead, at tags from 3.5.5 to 3.7.1, and found nothing to change:

| Part | Found |
| --- | --- |
| Answering before a sync | The fix is in 3.4.21 and 3.5.5, and not in 3.4.20 or 3.5.4. From 3.6 on, Raft counts the leader's own entry only once it is saved. |
| Harbor's limits and tuning flags | Each exists under the name that Harbor gives it. The gateway is on by default. |
| The gateway's JSON in 3.6 | It keeps the protocol's field names, and leaves empty fields out. |
| `/members` on the peer port | The same fields |
| The log's records and folder | The same fields and type numbers. The folder is replaced whole, and only `*.wal` files count as data. |

The first scrub read every key in one range. Testing with 3.4.16 showed that its gateway refuses replies above 4 MiB, which six
pointers with tails can exceed, and on any release such a read would hold all tails in memory. Pointers are now read one at a time.
