# What is behind each caveat

A model listed where the manual of 0.2.0 promised less than Harbor's goals, and where its pages disagreed. Another, which wrote none of the fixes,
compared each item with the journal and the manual. It reran none of the cases. *Inherent* means that no fix can exist, and *open* that one could.

## Less than the goals

| Caveat of 0.2.0 | Now |
| --- | --- |
| Disks keep what they sync, and no process is hostile | **Inherent** for disks: if all lie, nothing is left. Hostile processes are outside the [design](who-answered.md#calls). **Fixed** for a peer that [only receives](bugs/a-receiver-deposes-its-source.md). **Open:** [any other peer](#any-trusted-peer-may-ship) may ship to a standby. |
| Operators must not evict a node that may return, restore etcd, or misuse `--new` | **Fixed** for [eviction](bugs/evicting-paused-nodes-loses-data-for-good.md), which needs consent, and a [restored etcd](bugs/restored-etcd-rolls-logs-back.md), which stops logs once a node with the true directory answers. **Open:** until then the old state is served. `--new` is [no longer believed](bugs/member-called-new-undoes-commits.md). |
| A filtered peer covers only its keys | **Inherent:** it is sent no others. `status` [now says so](bugs/status-says-a-filtered-copy-would-lose-nothing.md). |
| Two standbys of one name are not told apart | **[Fixed](bugs/twin-standby-takes-confirmed-writes.md).** A copy of a standby's disks and etcd is **inherent**: it holds all that the original could show. |
| `promote --consistent` and `rejoin` drop entries | **Inherent:** one moment, or one history, means dropping what lies beyond it. Both export it. |
| An entry read below full width may vanish with etcd | **Fixed** on [a standby](bugs/entry-shown-below-full-width-vanishes.md) and on [a primary](bugs/3x-primary-shows-a-write-on-too-few-disks.md). |
| Positions agree only with no fork; a seed serves no reads | **Inherent:** two primaries out of touch number their own entries, and half a seed cannot tell a missing key from one to come. |
| A resent command may count twice; overload gives unknown outcomes | **Inherent:** the protocol gives a command no id. The [overload](results-0.2.0.md) is **open** until its run is repeated with the fix. |
| A standby's time stands still; wrong clocks at a boot expire keys | **Inherent** on a standby, which cannot know whether the deadline has since moved. The boot is **[fixed](bugs/boot-with-clocks-ahead-expires-keys.md)**, but for clocks that stay wrong with no peer in reach, which look like a long outage. Early expiry after [two sites were behind at once](bugs/peer-that-goes-behind-hides-an-error.md) is **inherent** too. **Open:** keys written while they are ahead live longer. |
| A loss past m with no trace goes unnoticed | **Fixed** where there is a trace: a [damaged block](bugs/damaged-end-read-as-never-written.md), a [peer](bugs/peers-that-answer-miss-a-lost-end.md), or [etcd's mark](bugs/forced-recover-forgets-a-known-loss.md). The rest is **inherent**: it leaves what a torn write does. `accept-loss` is the operator's consent. |
| Another cluster's files may be served | **Inherent** for files of 0.1.0, which [name no cluster](who-answered.md#disks). **Open** for files that are there at a `recover`. |
| A rebuilt or old primary answers while cut off, and an old one until it rejoins | **Fixed** once [either](bugs/rebuilt-primary-in-touch-answers-nil.md) [is in touch](bugs/deposed-primary-serves-old-data.md). **Inherent** while cut off: to ask first, writes would wait on DR. |
| A primary that is full of unshipped log refuses writes | **Inherent:** the only other way is to skip entries. |
| A takeover waits 1 s for DR, a new primary 3 s, and `switchover` 5 s | **Inherent** in asking: they are the bounds on finding a [lost end](lost-tails.md) or an [earlier primary](one-history.md), and on draining. A pause that [outlasted its bound](bugs/switchover-leaves-writes-paused.md) is fixed. |
| A disaster loses what is above the watermark; nothing ships during an upgrade; a promoted site is alone | **Inherent** while writes do not wait on DR, and with one site left. **Open:** [shipping between two releases](#nothing-ships-during-an-upgrade). |
| Order holds only within a log | **Inherent** in logs that ship independently. `promote --consistent` is **[fixed](bugs/consistent-promotion-mixes-two-sites-clocks.md)** across boots and reigns. **Open:** a full standby [trims](bugs/full-standby-cannot-free-itself.md) what it needs. |
| Promotion needs an operator, 14 nodes, etcd, a whole seed, the files and enough cores | **Inherent:** DR cannot tell a dead primary from a cut link, and a stripe needs k+m nodes. The rest is what any site needs to run. |
| After a power cut, only an `rs(10,4)` standby does without m nodes | **Fixed** for [any `rs(10,4)` site](bugs/promoted-site-waits-after-a-power-cut.md), and [after a clean stop](bugs/clean-stop-needs-every-node.md). **[Fixed](bugs/3x-log-waits-after-a-power-cut.md)** for `3x` on six nodes or more, and **open** on fewer. A standby that [refused some confirmed keys](bugs/power-cut-leaves-confirmed-keys-unreadable.md) is **fixed**. |
| Only strings and hashes; a fixed number of logs | **Open,** as features. Neither loses data or answers wrongly. |
| No bound on lag; no shipping or repair below 14 nodes, or to a full standby | **Inherent:** a link may be cut for any time, and a watermark needs k+m blocks on disks. That a full standby [cannot free itself](bugs/full-standby-cannot-free-itself.md) is **partly open**. |
| Repair keeps a floor whatever the lag; long rebuilds are unmeasured | The floor is a [choice](repair-pace.md): without it a lagging site never repairs. The measurements are **open**. |
| A down node waits `repair.delay`; an unfinished table stays degraded; damage is forgotten with its owner | The delay is **inherent** in not knowing whether a node returns, and is a setting. The other two are **open**, though the scrub [now finds](bugs/scrub-misses-its-round.md) damage again within a period. |
| No change of owner while etcd is down; a silent machine costs a second | **Inherent** while etcd decides owners, and since silence takes time to tell from delay. |
| A torn last stripe stalls its log, or `recover` | **[Fixed](bugs/promoted-site-waits-after-a-power-cut.md)** on `rs(10,4)` with up to m away. For `3x`, see above. |
| Only tables have fixed-length stripes at 1.4x | **Open,** by choice: a small commit cannot fill a stripe, and the [shorter code](torn-stripes.md) keeps a takeover prompt. All but the cache bear m losses. |
| 1,000 nodes, and terabytes in a log, are not shown | **Open:** [only 0.1.0](results-0.2.0.md#600-and-1000-nodes) has run on 1,000. |

## Four that remain

A third model looked into these. Only the upgrade and the slow boot were run; the rest is reasoned from the code.

### Nothing ships during an upgrade

We tried a 0.3.0 that accepts wire version 2, as the standby of a 0.2.0 primary. Entries shipped, and `HARBOR.WAIT` answered 1.
But `promote` without `--force` then deposed the healthy primary. `mirror.is_leading` differs between the releases, and that one message could be translated.

We did not go on, for two reasons. The same version also keeps two releases from sharing one site's stripes.
And a standby of 0.3.0 relies on rules that only its source can keep: a source of 0.2.0 [ships entries that may not stay](bugs/3x-primary-shows-a-write-on-too-few-disks.md),
and its terms [name no boot](bugs/consistent-promotion-takes-two-boots-for-one.md). The simulator runs one release, so it could not check such a pair.
A pause claims nothing and skips nothing, and the primary keeps the backlog.

### Any trusted peer may ship

A peer that is only mistaken gets nowhere. A sink takes entries only of the history and reign that its cluster follows, which continue its own terms, and with its own filter (`src/mirror/admission.cc`).
Those are the same entries, whoever sends them. Rings and diamonds rely on that, as does a seed that another source finishes.

A hostile peer can claim a later reign. A list of allowed sources would not stop it, since names are [stated, not signed](who-answered.md#calls), and a relay that is allowed could forge what it passes on.
That takes entries and promotions signed by their primary, which is a new format, and was not tried.

### What `recover` assumes

| Assumption | Why |
| --- | --- |
| At most m nodes are wiped or down | **Inherent:** more may hold all that is left of a log's latest directory. |
| The nodes that it names are started or evicted | **[Fixed](bugs/recover-waits-with-one-node-emptied-and-one-dead.md)** if all but m nodes have run since the log's directory began. **Open** otherwise: one node that joined later, beside an emptied and a dead one, is enough for a `3x` log to wait. |
| No nodes are added meanwhile | A new node's disk is as empty as a wiped one's, and etcd, which knew the difference, is gone. So it counts among the m. |
| It is run after etcd is restored | **Inherent** where [nothing in reach](bugs/a-past-with-no-trace-in-reach-is-served.md) remembers the lost time. |

### What `promote --consistent` assumes

| Assumption | Why |
| --- | --- |
| The primary's nodes agree on the time | **Inherent:** a client carries no token from one log to the next, so only time orders its writes. Any other order would have the logs wait for each other. |
| The older tables and entries can be read | **Inherent:** the earlier state is built from them. |
| Full disks have not held up a live source | [One of the two must give way](bugs/full-standby-cannot-free-itself.md). |
| No log was trimmed past a slow boot that another lacks | **[Fixed](bugs/standby-trims-past-a-slow-boot.md).** |
| Every log has passed a third boot to the same wrong date | **Open:** [neither bases nor times](bugs/consistent-promotion-takes-two-boots-for-one.md) tell those boots apart, so it refuses. A plain promotion works. |

## Pages that disagreed

| About | Now |
| --- | --- |
| Restarting nodes one at a time on an upgrade | **Fixed:** the package points to the manual's steps. |
| Keys live as long as given, "whatever the clocks do" | **Fixed:** the page names the assumption, which [has shrunk](bugs/boot-with-clocks-ahead-expires-keys.md). |
| Whether `promote --consistent` needs NTP | Both hold: it uses steady time, which [starts from the clocks](clocks.md#what-remains) when a site boots. |
| A node keeps below `storage.memory` | **Open.** Four ways past it are fixed ([1](bugs/deleting-hashes-outgrows-the-memory.md), [2](bugs/long-keys-outgrow-the-memory.md), [3](bugs/setrange-takes-gigabytes.md), [4](bugs/small-hmget-takes-gigabytes.md)), but a load's fixed needs may still be larger. |
| `storage.disk_limit` just after a start | **[Fixed](bugs/disk-limit-passed-at-start.md).** |
| What ends a watermark, or shrinks a prefix | **Fixed:** a watermark ends at a promotion, a standby [shows only what stays](bugs/entry-shown-below-full-width-vanishes.md), and `accept-loss` acts only past the tolerance. |
| The peer "serves every entry", but trims them | **Fixed:** the promise says that their effects remain. |
| Reads go on down to k holders | The manual now names the exceptions, which are **open**: not on `3x` after a power cut, nor for an [unsure last stripe](bugs/entry-shown-below-full-width-vanishes.md), nor one [too large for etcd](bugs/last-stripe-below-full-width.md). |
| When a silent node is marked down | **Fixed:** the setting's line gives the range. |
| Commands without keys stand after `EXECABORT` | **[Fixed](bugs/aborted-transaction-keeps-keyless-effects.md).** |
| The oldest etcd | **[Fixed](bugs/accepted-old-etcd-loses-acknowledged-writes.md).** 3.5 and later are still untested. |
| The alerts' delays | **Fixed:** the manual gives each. |
