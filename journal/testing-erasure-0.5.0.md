# Testing erasure, deep pipelines and users for 0.5.0

A model that wrote none of it tested the fixes of erasure, of redirects and of users. All runs used unchanged programs, as separate processes on one overloaded machine.

## Found

| Find | State |
| --- | --- |
| [A log that goes back stores erased names under the new key](bugs/going-back-stores-erased-names-again.md) | Fixed. Reading found it. |
| A peer that `init --peer` gave the primary's `admin` still logs in there once it is trusted only to receive. Neither `peer add --prefix`, `certs trust --receive-only` nor `status` says so. | The manual says to change the password. A peer that was made without `--peer` is refused. |
| With two `--peer`, `init` takes the first one's password, so the second site has another. | `status` notes that. |

## Erasure

The sizes of tables show little, so a script decrypted the files, following [the formats](../docs/internals/formats.md#encryption). It opened stripes, journals, manifests and tables, but not `cache/`. Both sites were `3x`, so that a copy is whole.
It looked for 104 markers in the names, members and values of every type: plain, large, expiring, expired, renewed, renamed, overwritten and emptied. One was never deleted.
Before the deletes it found all 104. After the second rewrite, with key 2 alone, it found only that one in each of these runs.

| Beside the erasure | |
| --- | --- |
| Nothing; or rows that were never flushed | Key 1 was then retired, and the site restarted. |
| A standby that had been seeded | Likewise. |
| All nodes killed before each step | Likewise. |
| 2,500 writes a second, with DR erased first | Likewise. A new base and `prune` left none in a plain backup of either site. |
| Each node killed in turn after the rotation | Hard links kept the deleted files, as freed sectors would. |
| `rejoin` or `promote --consistent`, once the peer had passed the first rewrite | Likewise. |

## Data beside changes of key

Random steps mixed rewrites, kills of one or all nodes during them, rotations, retirements, present and past branches, backups and switchovers. Keys of 60 kB at the tables' ends made the manifests grow fast.
After each step every key was read at both sites and on the branch, and at the end from a restored backup. Two runs of 42 and 50 steps lost nothing. Only the second retired a key or switched over.
A third run began on 0.4.1, restarted on this release, on 0.4.1 and on this again, finalized, and turned encryption on at its eighth step. Its 34 steps lost nothing either. Three reads of its past were refused, since the time was ambiguous.
A cluster that is not encrypted refuses `keys rewrite`, so it never parses a manifest's edits.

## Deep pipelines

Three TLS connections each kept up to 20,000 pushes, transactions, reads and echoes in flight, through seven drains and pauses of other nodes. Of 4.7 million replies, 3.8 million were `MOVED`.
Each came in its place, and each list held exactly the acknowledged pushes, in order. The longest gap between replies was 0.25 s, and no node passed 142 MiB.
A client that read nothing, while the owner of its keys was paused, was held up after 2.5 million writes, with the node at 220 MiB. It then got every reply. Waits behind redirects were only read, and not run.

## Users

Two sites were cut off twice, and each changed eight users' passwords and access, or removed them. Afterwards both admitted only the promised password, with the lower access, and no removed user.
Both then settled every user while cut off again. That changed none, and ended the warnings.

## Not tried

Full disks during a rewrite, the contents of `rs(10,4)` stripes, and users on three real sites.
