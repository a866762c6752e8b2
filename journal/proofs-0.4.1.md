# The arguments that no fix exists, reviewed

A model that wrote none of these arguments tried to break each one, at 8e86b810. It looked for a sign that tells the harmful case from a harmless one, or for a safe default that breaks no promise.
It read the code, and built and ran nothing. No person has reviewed this. "Too wide" means that the argument holds for its worst case, but also covers cases that can be fixed.
Most of its ideas have since been tried. Each bug's page has the result, and [what is open](open-in-0.4.1.md) names the rest.

| Claim | Result | Why, and what could be done |
| --- | --- | --- |
| [A settled outage is too long only if the operator and all clocks agree](bugs/too-long-a-settled-outage.md) | **Wrong** about what is left. | `LogClock::Settle` heeds the peer's and the machines' clocks only when no length is given. `--outage` is checked against the site's own date alone. Let a site boot 10 h ahead beside a right peer that has booted too. `--yes` is refused, with the advice to give `--outage`. Then `--outage 10h --yes` passes without `--force`. The bound should be the earliest of all three clocks. The argument holds where all do agree. |
| [An old hash must accept a long password's digest](bugs/digest-of-a-long-password-logs-in.md) | **Wrong.** | The manual of 0.4.0 says that a password is a line of UTF-8. About one digest in 100 million is valid UTF-8. So an old hash can refuse a password of exactly 32 bytes that is not. That locks out only a password of that size which broke the manual's rule. Refusing just NUL, CR and LF, which 0.4.0 cannot store, stops 31% of digests. |
| [A watched transaction that is sent elsewhere looks like a correct one](bugs/library-sends-a-watched-transaction-elsewhere.md) | **Wrong** for the clean close, the connection that seems open, and the reset after `EXEC`. | The argument needs every unwatched transaction to run. But the fix already refuses one for each lost watch, and an error breaks no promise. Harm also needs the watched key to change, which the owner sees. So keep a watch for a minute after a clean close. Once its key has changed, let it fail one unwatched transaction of its user, host and slot, even if its connection is open. A harmless program pays one error for each such watch. After a reset, the retry has the very commands of the watched transaction, without its `WATCH`. A hash of them would tell it from a pool's other transactions. The other two cases hold. |
| [A wait can overtake its write](bugs/wait-in-a-later-packet-misses-its-write.md) | **Too wide.** | One `MOVED` need not end a log's waits for ever. Lost watches already rest on libraries giving up within a minute. The old node can tell the owner of a refused write before it sends `MOVED`. The owner then holds that user's and host's waits until the write comes, or for a minute. A client that awaits its replies has sent its retry by then. It costs a call before each such `MOVED`. The argument holds for later retries, for a wait that arrives before the refusal, for another caller's like write, and for a promotion. |
| [A scan from an outdated slot map looks like a fresh one](bugs/second-scan-on-a-connection-misses-a-move.md) | **Too wide.** | The argument needs a second client on that host which has read the new map. Nodes hand out the maps, so they can note when each user and host last read one. If that was before the move, the map is outdated, and `SCAN 0` can fail. A nightly job reads a new map, and passes. Also, a third overtaken scan passes only because the count stops at two. The argument holds for alike clients on one host. |
| [A reader with no token must be served across a fork](bugs/import-follows-across-a-fork.md) | **Too wide.** | A log that went back can note which positions it dropped. It can fail a connection's first read that follows one of them, once. The harmless reader then compares its last entry, as the manual already asks of a new connection, and goes on. The manual of 0.4.0 already allows needless errors of this kind in another case. A program that opens a connection for each page would need `AFTER`. The argument holds at a site that never had the dropped entries. |
| [A backup that lost its newest run passes for an older one](bugs/backup-without-its-newest-manifest.md) | **Too wide.** | It holds for the store alone. But each log's hold already records how far that backup had come, and `status` shows the time. `verify` mostly runs while the cluster lives, and never asks it. Given the cluster's file, it could fail if the store ends before the hold. |
| [A source with no file cannot stay closed](bugs/closed-source-reopens-after-a-restart.md) | **Too wide.** | Data is not all that outlasts a restart. A server that has `--aclfile` keeps what `ACL SAVE` writes, so its users can lose the right to write. A cluster's node keeps its slots in its own file. The argument holds for a server that has neither. Even then `INFO` shows the missing file beforehand, yet the import warns only after the cutover. It could ask for consent first. |
| [A site that was put back whole cannot know](bugs/a-past-with-no-trace-in-reach-is-served.md) | **Holds** if no peer answers. **The reason to ignore a later peer is wrong.** | A removed peer holds only a prefix of the primary's log, or terms of another reign. A peer that was added after the snapshot holds entries of the primary's own reign that the primary lacks. Unless an accepted loss explains them, they prove the rollback. Peers are assumed not to be hostile, and one that only receives can be left out. |
| [Clocks that fall behind in an unwatched outage cannot be noticed](bugs/clocks-behind-in-an-unwatched-outage.md) | **Too wide.** | The two runs differ in the kernel's NTP status, which the argument sets aside. A node can note that it was synchronized before the outage. Then only such a node distrusts its date, and only until it is synchronized again. Machines whose host keeps their time lose nothing. It costs errors on older keys with deadlines while NTP is away. Nor must a silent peer be awaited for ever or not at all. Such reads could wait some seconds for it after a boot. The argument holds for a wrong server, and for machines with no NTP. |
| [A full standby cannot free itself](bugs/full-standby-cannot-free-itself.md) | **Holds** under its two conditions. "No fix exists for the first" is **too wide.** | The first argument needs the remaining values not to fit. Often they do, as when the waiting value is itself deleted later. The source could then send the net effect of those entries as one step, and no confirmed data need go. The argument about a stuck log holds. |
| [A site that has booted must order its promotion by a guess](bugs/a-sites-clocks-order-promotions.md) | The site cannot know, but **a safe default exists.** | The site does know that it guessed, and its reign can say so. If two rival reigns meet and a guess decides their order, both can stop until an operator chooses. Then no wrong clock picks the loser. It costs an outage even if the guess was right, so the promise that the earlier one is deposed must change. |
| [A replaced primary confirms through another peer](bugs/replaced-primary-confirms-through-another-peer.md) | The page claims no proof. | It names a fix for each case. A wait that names both an era and a peer could also be refused. |
| [An unfinished table needs no repair](bugs/damage-is-forgotten-when-its-log-moves.md) | **Holds.** | Its sources stay until it is whole, and its writer stores weakened extents again before it commits. The fix beside it has a gap that the page omits. Nothing makes the scrub's recorded place wait for the note of damage, which can be a second late. A crash between the two still forgets the damage. |
| [A resent command counts twice](bugs/resent-command-counts-twice.md) | **Holds.** | Names that clients set do not identify a request. To close the connection, and not answer, only brings the same retry again. But the page says that a resent watched transaction is fixed. That is true only if its reply had not been sent. |
| [A deposed primary serves until it hears](no-fix-exists.md) | **Holds.** | Behind a full cut, a promotion changes nothing that the primary can see. A lease or a third witness would make writes wait on another site, which the guarantees forbid. |
