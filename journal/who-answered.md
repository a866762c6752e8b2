# Who answered

## The problem

On a12d0b9 a member was whatever answered at its address. Three reproductions with real processes showed what that costs:

| Case | On a12d0b9 | On 7926e34 or the commit before, 4eb6a07 |
| --- | --- | --- |
| Nodes swap addresses while stopped | The sweep listed one disk as another's, and deleted live copies | 1,000 of 1,000 keys read back |
| A disk of an earlier cluster | It served its blocks, whose ids and checksums fit, and `GET` gave the old values | 480 of 480 right, with the disk in and after |
| A copied folder | 1,400 takeovers in 25 s | The original exits; 0 of 11,220 writes failed |

## Calls

| Option | Verdict |
| --- | --- |
| Check the name in the certificate | It names no incarnation, and a rebuilt cluster keeps its certificates. |
| Exchange identities once, on connecting | A process learns its cluster after it starts to listen, and one connection serves whoever is meant at that address. |
| Each request names both ends | Chosen. One check in `RpcServer` serves TLS, calls to self and the simulator. The 60-byte frame is sent only when the names change. |

A call by bare address does not compile, except `mirror.*`, whose `Route` names the clusters. The names are stated inside mutual TLS, not signed:
processes are assumed to be mistaken, not hostile.

Naming the incarnation has a price: a node that restarts while etcd is down is down until it can register. Before, it answered pings, and so
kept its logs without serving them.

## Disks

The cluster id could go into every block's checksum. That is a second format for blocks and cells beside the released one, and a foreign disk
would then look rotten, and be swept. So `blocks/` carries a label instead, as a file name, which bit flips in contents cannot reach and
which shows a merge of two folders. It does not show single files, or one log's folder, copied in from elsewhere. For those, each cluster counts serials from its own start.
Ids already name files and start checksums, so no format changes, and a stray file is garbage. An id packs up to 4 bytes longer.

We first treated a foreign disk only as a node that is down. The reproduction then gave no wrong value, but errors for 403 of 480 keys: after a power cut, a `3x`
takeover needs all three holders. A holder that says that it has another cluster's disk now counts as one that was emptied, which is one of the m losses.

## Twins

Refusing the newcomer would block replacing a machine that hangs on. So the later process wins. That alone moves the fight to systemd, which restarts the
loser after 2 s. So the loser notes in its folder that it was superseded, and stays out while the winner is up.
Only a live node can mark a dead winner down, so originals whose twins had all died waited for ever (simulator, on ca437a2). A loser now also joins
once no node that is marked up has answered for 10 s.

## Versions

Each side sends its newest version first, where a12d0b9 reads its only one. So that release prints its own clear refusal, unchanged.
