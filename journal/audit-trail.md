# The audit trail

DR's logs recorded neither a promotion nor a switchover, and all operators had one certificate.

## Where it is kept

| Option | Why not, or why |
| --- | --- |
| In a log's directory | A promotion is needed most when logs cannot commit. |
| Only on nodes | Replacing nodes would wear it away. |
| Only in etcd | Four lost machines can include etcd's quorum, and `recover` is itself worth recording. |
| One record in etcd | Each command would write all of it twice. |
| A ring of 2,000 keys in etcd, with copies on 24 nodes | Chosen. New nodes get it from etcd, and a new etcd from the nodes. |

A start and an end are separate events that never change, so copies merge by union, and a killed command leaves its start.

## What is recorded

The code that runs every verb records it, unless a list says that it changes nothing. Forgetting a verb then costs an extra line, and never a missing one. A second cluster is recorded when the verb connects to it.

The first design kept each error's text. But an error may quote a file of credentials, or another server's reply to `AUTH`, and no filter could know them all. So only the kind of result is kept.

Nodes could record the certificate that really called them. Most verbs change only etcd, though, which any of the cluster's certificates can write. So the command reports on itself.

## Cost

These are single runs on a busy machine, with 14 nodes.

| Case | Result |
| --- | --- |
| 1,050 commands of the greatest length, three at a time | Each was recorded, and 2,000 events were kept. |
| `harbor audit` on that trail | 0.15 s |
| The same after etcd was emptied, and `recover` | 2,000 events |
| `user add` with etcd's ports closed | 0.04 s, and a note |
| `promote` with one of etcd's members frozen | 1.1 to 1.3 s to its exit, where a dry run took 0.05 to 1.05 s |

The recorder has a connection of its own, so it can meet a frozen member that the verb does not. That delays the verb's start by 0.2 s at most, and otherwise only its exit.
