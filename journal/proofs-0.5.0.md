# What Harbor cannot know: ten arguments, attacked

A study of 0.4.1 called ten wrong answers impossible for any server to prevent. A model that wrote none of the arguments tried to break each, after [two](no-fix-exists.md) [earlier](proofs-0.4.1.md) reviews.
It wrote down the two runs that are said to look alike, and looked for a byte, a message or a machine in reach that differs. It read code and manuals, and ran no cluster. No person has reviewed this.

An argument stands if the runs are alike for *any* server, and a promise forbids refusing the harmless one. That Harbor keeps no evidence is not enough.
The core of all ten stands, and is now in [the guarantees](../docs/concepts/guarantees.md#what-harbor-cannot-know). Four were claimed for more than they cover, and those parts stay known issues.

## The runs

| Claim | Harmful run | Harmless run | What forbids refusing both | What was tried |
| --- | --- | --- | --- | --- |
| A cut-off primary, with no witness | The link is cut, and DR is promoted. | The link is cut. | Writes never wait on DR. | A third site in reach of both already carries the news. A client that reaches both is not always there. |
| A pause that was not heard, with no witness | The link is cut, the peer is paused, confirmed writes go on, and the primary dies. | The link is cut, and the primary dies. | A disaster needs no `--force`. To ask for it always would say nothing. | The primary could refuse a pause that the peer has not stored, but a pause is for a peer that is down. `AwaitKnown` already tells a peer in reach before the command ends. |
| A site that is put back | It runs on after a snapshot, and is put back to it. | Power fails at the snapshot, for as long. | A site comes back by itself, without m nodes or DR. | Boot ids, dates and births of files are the same. A counter in hardware would differ, but disks may move to other machines. |
| A lost end | A write is acknowledged, and every disk that synced it forgets it. | The write never came. | The same. | One stripe beyond the end is also what a torn write leaves. A late standby looks like a dead one, however long the wait. A backup's agent knows, but calls only a log that is open. |
| A clone | A copy of DR takes its addresses, and confirms. | DR restarts. | A restart costs only time. | Ids of hardware also change when disks move. If the original answers again with less, the primary sees that, but only afterwards. |
| A backup's lost round | A run ends, and its objects vanish. | It never began, or was killed before its manifest. | A backup restores with no cluster, whatever happened to its agents. | An earlier object cannot promise a later run. The cluster knows, and `verify -c` asks it. |
| Clocks that fall behind | Ten minutes off, and all clocks lose eight. | Two minutes off. | Keys with deadlines are served after a power cut with no operator. | NTP's status and the peers' clocks are already used. Certificates bound the date only to years. |
| A bare wait | A write gets `MOVED`, and its wait overtakes the retry. Or a promotion drops it. | The writer has gone, and the wait is a stranger's, for another write. | One `MOVED` or promotion would end a log's bare waits for ever. | Neither user nor host tells two callers apart. |
| A stray transaction | `WATCH` is on one connection, and `EXEC` on another. Or one caller's `EXEC` ends another's watch. | Two programs on a host, of which one watches nothing. Or one caller with two transactions. | Correct programs would fail again and again, with no fault. | Behind a cut link the new primary cannot have heard of the watch, unless `WATCH` waits on DR. |
| A resent command | The reply to `INCR` dies in the client's host, and the library retries. | The program got it, and increments again. | Both counts must be right. | TCP's acknowledgement comes from the kernel, and not the program. `CLIENT SETNAME` names no request. |

## What they do not cover

The first three were already in their bugs' pages, and have tests that are expected to fail. The fourth is fixed, and the last was only reasoned.

| Case | What differs | An idea |
| --- | --- | --- |
| After `recover --force`, a log is served short beside a node that ran on and has none of its later blocks. | That node has a landing stream's later history, and saw a later etcd. | Let each node store the highest epoch that it has seen for each log. `recover` refuses a directory of an earlier epoch. That misses writes within one epoch, for which a stream would have to keep each log's last freed position. |
| A site that was put back ignores a later peer that only receives. | The peer calls, and holds later entries. It is ignored because it could lie. | The code that [proves a receiver's claim](bugs/a-receiver-stops-a-log.md) would let it be heard. Until then, `status` could report the claim. |
| A lost watch is forgotten if two nodes fail together, if its log moves after a clean close, or at a switchover. | The cluster had the `WATCH`, and could have kept it. Harbor already accepts one needless error for each lost watch. | Add no more guesses. Give a user the setting that each `EXEC` needs a `WATCH` on its connection since the last one. That ends the stated limit too, for that user. |
| A backup's newest round is deleted from a bucket that keeps versions. | The store lists a marker for each deleted object. | [Built](bugs/deleted-round-passes-in-a-bucket-with-versions.md). |
| The nodes' clocks fall behind while etcd runs on other machines, or a witness runs. | Those machines have right dates, and monotonic clocks that ran through the outage. | Count their dates in the bound, as a peer's are. That can only add errors, and expires nothing. |

A witness stores nothing, and is not told how far a site has come. So it does not notice a site that was put back, as the study had expected. It could keep the highest revision of etcd that asked for a lease.

## The tests

The tests of the stated limits still demand the right answer, and are expected to fail, strictly. Their suite is now `StatedLimit`, so that `OpenBug` names only what can be fixed.
If one begins to pass, either an argument here is wrong, or its harmless twin is now refused.
The site that is put back is in `test_open_recover.py`, and the clocks in `Gap.SeemsShorterIfAllClocksFellBehind…`. The pause that was not heard has no such test.
