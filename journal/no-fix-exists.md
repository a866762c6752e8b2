# The claims that no fix exists, challenged

A model took each claim once, and looked for anything that differs between the harmful case and a harmless one. Where nothing differs, any rule must treat both alike.
[A later review](proofs-0.4.1.md) found most of these too wide, and several have since been fixed or narrowed.
The first three rows were changed and tested. The rest is reasoning, and [the known issues](../docs/reference/known-issues.md) say what to do about each.

| Claim | What was looked for | Result |
| --- | --- | --- |
| A restored etcd looks like the real one | Births of files, and restarts of members | **Wrong** for copied files, and for an owner that stayed up. See [restored-etcd](restored-etcd.md). |
| Two folders of 0.2.0 with one name look alike | The address in etcd's record | **Wrong.** [Only the folder at that address joins](bugs/writes-stay-on-retired-disks.md). |
| A clone of a standby looks like the original | etcd's seal | **Narrowed.** A clone [at other addresses](bugs/a-clone-confirms-for-the-original.md) gets nothing until an operator names it. One that answers at the original's own addresses has every secret and byte that the original could show, and does what the original does after a restart, or after its disks are put back. |
| Disk snapshots of etcd and of nodes, put back together | Births, boot ids, clocks | **Holds.** A snapshot keeps births. A new boot id and a later date are what any power cut leaves. Only a machine that was not put back knows, and to wait for all of them is to give up going on without m nodes. [More peers are now heard](bugs/a-past-with-no-trace-in-reach-is-served.md). |
| A lost tail leaves no trace | A mark elsewhere for each commit | **Holds.** Whatever is synced before the reply is one more copy, and the case is that all such copies are gone. Whatever is written after the reply can miss the last write. Marks in etcd and on peers only shorten that window. A standby whose source lives [now catches up first](bugs/source-forgets-a-watermark-when-its-log-moves.md). |
| A deposed primary serves until it hears | A lease from the standby | **Holds.** To the primary, a promotion behind a cut link is a cut link. A lease would stop it in both cases, and writes must never wait on DR. A [confirming user](../docs/applications/confirming.md) chooses to wait, and gets errors. |
| A library sends a watched transaction elsewhere | Remembering watches by user or address | **Too wide.** A watch that a move or a broken connection has lost [can be told apart](bugs/library-sends-a-watched-transaction-elsewhere.md). |
| A second scan, or an old slot map, misses a move | Failing every `SCAN 0` after a move | **Too wide.** Other nodes know [which scans had begun](bugs/second-scan-on-a-connection-misses-a-move.md). It holds for alike scans from one host, and for a map that was outdated from the start. |
| A resent command counts twice | Dropping a repeat of the same bytes | [**Holds.**](bugs/resent-command-counts-twice.md) Two meant `INCR`s are the same bytes as one that was resent. The id has to come from the application, as a key that a script checks. |
| `HARBOR.LOG` goes on past a dropped entry after a reconnect | Refusing positions near a fork | **Holds** only for a request that names nothing but a position. It now [takes a token](bugs/import-follows-across-a-fork.md). |
| Files of 0.1.0 from another cluster are served | Checksums that name the cluster | **Holds.** 0.1.0 wrote none, and its files must open. A folder is labelled when a later release first opens it, so only a mix from before then, or of single files, passes. |
| `--new` on a member that has run | Not believing the flag | **Wrong.** [An emptied member and a new one can both wait](bugs/member-called-new-undoes-commits.md). |
| A lone etcd's damaged revision | A second copy of the revision | **Wrong.** [etcd's index has one](bugs/lone-etcd-misses-a-damaged-revision.md). |

Most of these cases have since got a test that is expected to fail: in `tests/simulated/identity/no_trace_test.cc`, `src/front/resp/no_trace_test.cc` and `test_open_recover.py`.
Mixed files of 0.1.0 have none. That would take two clusters of that release whose files have the same names, and no such pair was made. Nor has a scan from an old slot map.
