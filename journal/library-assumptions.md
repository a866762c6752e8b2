# What the code assumes of its libraries

A model that wrote none of the code read it against the libraries' sources, looking for wrong assumptions about limits,
errors and retries. No person has reviewed this. Experiments ran on one shared machine.

## What was read

Sources are Debian's (`apt-get source`), at the installed version unless noted.

| Library | Parts |
| --- | --- |
| etcd 3.4.23 | Bootstrap, transactions, reads and quota in `etcdserver`; the watch server and `mvcc/watchable_store.go`; the gateway in `embed/serve.go`; the size check in `wal/decoder.go` |
| RocksDB 7.8.3 | Ingestion, `SstFileWriter`'s range deletes, the manifest's rollover, option defaults, subcompactions, `SetOptions` and `SetDBOptions`, partitioners; the fixes from 7.9 to 9.10 in `HISTORY.md`, searched for the features that we use |
| ISA-L 2.30 | The Cauchy matrix; the fixes up to 2.31.1. The assembly was tested, not read. |
| Redis 7.0.15 | `processCommand`, `EXEC` and `WATCH`, `getNodeByQuery`, `WAIT`, expiry, inline requests; the sections on hash tags and redirection in Valkey's cluster specification |
| OpenSSL 3.0.20 (3.0.22 is installed) | Record reads, `SSL_get_error`, key updates, host names, the chain's dates |
| zstd 1.5.4 | Frame sizes, decompression of several frames; the fixes up to 1.5.7 |
| Linux | `fsync(2)`, `lib/errseq.c`, and the merge note for its change in 4.17 |

## What did not hold

Each test named here fails without its fix.

| We assumed | In fact | Fix and test |
| --- | --- | --- |
| An empty etcd member that reaches no other may found the cluster. | A founder's id is fixed, and etcd refuses a repeat only if a member answers within 1 s. An emptied member that started first made a quorum with a lagging one, and **a committed key was gone**. That can undo a claim or a pointer. | It waits until most members can say whether it has run. `test_an_emptied_member_that_starts_first_undoes_no_commit` |
| A running etcd member knows whether another has ever run. | It knows what it has applied. One that was down for the other's whole life, or lost its commit index in a kill, says no. The test above failed on that once in CI, and **the key was gone again**. | A no counts only after a write through that member, or if most members were found empty. `test_a_member_that_missed_anothers_whole_life_is_no_witness` |
| `WAIT` concerns only a connection's writes. | Redis notes its offset after every command. A client that lost a reply, reconnected, read its write and sent `WAIT` got 0 from Redis with a frozen replica, and **every peer** from us. | Reads count too. `CommandsTest.WaitCoversWhatTheConnectionHasRead` |
| Lines found in an export file will be on disk after the next sync. | Linux reports a failed write once, and keeps showing the data. A second `rejoin` would have skipped those lines, synced, and **dropped the entries**. | Earlier lines are written again. `Exporting.AgainWritesTheEarlierLinesAgainInCaseTheirSyncFailed` checks that; no disk error was injected. |
| etcd's reads are linearizable. | 3.4.23 repeats a read's id when it retries, and can then answer from the past after a pause ([etcd 20418](https://github.com/etcd-io/etcd/issues/20418)). A former owner could have passed its proof. We did not reproduce it. | Transactions go through etcd's log even if they only read. `OneMember.AReadGoesThroughTheLogAndChangesNothing` |
| `--max-request-bytes` may be 32 MiB. | etcd committed 12 MB, and then **could not start**: it reads no log record of 10 MiB. `recover` would send that for the most logs under a wide code. | The limit is 9 MiB, and pointers go ahead in batches. `test_etcd_takes_no_request_that_it_cannot_read_back_at_start`, `EtcdContents.*` |
| A table costs the manifest under 512 bytes. | It costs two keys, and RocksDB counts the opening list against the limit. Past the limit every change rewrites the list: 791 times and 784 MB for 300 flushes, with 4 KB keys and tiny tables. | The limit follows the stored size. `RocksTest.LongKeysDoNotMakeEveryFlushRewriteTheManifest`. See below for the rest. |
| Every thread of a shared compaction is announced by `OnSubcompactionBegin`. | `CompactionJob::Run` then opens the new tables on further threads, which read as clients do, with no retry. One failed read reopened the engine in 22 of 30 tries, against none with one thread. | Threads with no role count as a compaction's. `RocksTest.ThreadsShareTheCompactionOfTablesThatHavePiledUp` |
| `max_subcompactions=2` gives two threads. | 7.8 splits a compaction only at two boundaries or more, so it uses one. 8.4 fixes that. | None: one thread keeps up in second gear, and the docs now say so. |
| A certificate lasts until its own date. | OpenSSL checks the authority's too, so the alert could stay silent. | The metric gives the chain's first date. `TlsCredentials.ExpireWithTheirAuthorityIfThatComesFirst` |

For the empty member, a flag for the first start would have been simpler, but a unit file keeps its flags after a disk is lost.
Waiting members answer each other on the peer port instead, which adds about a second to a first start without `--new`.

Reads through etcd's log ran at 5,600 and 6,100 a second in `etcd_bench`, against 3,100 and 9,200 before, alternating on four busy
cores. An owner asks etcd only while a holder cannot vouch for it.

## What held

| Subject | Finding |
| --- | --- |
| etcd's errors | `no leader` is said only before a transaction is proposed. Everything else, the quota's error included, counts as an unknown outcome, and writes are not sent twice. |
| etcd's limits | The gateway takes replies up to 2 GiB and any number of watches. 16,384 logs and 1,000 nodes are recovered, read back and restarted in a test. Reads go on under a quota alarm, also tested. |
| Watches | Progress is sent only to a watcher that has caught up, in order with its events, at most about 2 s apart; we allow 3 s. A revision is never split. A compacted watch says so, and we read everything again. |
| Ingestion | A flush's first table holds the key `@`, so it overlaps all earlier ones and gets a later sequence number. Its [other tables](large-values.md#skipping-the-compaction), if any, go to the lowest level that they fit. The ordering bugs fixed in 7.10 need memtables or `change_level`, and we use neither. |
| Range deletes | A table's deletes spare its own rows. The 7.8 header does not promise that, so 60 seeded runs mixed them with snapshots, compactions and reopening, over hashes that span many files. All scans and lookups were exact. |
| Shared compactions, and tables of one row | 60 seeded runs with up to four threads, range deletes across their boundaries, snapshots and reopening were exact. So were 60 more with a table for each row over 2 KB. |
| Changing RocksDB's options | `SetOptions` appends to the manifest, and its failure ends the engine like any other change. `SetDBOptions` turns on `bytes_per_sync`, which calls no `Sync` on our tables. The options file stays in memory. |
| RocksDB's read errors | The lost-row bugs fixed in 8.7, and the snapshot at 0 fixed in 9.10, were already worked around. |
| ISA-L | Between guard pages, four checksum routines matched the scalar one at every length to 8,192, and five coding routines did from 64 to 260 bytes, with up to 120 inputs and 31 outputs. Every length that we pass fits an `int`. `EveryCode.*` tests each allowed code. |
| Redis's errors | Their order, spoiled transactions, redirects within `MULTI`, expiry of a watched key and hash tags agree. |
| Redirects | We expected an heir with a late view to send clients back. In 36 clean restarts, on 6 and on 40 nodes, each of 76 redirected requests took one hop. |
| OpenSSL | Without read-ahead it holds no second record back. Its error queue is cleared before each call. `SSL_set1_host` takes addresses. |
| zstd | Unknown and invalid sizes exceed our limit in any of a chunk's frames, and the output must match their sum. The corruption fixed in 1.5.5 is in high compression, and we use level 1. |
| Syncing blocks | A failed sync is never just repeated: the journal writes the bytes again. New names are synced with their folder. |

## Left as it is

- The manifest's limit is fixed while a log is open. Once a log's list of tables outgrows it, RocksDB rewrites the list in memory at each change,
  and [only the change is stored](bugs/each-change-stores-the-list-of-tables.md).
- A merge that RocksDB answers with `Aborted` breaks the engine. In 7.8.3's source that needs another compaction's tables or output level, which our merges never share, and `CompactFiles` waits for ingestions.
  In 7.10.2 it no longer waits, and an ingestion counts as a compaction. So the build refuses releases from 7.10.
- RocksDB rewrites each table once it is 30 days old, since we have a compaction filter. That also drops expired strings.
- A member cut off from its leader ends its watches after about 5 s. Nodes that follow it see changes that much later.
- `harbor status` does not show etcd's quota alarm. The [runbook](../docs/operating/etcd-lost.md) has the cure.
- Linux can forget a write error on a closed file that it evicts before our sync. The copy then fails its checksum, and is one of
  the m losses. Kernels before 4.17 can forget more.
- Client connections never change their TLS keys, unlike those between nodes.
- A key expires at its deadline, 1 ms before it does in Redis. `EXEC` gives a late `OOM` or `READONLY` without Redis's `EXECABORT`
  before it.
