# Bugs

One file for each bug of 0.2.0 and 0.4.0, and for each that a fix caused, by cause. Models found them all. [What the fixes cost](../results-0.3.0.md) is measured together.

## Open

[What is open in 0.5.0](../open-in-0.5.0.md) also has the parts that fixes left.

- [A slow link delayed the witness of a primary that was put back (open from a round trip of 2.5 s)](slow-link-delays-a-late-witness.md)
- [A 3x site of four nodes serves nothing after a power cut if one stays off (open)](four-nodes-wait-after-a-power-cut.md)
- [On a site with too few cores, excess writes wait in their clients (open)](excess-writes-wait-in-their-clients.md)
- [One write of very many keys that are not cached stops its log (partly open)](write-of-many-cold-keys-stops-a-log.md)
- [After a power cut, a 3x log waited for holders that stayed off (open below six nodes)](3x-log-waits-after-a-power-cut.md)
- [A 3x log waits after a power cut that takes its nodes one by one (open below ten nodes)](3x-log-waits-after-an-uneven-power-cut.md)
- [A 3x log waits after a power cut of six nodes in uneven domains (open)](3x-log-waits-in-uneven-domains.md)
- [Commits through streams add two waits (partly open)](streams-add-two-waits.md)
- [Disks with no room for the smallest merge stayed full (partly open)](disks-too-full-for-any-merge.md)
- [Overload on one saturated disk shunned nodes (partly open)](overload-on-one-saturated-disk.md)
- [The last site of a ring loses a replaced primary (open)](last-site-of-a-ring-loses-a-replaced-primary.md)
- [On `3x`, `recover` waited with one node emptied and one dead (partly open)](recover-waits-with-one-node-emptied-and-one-dead.md)
- [`harbor up` with 600 or 1,000 nodes does not come up on 32 cores (partly open)](up-with-a-thousand-nodes.md)
- [A past that nothing running can tell from the present is served (open where something in reach knows)](a-past-with-no-trace-in-reach-is-served.md)
- [A full standby took no deletes, and trims what a consistent promotion needs (partly open)](full-standby-cannot-free-itself.md)
- [Large values take a node past a small `storage.memory` (open)](large-values-pass-a-small-memory.md)
- [A library can send a watched transaction where nothing is watched (narrowed)](library-sends-a-watched-transaction-elsewhere.md)
- [Each promotion makes keys late by a message's delay (open)](promotions-make-keys-late.md)
- [`recover` took another cluster's directory (open for log files of 0.1.0)](recover-takes-another-clusters-directory.md)
- [An upgrade from 0.3.0 can leave an outage unmeasured (open)](standby-from-0.3.0-has-no-lead.md)
- [A receiver could stop its source's log (partly open)](a-receiver-stops-a-log.md)
- [Many reads of thousands of keys pass a small memory (open)](long-reads-pass-a-small-memory.md)
- [An old peer stops a primary again for a loss that it accepted (open)](old-peer-stops-a-primary-for-an-accepted-loss.md)
- [`recover` waits for a node that was off while the others restarted (open)](roll-call-is-not-renewed-below-full-width.md)
- [A drill entered a backup by ways that no agent had noted (partly open)](drill-enters-a-backup-unnoted.md)

## Stated limits

[No server could notice these.](../proofs-0.5.0.md)

- [A clone of a standby confirms what the original lacks](a-clone-confirms-for-the-original.md)
- [A command that is sent again counts twice](resent-command-counts-twice.md)
- [A wait in a later packet can confirm before its unawaited write](wait-in-a-later-packet-misses-its-write.md)

## 1. Role changes committed on stale checks

- [A site's fast clocks make an earlier promotion depose a later one](a-sites-clocks-order-promotions.md)
- [A full standby deposes a healthy primary without `--force`](a-full-standby-deposes-a-healthy-primary.md)
- [A loss during a consistent promotion blocks every promotion](a-loss-during-a-cut-blocks-every-promotion.md)
- [An abandoned consistent promotion blocked the next one](abandoned-consistent-promotion-blocks-the-next-disaster.md)
- [A resumed consistent promotion promoted emptied logs](consistent-promotion-skips-its-checks.md)
- [A suspended promotion outlived a later one](held-up-consistent-promotion-drops-later-writes.md)
- [A suspended `rejoin` emptied the primary](held-up-rejoin-empties-the-primary.md)
- [A suspended `rejoin` took a log back after a later disaster](held-up-rejoin-passes-the-fence.md)
- [A suspended `switchover` deposed a primary whose writes had been resumed](hung-switchover-deposes-the-resumed-primary.md)
- [`promote` deposed a healthy primary that was not shipping](promote-deposes-a-primary-that-is-not-shipping.md)
- [A removed standby deposed the heir of a switchover that it had missed](promote-deposes-the-heir-of-a-missed-switchover.md)
- [`promote` on the old primary deposed the healthy new one](promote-on-the-old-primary-deposes-the-healthy-one.md)
- [A killed `switchover` could be finished for another cluster](second-switchover-loses-writes.md)
- [A reseed beside a `switchover` or `promote` made an empty primary](switchover-beside-a-reseed-makes-an-empty-primary.md)
- [`switchover` called a forked cluster a standby of the primary](switchover-claims-an-unfed-standby.md)
- [`switchover` follows a filtered copy that was promoted](switchover-follows-a-filtered-copy.md)
- [A fault of etcd left a `switchover` paused for good](switchover-leaves-writes-paused.md)
- [`switchover` handed over to a site that could not ship back](switchover-to-a-site-that-cannot-ship-back.md)
- [Two drains at once stopped all writes](two-drains-stop-all-writes.md)

## 2. `rejoin` dropped data before proving the other copy

- [A row export revives an expired hash](a-row-export-revives-an-expired-hash.md)
- [A second filtered promotion hides the first](a-second-filtered-promotion-hides-the-first.md)
- [An export calls a stale row certain](an-export-calls-a-stale-row-certain.md)
- [A differing row was certain though the new primary had written its key](certain-row-undoes-a-write-to-its-key.md)
- [A consistent promotion's export revived a deleted key](consistent-export-revives-a-deleted-key.md)
- [An export lacked a trimmed `EXPIRE` of a hash that had expired](export-lacks-a-trimmed-expire.md)
- [The export listed a hash's expiry as a lost delete](export-lists-expiry-as-a-lost-delete.md)
- [An exported `PERSIST` lacked its value](exported-patch-cannot-be-reconciled.md)
- [The loser of two `peer add` commands was told that it ships](loser-of-two-peer-adds-is-told-it-ships.md)
- [A primary that was once filtered exported no deletes outside that filter](once-filtered-primary-exports-no-deletes.md)
- [`peer add` succeeded for a peer that could not follow](peer-add-succeeds-but-nothing-can-ship.md)
- [`rejoin` drops tables that nothing can replace](rejoin-drops-tables-that-nothing-can-replace.md)
- [`rejoin --reseed` emptied the only whole copy](rejoin-empties-the-only-whole-copy.md)
- [`rejoin` shipped every key to a filtered copy](rejoin-ships-every-key-to-a-filtered-peer.md)
- [`rejoin` made a standby that the primary could not reach](rejoined-third-cluster-never-catches-up.md)
- [A second `peer add` erased the filter](repeated-peer-add-erases-the-filter.md)
- [A rerun reported an empty export](rerun-consistent-promotion-reports-no-export.md)
- [`rejoin --reseed` emptied the only readable copy](reseed-from-an-unreadable-primary-destroys-the-data.md)
- [A second `rejoin` left a stale delete certain](second-rejoin-leaves-a-delete-certain.md)
- [A second `rejoin` left a stale row certain](second-rejoin-leaves-a-row-certain.md)
- [A third cluster's export revived a deleted key](third-clusters-export-revives-a-deleted-key.md)
- [A third cluster's `rejoin` doubled writes in an export](third-clusters-rejoin-spoils-the-export.md)
- [Two commands corrupted one export](two-rejoins-corrupt-the-export.md)

## 3. A seed's source was unchecked

- [`rejoin` accepts a copy of a filtered copy](rejoin-accepts-a-copy-of-a-filtered-copy.md)
- [`rejoin` takes an unknown fork for position 0](rejoin-takes-an-unknown-fork-for-position-zero.md)
- [A relay seeds its peer from half a seed](relay-seeds-its-peer-from-half-a-seed.md)
- [A seed has a hole after an outage](seed-has-a-hole-after-an-outage.md)
- [A standby that is being seeded claims a position](seeding-standby-claims-a-position.md)
- [`verify` names keys of half a seed](verify-names-keys-of-half-a-seed.md)

## 4. A confirmation outlived its grounds

- [A standby confirmed writes for 11 s after it knew of an unreadable stripe](standby-confirms-beside-a-known-loss.md)
- [A standby confirmed writes while too many holders of a table were down](standby-confirms-while-a-table-is-out-of-reach.md)
- [A standby confirmed writes while one of its landing streams could not be opened](standby-confirms-while-a-stream-is-closed.md)
- [A standby forgot a loss that the scrub had found when its log moved](standby-forgets-a-loss-when-its-log-moves.md)
- [A standby confirmed writes for minutes while it could answer no read](standby-confirms-far-ahead-of-its-state.md)
- [Landers confirm writes for a lost log, or beyond a lost stream](landers-confirm-writes-for-a-lost-log.md)
- [`mirror.landing = off` is ignored after a restart](landing-off-is-ignored-after-a-restart.md)
- [An unreadable standby confirms new writes](unreadable-standby-confirms-new-writes.md)
- [`WAIT` confirmed a write that a running rejoin had dropped](wait-confirms-a-write-that-a-rejoin-is-dropping.md)
- [A wait counts a peer known to hold other data](wait-counts-a-peer-known-to-hold-other-data.md)
- [WAIT counted a filtered peer that drops the key just written](wait-counts-a-peer-that-drops-the-written-key.md)
- [A wait counts the dead site after a promotion](wait-counts-dead-site-after-promotion.md)
- [After one handoff, a connection's WAIT failed for good](wait-fails-for-good-after-a-handoff.md)
- [`WAIT` compared settings across a `recover` by version alone](wait-ignores-the-generation.md)
- [A wait counted a receipt that the peer had sent before the call](wait-takes-a-receipt-from-before-its-call.md)

## 5. News of a promotion travelled one way

- [A deposed primary serves its old log](a-deposed-primary-serves-its-old-log.md)
- [A deposed primary gave its old watermark](deposed-primary-gives-its-watermark.md)
- [An earlier promotion deposes a later one](earlier-promotion-deposes-a-later-one.md)
- [News of a promotion travels one way](news-of-a-promotion-travels-one-way.md)
- [`promote` deposes a healthy primary through a relay](promote-deposes-a-healthy-primary-through-a-relay.md)

## 6. Sealing deleted good copies

- [Sealing deleted the copies that kept an extent readable](sealing-deletes-intact-copies.md)

## 7. Writability was decided once, and waits had no end

- [A last stripe that was shown below full width stopped its log later](last-stripe-below-full-width.md)
- [Reads got no answer once the engine needed full width](reads-hang-below-full-width.md)
- [`recover` waited two minutes when too few nodes ran](recover-waits-below-full-width.md)
- [One disk that took no writes kept a log from opening](unwritable-disk-keeps-log-closed.md)
- [Writes got no answer while a log could not commit](writes-hang-below-full-width.md)

## 8. Loss was seen only at a log's end

- [A half-made landing stream blocked `recover`](half-made-landing-stream-blocks-recover.md)
- [A log that had lost a sealed extent could be neither used nor given up](lost-sealed-extent-has-no-remedy.md)
- [A log that was given up blocked `promote` for good](promote-refuses-for-good-after-accept-loss-empty.md)
- [The last log that is given up still blocks the promotion](the-last-given-up-log-still-blocks-promotion.md)
- [`status --check` passed on a standby that could not be read](unreadable-standby-passes-the-check.md)

## 9. A rolled-back etcd outranked the disks

- [A log that waited for its streams was not checked for another history](log-that-awaits-its-streams-is-not-vetted.md)
- [An accepted release of etcd lost acknowledged writes](accepted-old-etcd-loses-acknowledged-writes.md)
- [A bystander that had seen a `recover` was not heard](bystander-of-a-recover-is-not-heard.md)
- [A log served its past beside a node that knew better](bystander-of-a-restore-is-not-heard.md)
- [A restore of etcd went unnoticed in a drain, or if only a node marked down knew](etcd-restored-in-a-drain-goes-unnoticed.md)
- [A bystander that was paused through a restore never checked etcd](paused-bystander-never-checks-etcd.md)
- [`recover` undid drains and evictions](recover-undoes-drains-and-evictions.md)
- [After a restore of etcd, a node took its predecessor for a successor](node-takes-its-predecessor-for-a-successor.md)
- [A restore of etcd during a join made the node stop as superseded](restore-during-a-join-looks-like-a-successor.md)
- [A restored etcd gave out the true epoch again](restored-etcd-reuses-an-epoch.md)
- [A restored etcd rolled logs back before `recover` could run](restored-etcd-rolls-logs-back.md)
- [A restored etcd vouched for a former owner](restored-etcd-vouches-for-a-former-owner.md)
- [The last of four 3x holders answers no reads](last-of-four-holders-answers-no-reads.md)
- [A restored etcd vouched for a former owner until a node marked it](unmarked-restored-etcd-vouches-for-a-former-owner.md)
- [A returning member stopped a rebuilt etcd](returning-etcd-member-wedges-rebuilt-etcd.md)
- [A large site that started at once swamped its etcd for good](starting-site-swamps-its-etcd.md)
- [A request that a relay had lost held a join up for two minutes](lost-relay-request-holds-up-a-join.md)
- [`status` missed an etcd that was restored from just before a drain](status-misses-an-etcd-restored-from-before-a-drain.md)
- [A member of etcd with a damaged revision was believed when alone in reach, and by its watchers](unchecked-etcd-member-gives-an-epoch-twice.md)

## 10. Answering pings counted as health

- [An heir waited for a lander that only it could not reach](heir-waits-for-a-lander-that-it-cannot-reach.md)
- [Two cut-off nodes kept marking the other three down](cut-off-minority-marks-the-majority-down.md)
- [A node's own work was taken for slowness](own-work-was-taken-for-slowness.md)
- [A planned move left outcomes unknown](planned-move-left-outcomes-unknown.md)
- [A dead disk under a running node was never rebuilt](dead-disk-is-never-rebuilt.md)
- [A drain of an unwritable disk never ended](drain-of-a-failed-disk-never-ends.md)
- [A log stayed unserved because its heir could not reach etcd](heir-without-etcd-leaves-log-unserved.md)
- [One hung disk under etcd blocked a promotion](hung-etcd-disk-blocks-promotion.md)
- [A node replaced in another rack left five blocks of a stripe there](moved-node-crowds-a-domain.md)
- [A node that could not call out marked the healthy ones down](node-that-cannot-call-out.md)
- [A node whose path dropped large packets kept logs closed](node-that-drops-large-packets.md)
- [A sound disk was shunned when all disks turned noisy](onset-of-noise-shuns-a-sound-disk.md)
- [The background scrub missed old blocks under writes, and after handoffs](scrub-misses-its-round.md)
- [`harbor scrub` exited 0 with copies unchecked](scrub-passes-unchecked-copies.md)
- [`status` found nothing to do while etcd was full, or lacked a member](status-passes-while-etcd-is-full.md)
- [Stripes counted as whole while etcd and their holders were down](stripes-whole-without-etcd.md)

## 11. Budgets counted input, not what it became

- [A small hash took seconds to list, because of its own deleted fields](busy-small-hash-stalls-its-log.md)
- [Deleting hashes outgrew the memory](deleting-hashes-outgrows-the-memory.md)
- [Expired hashes piled up while their log was overloaded](expired-hashes-pile-up.md)
- [A checkpoint in the middle of a flush kept a standby from trimming](checkpoint-in-a-flush-takes-a-place.md)
- [Under overload, expired hashes piled up again](sweep-falls-behind-again.md)
- [Catching up filled a standby with dead rows, and it stayed full](catching-up-fills-a-standby.md)
- [Shipping took busy nodes for a full link, and lag grew without bound](window-takes-busy-nodes-for-a-full-link.md)
- [A landed backlog stopped a relay for good](landed-backlog-stops-a-relay.md)
- [With long keys, memory grew with the data](long-keys-outgrow-the-memory.md)
- [Many pipelining connections took a node far past `storage.memory`](many-pipelines-pass-the-memory.md)
- [Renewing long strings filled roomy disks, and then stopped reads](renewing-long-strings-fills-disks.md)
- [Scans of large hash fields held up small reads](scans-of-large-fields-hold-up-small-reads.md)
- [A script ran 30 times as long as its limit](script-outruns-its-time-limit.md)
- [60 KB of SETRANGE took 2.4 GiB, and the node](setrange-takes-gigabytes.md)
- [One pipeline of short commands on a long string stopped its log's writes](slow-commands-keep-a-log.md)
- [150 KB of HMGET took a gigabyte](small-hmget-takes-gigabytes.md)
- [Watches took memory outside of the clients' budget](watches-outside-the-budget.md)
- [Piled-up write buffers overflowed the stack](write-buffers-overflow-the-stack.md)

## 12. Error paths left half a change

- [A site that booted before its name servers stayed down](boot-before-name-servers-is-final.md)
- [The next deploy trusted a revoked peer again](deploy-brings-back-a-revoked-peer.md)
- [An init that failed could not run again](failed-init-cannot-run-again.md)
- [A failed script changed a hash's deadline](failed-script-changes-a-deadline.md)
- [A failed WATCH was forgotten, and a redirected one was not](failed-watch-is-misjudged.md)
- [A held pipeline got CLUSTERDOWN from the node that served it](held-pipeline-gets-clusterdown.md)
- [A limit in a command without keys failed only that command](keyless-limit-fails-only-its-command.md)
- [A transaction that passed a limit committed in part](limit-fails-only-part-of-a-transaction.md)
- [Scripts answered unlike Redis's](lua-answers-unlike-redis.md)
- [A node's own bad certificate kept a revoked peer trusted](own-bad-certificate-keeps-a-peer-trusted.md)
- [A pipeline crashed the node that lost its log](pipeline-crashes-on-unknown-outcome.md)
- [A removed user came back](removed-user-returns.md)
- [Root's edit locked the nodes out of their file](root-edit-locks-nodes-out.md)
- [A script's map put its connection out of step](script-map-reply-is-short.md)
- [On full disks a script ran on without its own writes](script-misses-its-own-write-on-full-disks.md)
- [A silent first name server blocked promotion](silent-name-server-blocks-promotion.md)
- [A standby refused a script that only read](standby-refuses-a-reading-script.md)
- [A transaction committed without a script that its node did not know](transaction-commits-without-an-unknown-script.md)
- [A transaction that spanned a promotion committed without its script](transaction-commits-without-its-script.md)
- [A fenced owner wrote past a gap, and its heir aborted](fenced-owner-writes-past-a-gap.md)
- [After a power cut, logs took no write for as long again as it had lasted](read-during-a-new-term-stalls-the-log.md)
- [Repair put a third block in a rack, beside a holder that it did not know](block-placed-beside-an-unknown-holder.md)
- [Below full width, seconds of acknowledged keys gave errors](joined-run-hides-acknowledged-keys.md)
- [`keys rewrite` kept deleted rows for an older snapshot](rewrite-keeps-rows-for-an-older-snapshot.md)
- [The cache stored an old table under the newest key](cache-stores-old-tables-under-the-new-key.md)
- [A log's manifest kept the names of erased keys](manifest-keeps-erased-keys.md)
- [A log that went back stored erased names under the new key](going-back-stores-erased-names-again.md)
- [With etcd lost, `recover` failed though the key had been unretired](recover-misses-an-unretired-key.md)
- [A ring that lacked a key was changed, and then deployed over the latest](stale-ring-is-changed-and-deployed.md)
- [`recover` with an old ring stopped logs that were serving](recover-fences-logs-before-it-finds-a-key-missing.md)
- [A recovered standby served on after its stream turned out to have had more](recovered-standby-ignores-its-streams-witness.md)
- [A source kept its watermarks though the standby had lost a stream](watermark-outlives-a-lost-stream.md)
- [A stream forgot a loss that was accepted below full width](loss-accepted-below-full-width-is-forgotten.md)
- [The dry run of `accept-loss --empty` did not say which logs it might empty](dry-run-hides-what-empty-may-drop.md)
- [A standby's log could miss its stream's loss in three ways](standby-forgets-or-misses-a-lost-stream.md)
- [A recovered log could serve without writes that its stream had found](recovered-log-outruns-its-stream.md)
- [All of a site's streams could stay on one node](streams-gather-on-one-node.md)

## 13. A small fault of a disk was taken for a large one

- [A disk that is slow to list was never surveyed, and made `recover` fail](cold-disk-is-never-surveyed.md)
- [An unreadable sector in a journal kept logs closed](bad-journal-sector-keeps-logs-closed.md)
- [One unreadable sector cost its whole copy](bad-sector-loses-its-copy.md)
- [Five damaged cells in one row made a table unreadable](five-cells-lose-a-row.md)
- [A disk that filled up after a crash kept logs closed](full-disk-keeps-logs-closed.md)
- [A damaged first sector lost all of a journal's appends](journal-header-loses-its-lap.md)
- [One bad sector made `recover` fail](one-bad-disk-makes-recover-fail.md)
- [A read-only disk served no reads](read-only-disk-serves-no-reads.md)
- [The scrub checked the kernel's cache, and not the disk](scrub-reads-the-page-cache.md)
- [A check passed bytes that a failed append had left unsynced](scrub-passes-unsynced-bytes.md)

## 14. Knowing nothing was taken for knowing of nothing

- [Emptied nodes founded a cluster beside the data](empty-nodes-found-a-cluster-beside-the-data.md)
- [A forced `recover` forgot a loss that was known](forced-recover-forgets-a-known-loss.md)
- [A log served its old state while its true holders were off](old-state-is-served-while-its-holders-are-off.md)
- [Peers that answered missed a lost end](peers-that-answer-miss-a-lost-end.md)
- [`recover` fell back to an old directory](recover-falls-back-to-an-old-directory.md)
- [`recover` started a wiped log or landing stream empty](recover-starts-a-wiped-log-empty.md)
- [A log went on though its stream was older than its grant](stream-older-than-its-grant.md)
- [`recover` trusted a rolled-back disk, and the good copies were deleted](recover-trusts-a-rolled-back-disk.md)
- [`recover` with an older copy of the file deleted logs](recover-with-an-older-file-deletes-logs.md)
- [An emptied standby node vouched for a rebuilt primary](emptied-node-vouches-for-a-rebuilt-primary.md)

## Wall clocks measured outages

- [A boot during a guessed doubt drops its own outage](boot-in-a-guessed-doubt-drops-its-outage.md)
- [Keys expire late on a booted site whose date once stepped back](keys-are-late-after-an-old-step-back.md)
- [A right boot expires keys early if the peer had gone as far behind](peer-that-goes-behind-hides-an-error.md)
- [A restart just after a correction drops the doubted outage](restart-after-a-correction-drops-the-doubted-outage.md)
- [A standby that is ahead ends the doubt before a right one answers](wrong-standby-ends-the-doubt-first.md)
- [A standby that is ahead overwrites the stored date of a right one](wrong-standby-overwrites-the-stored-date.md)
- [A lone site that booted ahead expired its keys](lone-site-booted-ahead-expires-keys.md)

## Others

- [A closed client with commands behind its `BLPOP` took a later element](closed-client-takes-an-element.md)
- [`accept-loss --empty` needed two runs](accept-loss-needed-two-runs.md)
- [A short dip disarmed the wait for the power cut that followed it](dip-disarms-the-wait-for-a-power-cut.md)
- [A program that filled the disk slowly got the reserve's file](slow-filler-gets-the-reserve-file.md)
- [A restart handed a slow filler the reserve's file](restart-hands-a-filler-the-reserve-file.md)
- [`recover` crashed when built without optimisation](two-types-with-one-name.md)
- [A firewall forgot an idle client's connection](firewall-forgets-an-idle-client.md)
- [Clients with an old password locked out everyone else](old-password-locks-out-the-new-one.md)
- [Shipping stopped for good when restarted nodes took each other's addresses](reused-addresses-stop-shipping.md)
- [Below full width, a 3x primary showed a write that was on too few disks](3x-primary-shows-a-write-on-too-few-disks.md)
- [One damaged revision split etcd's members](a-damaged-revision-splits-etcd.md)
- [A full standby is sent its refused batches again and again](a-full-standby-is-sent-refused-batches-again.md)
- [A handoff bounced clients between two nodes](a-handoff-bounces-clients-between-two-nodes.md)
- [A lull among noisy disks shunned a sound one](a-lull-among-noisy-disks-shuns-a-sound-one.md)
- [A reseed replays a log that the primary has whole](a-reseed-replays-a-log-that-the-primary-has-whole.md)
- [A stall is reported late](a-stall-is-reported-late.md)
- [An aborted transaction kept the effects of commands without keys](aborted-transaction-keeps-keyless-effects.md)
- [`accept-loss` drops entries that are intact in a landing stream](accept-loss-drops-intact-landed-entries.md)
- [`accept-loss --empty` erases a log after saying that it keeps every key](accept-loss-empties-a-log-that-could-be-kept.md)
- [`accept-loss` gives an all-clear when no node answers](accept-loss-gives-an-all-clear-with-no-answers.md)
- [A loss that the primary accepted stopped its intact standby](accepted-loss-stops-the-intact-standby.md)
- [Another caller's write passed for the retry of a refused one](another-callers-write-clears-a-refusal.md)
- [Below full width, a handoff closed a readable log](balancing-closes-a-readable-log.md)
- [A boot with right clocks expired keys, after one with clocks behind](boot-behind-then-right-expires-keys.md)
- [A standby kept its stored lead through a boot that corrected its clocks](boot-makes-a-stored-lead-stale.md)
- [A boot with clocks ahead expired confirmed keys on both sites](boot-with-clocks-ahead-expires-keys.md)
- [A brief lack of room tore the export](brief-lack-of-room-tears-the-export.md)
- [A clean stop recorded no ends while a directory was being written](clean-stop-misses-a-moving-directory.md)
- [After a clean stop, logs waited for one node that stayed off](clean-stop-needs-every-node.md)
- [After a clean stop under load, logs still waited for a node that stayed off](clean-stop-under-load-leaves-a-log-waiting.md)
- [redis-py could not read CLIENT INFO](client-info-lacks-fields.md)
- [Of several waits on an older connection, only the first was refused](closing-wait-lets-the-next-be-resent.md)
- [A closed log's reads waited for another log's merge](closing-waits-for-another-logs-merge.md)
- [A 3x standby withheld keys that it had confirmed](confirmed-landed-keys-are-withheld.md)
- [A consistent promotion destroys a log that could be read](consistent-promotion-destroys-a-readable-log.md)
- [A consistent promotion that could not export left DR unpromotable](consistent-promotion-is-stuck-on-a-lost-extent.md)
- [`promote --consistent` cut a log by the lead of a later term](consistent-promotion-misplaces-a-doubted-stretch.md)
- [`promote --consistent` compared times of different clocks](consistent-promotion-mixes-two-sites-clocks.md)
- [`promote --consistent` took two boots for one](consistent-promotion-takes-two-boots-for-one.md)
- [A damaged last stripe was taken for one that was never written](damaged-end-read-as-never-written.md)
- [A deleted copy's file could hide from the sweep](deleted-copies-hide-from-the-sweep.md)
- [Deleting many small keys from full disks left them full for good](deletes-use-up-the-room-for-merges.md)
- [A deployed file put its data in another folder than `--data-dir` named](deployed-file-moves-the-data-folder.md)
- [`rejoin` is stuck on a lost extent that is never declared lost](deposed-log-hides-a-lost-extent.md)
- [A deposed primary serves old data](deposed-primary-serves-old-data.md)
- [An intact standby called its log lost, because its peer was ahead](diamond-peer-falsely-stops-an-intact-standby.md)
- [A node passed `storage.disk_limit` just after its start](disk-limit-passed-at-start.md)
- [The manual's `peer add` with two addresses was refused](documented-peer-add-is-refused.md)
- [A doubting source's lead passed for a void one](doubted-lead-passes-for-a-void-one.md)
- [Each change stored the whole list of tables](each-change-stores-the-list-of-tables.md)
- [An old boot with the link down made `promote --consistent` refuse](ended-doubt-blocks-consistent-promotion.md)
- [A standby showed what rested on an entry that it withheld](entry-behind-a-withheld-one-is-shown.md)
- [A standby showed an entry that was later lost](entry-shown-below-full-width-vanishes.md)
- [An etcd member could not move to another machine](etcd-member-cannot-move-to-another-machine.md)
- [A byte-order mark in the authority's file locked etcd](a-byte-order-mark-locks-etcd.md)
- [A proxy variable kept etcd from forming](a-proxy-variable-keeps-etcd-from-forming.md)
- [etcd restored from before the nodes restarted went unnoticed](etcd-restored-from-before-a-restart-goes-unnoticed.md)
- [etcd restored under running nodes went unnoticed](etcd-restored-under-running-nodes-goes-unnoticed.md)
- [An evicted machine displaced the node that had taken its name](evicted-machine-displaces-its-replacement.md)
- [`nodes evict` gave up a stripe's last blocks without a word](evicting-paused-nodes-loses-data-for-good.md)
- [A node that was exiting used freed memory](exiting-node-uses-freed-memory.md)
- [Hashes that expired on full disks left them full for good](expiring-hashes-use-up-the-room-for-merges.md)
- [A slow probe held the room that merges needed](probe-holds-the-room-for-merges.md)
- [A few nodes that booted with wrong clocks moved the whole site's time](few-booted-nodes-drag-the-time.md)
- [A filtered peer stores names of other keys](filtered-peer-stores-names-of-other-keys.md)
- [A filtered relay seeds a full standby](filtered-relay-seeds-a-full-standby.md)
- [Keys of the first batch after a boot expired early](first-batch-after-a-boot-drops-the-doubt.md)
- [A site that caught up in one go kept a stale lead, and expired keys early](first-batches-carry-no-time.md)
- [A flood of the largest values took a node past its memory](flood-passes-the-memory.md)
- [One failed read of a patched string reopened a log's state](flush-gives-up-on-a-patched-row.md)
- [A flush waited for ever for a merge that did not fit](flush-waits-for-a-merge-that-cannot-fit.md)
- [A follower that had printed nothing missed a rejoin](follower-at-the-end-misses-a-rejoin.md)
- [A write error that Linux forgot lost appends silently](forgotten-write-error.md)
- [A full read of the view was thought to be stale at times (it is not)](full-read-of-the-view-may-be-stale.md)
- [A full standby refused the expiry of a short string](full-standby-refuses-the-expiry-of-a-short-string.md)
- [A guessed gap lengthened the lives of new keys](guessed-gap-lengthens-new-keys.md)
- [A booted relay's guess dropped the doubt, and a promotion the outage](guessing-relay-drops-the-doubt.md)
- [A log that was given up can still block the promotion of all](half-seeded-log-blocks-promotion-for-good.md)
- [A half-sent request behind a wait never timed out](half-sent-request-behind-a-wait.md)
- [One page of HSCAN walked any number of deleted fields](hscan-walks-deleted-fields.md)
- [An idle 3x log hid its position and entries once its owner died](idle-log-is-unreadable-after-one-node-dies.md)
- [No test saw whether the journal's writes were synced](journal-sync-was-untested.md)
- [A node with hundreds of logs rewrote every lap of its journal](hundreds-of-logs-rewrote-every-lap.md)
- [Nodes raced for thousands of new logs, and none opened](new-logs-race-for-claims.md)
- [A node's many logs left their shared commits under load](many-logs-leave-their-streams.md)
- [Keys that were set just after a fast boot's correction lived longer](keys-set-after-a-correction-live-longer.md)
- [A member killed just as it started etcd stalled a founding](kill-before-etcds-first-save-stalls-a-founding.md)
- [A large last stripe stopped all reads below full width](large-last-stripe-stops-all-reads.md)
- [Large reads held up small ones](large-reads-hold-up-small-ones.md)
- [Late nodes let a drain pass on a restored etcd](late-nodes-let-a-drain-pass-on-a-restored-etcd.md)
- [A like write cleared another's refusal](like-write-clears-a-refusal.md)
- [`HARBOR.LOG` went on from a dropped entry in the middle of a page](log-page-goes-on-from-a-dropped-entry.md)
- [One entry of HARBOR.LOG passed the limit on replies](log-page-passes-the-reply-limit.md)
- [`log read --follow` goes on across a fork](log-read-follows-across-a-fork.md)
- [A lone etcd that was killed in its first start never served](lone-etcd-killed-at-first-start-never-starts.md)
- [A lost extra holder kept a stripe from being rebuilt](lost-extra-holder-blocks-a-rebuild.md)
- [A standby's mark covered a lander's unsure batch](mark-covers-a-landers-unsure-batch.md)
- [A torn stripe of landed entries stopped its log after m losses](marked-torn-stripe-stops-its-log.md)
- [A merge that was too large for full disks kept them full for good](merges-too-large-for-full-disks.md)
- [A wait took a missing key for one that was known to be missing](missing-key-passes-for-read.md)
- [`HARBOR.WAIT` confirmed a dropped write whose key had only been named](naming-a-key-counts-as-reading-it.md)
- [Taking an extra holder off an extent crowded a failure domain](narrowing-crowds-a-domain.md)
- [After a boot with no peer, new locks were refused for two minutes](new-keys-are-in-doubt-after-a-boot.md)
- [A log forgot its loss once the peer that knew of it was gone](noticed-loss-is-forgotten-when-the-peer-goes.md)
- [An old correction of the clocks made a promotion drop the time since a boot](old-correction-drops-a-standbys-outage.md)
- [One machine with its old disk stopped a rebuilt standby](old-machine-stops-a-rebuilt-site.md)
- [An old step back made a primary drop an outage that its peer had seen](old-step-back-drops-a-primarys-outage.md)
- [A wait on a connection from before a rejoin confirmed a dropped write](older-connection-confirms-a-dropped-write.md)
- [An operator's fast clock made an earlier promotion depose a later one](operators-clock-orders-promotions.md)
- [Orphaned copies outlasted many sweeps under frequent handoffs](orphans-under-frequent-handoffs.md)
- [Healthy nodes were shunned when all lacked cores](overload-shuns-healthy-nodes.md)
- [A shunned node handed its stream to a node of the same slow machine](a-slow-machine-inherits-from-itself.md)
- [When all holders were busy, every cold read was hedged](busy-holders-get-every-read-again.md)
- [A boot that corrected part of an error expired keys, if the peer had gone ahead](partly-corrected-boot-expires-keys.md)
- [A password file that was saved on Windows was misread](password-file-from-windows-is-misread.md)
- [Nodes that were paused during a boot brought back the old time, and expired keys](paused-nodes-bring-back-the-old-time.md)
- [`peer add` hung on a seed that the new primary could not finish](peer-add-hangs-on-a-seed-it-cannot-finish.md)
- [A peer that had gone ahead hid a boot's correction, and keys expired](peer-ahead-hides-a-boots-correction.md)
- [A takeover gave up at once on a peer whose log was between owners](peer-between-owners-is-not-asked-again.md)
- [A peer that had just booted confirmed a wrong date](peer-on-trial-confirms-a-wrong-boot.md)
- [A peer's rate limit misses repeated batches](peer-rate-limit-misses-repeated-batches.md)
- [A peer whose nodes were all replaced during a cut was not found again](peer-replaced-during-a-cut-is-not-found.md)
- [A peer with some nodes down was not asked](peer-with-nodes-down-is-not-asked.md)
- [Pending waits slowed other clients' writes](pending-waits-slow-other-writes.md)
- [After a power cut with four nodes off, an rs(10,4) standby could not read some confirmed keys](power-cut-leaves-confirmed-keys-unreadable.md)
- [`promote` advised a cut that was out of reach](promote-advises-a-cut-that-is-out-of-reach.md)
- [A promoted log returned to its source's lead, and expired keys early](promoted-log-returns-to-its-sources-lead.md)
- [After a power cut, a promoted `rs(10,4)` site could wait for nodes that stayed off](promoted-site-waits-after-a-power-cut.md)
- [A promotion counted an ended doubt twice](promotion-counts-an-ended-doubt-twice.md)
- [A promotion with a backlog dropped the outage](promotion-with-a-backlog-drops-the-outage.md)
- [A prompt `recover` was itself taken for a restore](prompt-recover-is-taken-for-a-restore.md)
- [A rate limit charged for batches that were never sent](rate-limit-charges-unsent-batches.md)
- [After a promotion, a read inside MULTI did not allow a wait for a missing key](read-in-a-transaction-allows-no-wait.md)
- [A rebuilt primary answers nil though it is in touch](rebuilt-primary-in-touch-answers-nil.md)
- [An old primary that was cut off went on taking writes](cut-off-primary-takes-writes.md)
- [A receiver's drill stopped the primary by way of its witness](a-receivers-drill-reaches-the-primary-through-its-witness.md)
- [A fenced primary served again after `accept-loss` had emptied its logs](emptied-log-gets-a-first-lease.md)
- [A `promote` that was killed in its wait left no site serving](killed-promote-leaves-no-site-serving.md)
- [`witness remove --force` left the old pact grantable](broken-pact-stays-grantable.md)
- [An heir that was put back promoted itself without confirmed writes](heir-that-was-put-back-promotes-itself.md)
- [An heir that was put back forgot that it had ended a pact](heir-forgets-that-it-ended-a-pact.md)
- [A node that was cut off vouched for a pact that its site had ended and forgotten](cut-off-node-vouches-for-an-ended-pact.md)
- [`recover` could forget a time alone](recover-forgets-a-time-alone.md)
- [A rebuilt primary that was cut off answered for data that it lacked](rebuilt-primary-takes-silence-for-consent.md)
- [A refused `peer add` of a drill's copy deposed production](refused-peer-add-deposes-production.md)
- [In a disaster, DR's status advised `peer remove`](status-in-a-disaster-advises-peer-remove.md)
- [`recover` counted long-evicted nodes as losses](recover-counts-long-evicted-nodes.md)
- [After `recover`, an interrupted cut could not be given up](recover-forbids-giving-up-a-cut.md)
- [A redirected wait overtook its write](redirected-wait-overtakes-its-write.md)
- [A client that kept sending never heard that its log had moved](moved-is-withheld-from-a-busy-client.md)
- [A deep pipeline took seconds to be redirected](redirects-take-a-round-trip-each.md)
- [A refused `peer add` cut off the real peer](refused-peer-add-cuts-off-the-real-peer.md)
- [Beside a lost extent, readable writes could not be exported](rejoin-beside-a-lost-extent-exports-nothing.md)
- [A relay that booted with clocks ahead expired keys on the site beyond it](relay-passes-on-its-boots-wrong-time.md)
- [RENAME refused a hash far below the limit](rename-refuses-a-hash-below-the-limit.md)
- [Repair deleted later blocks on a node that `recover` had not heard](repair-deletes-later-blocks-that-recover-missed.md)
- [Repeated batches burst past a peer's rate limit](repeated-batches-burst-past-the-rate-limit.md)
- [Replaced tables piled up behind a stalled probe](replaced-tables-pile-up-behind-a-probe.md)
- [Requests fail just before a site's last node starts](requests-fail-just-before-the-last-node-starts.md)
- [A rerun deleted the export's last line](rerun-deletes-the-exports-last-line.md)
- [A script that was run again had lost its cursor](rerun-script-loses-its-cursor.md)
- [A member restarted during a founding left etcd without a quorum](restart-during-founding-wedges-etcd.md)
- [A restart forgot a peer's right date](restart-forgets-the-peers-right-date.md)
- [A restored etcd turned replaced nodes away, and told the operator to empty them](restored-etcd-turns-replaced-nodes-away.md)
- [A restored etcd overwrote the nodes' rosters](restored-etcd-undoes-a-drain.md)
- [A restored etcd with older settings went unnoticed](restored-etcd-with-older-settings-goes-unnoticed.md)
- [At the upgrade, a retired disk locked out its replacement](retired-disk-locks-out-its-replacement.md)
- [A stale original displaces a node that moved at the upgrade](stale-original-displaces-a-moved-node.md)
- [At the upgrade, writes stay on retired disks](writes-stay-on-retired-disks.md)
- [After a right boot beside a peer that was behind, new keys lived an hour too long](right-boot-beside-a-slow-peer-lengthens-keys.md)
- [SCAN missed keys when a whole move fell between two calls](scan-misses-keys-across-a-move.md)
- [Scattered lookups let `HARBOR.LOG` go on across a fork](scattered-lookups-hide-a-fork.md)
- [Blocks whose scrub fell due while a whole site was off waited for the next period](scrub-forgets-an-outage.md)
- [`harbor scrub` passed over the copy of a holder that stood by](scrub-skips-the-extra-copy.md)
- [With two standbys, a primary counted its outage twice](second-peer-doubles-the-outage.md)
- [A second promotion believed a guessed gap](second-promotion-believes-a-guessed-gap.md)
- [A second `rejoin` left the rows of a dropped log certain](second-rejoin-skips-a-dropped-log.md)
- [A seed stalls for good when its relay is lost](seed-stalls-when-its-relay-is-lost.md)
- [A checkpoint can leave dead rows that an ended snapshot kept](settling-leaves-what-an-ended-snapshot-kept.md)
- [A boot a few seconds ahead expired keys early](short-gap-at-a-boot-is-believed.md)
- [Short-lived owners leave one turn of the scrub unfinished](short-lived-owners-leave-one-turn-of-the-scrub.md)
- [After `recover`, a standby dropped a landing stripe that it had shown](shown-landing-stripe-is-dropped-by-recover.md)
- [The simulator called a bad sector in unused bytes damage](simulator-calls-unused-bytes-damage.md)
- [The simulator forgot a whole copy that it had seen on a disk](simulator-forgot-a-copy-that-it-had-seen.md)
- [The simulator called a reseed's answer stale](simulator-forgot-a-rejoins-consent.md)
- [The simulator held a trim to a peer that had been removed](simulator-held-a-trim-to-a-removed-peer.md)
- [The simulator took a lost answer for a lost copy](simulator-took-a-lost-answer-for-a-lost-copy.md)
- [The simulator took a withheld entry for one that was shown](simulator-took-a-withheld-entry-for-shown.md)
- [The round `slow-disks` left promises unobserved](slow-disks-round-observes-too-little.md)
- [With a small reserve, the space of deleted keys never returned](small-reserve-never-frees-space.md)
- [A source told a booted sink its old offset, and a promotion expired keys](source-tells-a-booted-sink-its-old-offset.md)
- [A stalled disk could hold up its node's loop](stalled-disk-holds-up-the-loop.md)
- [A standby aborts when a revocation is fenced](standby-aborts-when-revocation-is-fenced.md)
- [A standby's boot counted the correction of its clocks as an outage](standby-boot-counts-a-correction-as-outage.md)
- [A standby forgot how its date had compared with its source's](standby-forgets-how-its-date-compared.md)
- [An intact standby is told that it has lost its replacement's entries](standby-is-credited-with-its-replacements-watermark.md)
- [A standby reported its source's doubted gap as lag](standby-reports-a-doubted-gap-as-lag.md)
- [A standby trimmed past a slow boot that another log lacked](standby-trims-past-a-slow-boot.md)
- [A wrong date on DR expired keys at a promotion](standbys-date-expires-keys-at-a-promotion.md)
- [A filtered copy was said to lose nothing](status-says-a-filtered-copy-would-lose-nothing.md)
- [`status` called stripes whole just as nodes died or restarted](status-trusts-an-owner-that-missed-a-restart.md)
- [A step back shrank a doubt that had not rested on the wrong clocks](step-back-shrinks-a-sound-doubt.md)
- [A log that could not commit was handed to a node whose disk took no writes](stuck-log-is-handed-over.md)
- [A survivor that was marked down never served](survivor-that-was-marked-down-never-serves.md)
- [A table could be lost unseen while its commit was stalled](table-is-lost-while-its-commit-stalls.md)
- [A takeover reported a loss when it had all that it needed](takeover-reports-a-loss-it-could-rule-out.md)
- [On a thin link that buffers, a backlog was sent over and over](thin-link-never-catches-up.md)
- [A silent lander cost a quiet node two seconds](silent-lander-costs-a-quiet-node-two-seconds.md)
- [A heartbeat on too few disks was confirmed and shipped](torn-heartbeat-is-confirmed-and-shipped.md)
- [The clocks' trial ended by a date that every clock denied](trial-ends-by-a-date-that-all-clocks-deny.md)
- [A twin of the standby takes confirmed writes](twin-standby-takes-confirmed-writes.md)
- [Two emptied etcd members of five never rejoined](two-emptied-etcd-members-never-rejoin.md)
- [With two standbys, neither had every confirmed write](two-standbys-each-lack-confirmed-writes.md)
- [A resumed peer was current while it lacked confirmed writes](resumed-peer-is-current-too-soon.md)
- [Two steady times chased each other round the nodes for good](two-times-chase-each-other.md)
- [One closed log with no mark blocked the promotion of all](unmarked-closed-log-blocks-promotion.md)
- [One client's unread replies took a small node past its memory](unread-replies-pass-a-small-memory.md)
- [One unreadable row kept readable values out of the export](unreadable-row-ends-the-export.md)
- [An unrelated primary with the same name and peer stops](unrelated-primary-of-one-name-stops.md)
- [`verify` aborts on a prefix that is not text](verify-aborts-on-a-binary-prefix.md)
- [`verify` counted entries that a standby withholds](verify-counts-entries-that-a-standby-withholds.md)
- [verify hung after a reseed under load](verify-hangs-after-a-reseed.md)
- [`verify` names keys that only one of two filters keeps](verify-names-keys-that-one-filter-drops.md)
- [A void lead fell back on the primary's wrong date](void-lead-falls-back-on-a-wrong-date.md)
- [HARBOR.WAIT confirmed a payment that rejoin had dropped](wait-confirms-a-dropped-write.md)
- [A wait confirmed a write that a library then sent again](wait-confirms-behind-a-refused-write.md)
- [A wait confirmed a payment that accept-loss had dropped](wait-confirms-what-accept-loss-dropped.md)
- [A wait at the end of a long batch forgot a refusal](wait-in-the-socket-forgets-a-refusal.md)
- [WAIT confirmed a write that another node had taken](wait-misses-other-nodes-logs.md)
- [An extent that kept its extra holders was not always mended](wide-extent-is-never-mended.md)
- [A write waited for DR behind a large reply](write-waits-behind-a-large-reply.md)
- [Writers stopped when compaction ran out of free levels](writers-stop-for-a-free-level.md)
- [Asking every address of a peer asked the same dead ones](asking-every-address-asks-two.md)
- [A consistent cut compared times from two clocks](cut-compares-two-clocks.md)
- [A new ruler put the site's time ahead, and keys expired early](restarted-ruler-expires-keys-early.md)
- [A ruler that returned undid its successor's small step back](returning-ruler-undoes-a-small-step.md)
- [A standby's idea of a log's time ran ahead of its source's](standby-gains-on-its-source.md)
- [A slow first answer measured an outage short, so expired keys were served](slow-first-answer-serves-keys-late.md)
- [A read beside a commit served keys past their deadline](read-beside-a-commit-serves-expired-keys.md)
- [A new primary that lost etcd was sent in a circle](founding-primary-without-etcd-is-sent-in-a-circle.md)
- [A new primary awaited a peer that was removed](founding-primary-awaits-a-removed-peer.md)
- [A following user's WATCH could get READONLY](following-user-gets-readonly.md)
- [Streams that were opening hid a log's problem](opening-streams-hide-a-logs-problem.md)
- [A late lander split a node's logs over two messages](late-lander-splits-a-nodes-logs.md)
- [A disk that knew more of a stream stopped no log](late-blocks-of-a-stream-stop-no-log.md)
- [`status` promised a promotion that `promote` refused](status-promises-a-refused-promotion.md)
- [`status` blamed a promotion for an interrupted `rejoin`](interrupted-rejoin-is-called-a-promotion.md)
- [Restored etcd members advised a `recover` that timed out](restored-etcd-members-advise-too-little.md)
- [settle-outage straight after promote found no outage](settle-after-promote-finds-no-outage.md)
- [settle-outage believed a date that every machine denied](settle-believes-a-denied-date.md)
- [settle-outage gave every log the same total](settle-gives-all-logs-one-total.md)
- [settle-outage believed a date that was denied before the outage](settle-believes-a-date-denied-before-the-outage.md)
- [settle-outage counted the wait for a promotion twice](settle-counts-the-wait-for-promotion-twice.md)
- [An heir that was slow just before it got a log was excused](slow-heir-is-excused.md)
- [One earlier delay denied an heir its excuse](lone-delay-denies-an-heirs-excuse.md)
- [The total of two outages was split wrongly](total-of-outages-is-split-wrongly.md)
- [An upgrade during a doubt of 0.3.0 misplaced new keys](upgrade-in-a-doubt-misplaces-keys.md)
- [A past read of a log that kept no entry stopped its node](past-read-of-a-wholly-trimmed-log-aborts.md)
- [A past read failed for an outage that had since been settled](settled-outage-still-fails-past-reads.md)
- [A branch's log probed the cluster's peers](branch-probed-the-clusters-peers.md)
- [A branch of a moment in an outage served expired keys](branch-in-an-outage-serves-expired-keys.md)
- [A late replay of the journal left a copy that nothing deleted](late-replay-leaves-an-unknown-copy.md)
- [`branch drop` believed an etcd that had just been emptied](drop-believes-an-emptied-etcd.md)
- [A stray cluster's level stopped nodes that had data](stray-cluster-stops-old-nodes.md)
- [An import failed on keys that expired while it copied them](import-fails-on-a-key-that-expires.md)
- [A backup succeeded, but its newest writes could not be restored](backup-ends-between-clocks.md)
- [An agent went on adding to a backup whose folder had been emptied](backup-follows-into-an-emptied-store.md)
- [A deposed primary's abandoned writes became the latest backup](backup-from-a-deposed-primary.md)
- [An export from a standby with a lagging log was no one moment](export-of-a-lagging-standby-is-torn.md)
- [An import could show the source's password](import-shows-a-password.md)
- [A replay deleted a key that both sites had kept](replay-expires-a-key-that-both-sites-kept.md)
- [A replay overwrote a newer write that looked like a lost one](replay-overwrites-a-newer-write-that-looks-lost.md)
- [A second replay listed applied payments as conflicts](second-replay-calls-applied-payments-conflicts.md)
- [A restore undid a later write that had changed nothing](restore-undoes-a-write-that-changed-nothing.md)
- [A restore printed a time for its undo that was refused](restore-prints-an-undo-time-that-is-refused.md)
- [A backup took a lagging log for one that had stopped](backup-gives-up-on-a-late-log.md)
- [A time just before a plain promotion was no moment](past-time-before-a-promotion-is-torn.md)
- [Five verbs exited with 1 for a missing `--yes`](missing-yes-exits-with-1.md)
- [`link --heal` said nothing of a link that was not running](link-heals-without-its-process.md)
- [A DEL of a million missing keys took a node past its memory](notes-of-a-huge-del.md)
- [A replay expired keys by a date that had jumped](replay-expires-keys-by-a-jumped-date.md)
- [A replayed key kept the deadline of a write that was left out](replay-keeps-a-borrowed-deadline.md)
- [A replay undid half of the new primary's SMOVE](replay-undoes-half-of-an-smove.md)
- [A backup of logs that had stopped far apart succeeded](backup-of-logs-that-stopped-far-apart.md)
- [A pause inside a comparison of clocks expired keys early](pause-inside-a-clock-comparison.md)
- [settle-outage overlooked a log whose node lacked the time](settle-overlooks-a-log-without-the-time.md)
- [A replay trusted the old primary's date across an outage](replay-trusts-the-date-across-an-outage.md)

## Fixed since 0.4.0

- [A second reseed is refused after it has stopped the mirror](second-reseed-is-refused-too-late.md)
- [A rebuild missed that a holder had changed its domain](rebuild-misses-a-change-of-domain.md)
- [`checkpoint` gave up on slow work, and left space unfreed](checkpoint-gives-up-on-slow-work.md)
- [A briefly promoted filtered copy passes for a whole one](a-briefly-promoted-filtered-copy-passes-for-whole.md)
- [A killed switchover leaves the writes paused](a-killed-switchover-leaves-writes-paused.md)
- [A cluster that only receives can depose or fill its source](a-receiver-deposes-its-source.md)
- [A relay ships a dropped fork again](a-relay-ships-a-dropped-fork-again.md)
- [A stale standby fills a reseed](a-stale-standby-fills-a-reseed.md)
- [`accept-loss` gave an all-clear for logs that it could not ask](accept-loss-gives-a-false-all-clear.md)
- [An added node took a branch's port, and a drill wrote to the real data](added-node-takes-a-branchs-port.md)
- [An added node took a removed node's name, and could not join](added-node-takes-a-removed-name.md)
- [`harbor audit` printed invalid UTF-8](audit-table-is-not-utf8.md)
- [A rebuilt etcd lacked the audit trail's last second](audit-trail-loses-its-last-second.md)
- [Four losses in a backup's store were still mishandled](backup-agents-overlook-more-losses.md)
- [Assertions judged a node's reply and a backup's contents](backup-asserts-on-outside-data.md)
- [A backup that was copied by a Mac was called damaged](backup-copied-by-a-mac-is-called-damaged.md)
- [A cluster restored from a backup served a key that had expired at the chosen time](backup-restore-revives-an-expired-key.md)
- [Runs went on adding to a chain of which the store had lost a pack](backup-run-succeeds-on-a-broken-chain.md)
- [A run succeeded before its new chains had a moment in common](backup-settles-on-another-chain.md)
- [One cut pack, and one lost list of horizons, passed `backup verify`](backup-verify-passes-unused-damage.md)
- [A backup that had lost its newest manifest and seal passed for an older one](backup-without-its-newest-manifest.md)
- [Blocked clients kept the node's buffer](blocked-clients-keep-the-buffer.md)
- [Blocked readers of a group held up other clients' writes](blocked-group-readers-hold-up-writes.md)
- [A branch was dropped though that gained nothing](branch-is-dropped-for-no-gain.md)
- [`cjson.decode` refused 1.5 MB of JSON for want of memory](cjson-refuses-small-documents.md)
- [After clocks were behind for a moment, `prune` deleted times that it had to keep](clock-behind-prunes-recent-times.md)
- [A cutover's source took writes again after a restart or a failover](closed-source-reopens-after-a-restart.md)
- [A cluster's file that was cut short turned confirming off](cut-file-drops-confirm.md)
- [A cutover closed a primary that had been replaced](cutover-closes-a-replaced-primary.md)
- [A cutover succeeded into a former primary, and into an emptied cluster](cutover-into-a-changed-harbor.md)
- [A cutover that met a stalled Harbor refused the source's writes for 35 s](cutover-outlasts-its-pause.md)
- [A cutover missed changes that the source did not report](cutover-trusts-the-sources-reports.md)
- [`DBSIZE` answered 0 during a switchover](dbsize-answers-zero-in-a-switchover.md)
- [An agent at the deposed primary made the default restore give its fork](deposed-agent-wins-the-backup.md)
- [`DUMP`s took a node far past its memory](dumps-pass-the-memory.md)
- [One stream made Redis 8.10 and later refuse a whole export](export-is-refused-by-newer-redis.md)
- [`export` replaced a file that appeared while it ran](export-replaces-a-file.md)
- [A `peer pause` that failed still paused shipping](failed-peer-command-takes-effect.md)
- [A backup that went on from a promoted filtered standby restored a state that never existed](filtered-promotion-corrupts-the-backup.md)
- [`upgrade finalize` on a standby overlooked its source](finalize-overlooks-its-source.md)
- [Flushes of another database kept an import from finishing](flush-of-another-database-restarts-an-import.md)
- [A backup whose disk was full could not be pruned](full-backup-disk-cannot-be-pruned.md)
- [A branch that was written until OOM, or kept long, stalled the mirror](full-branch-stalls-the-mirror.md)
- [History answered for a time whose entries had been given up](history-reads-across-an-accepted-loss.md)
- [An import dropped deadlines of members, and gave released messages an owner](import-drops-state-of-newer-servers.md)
- [An import made its source evict keys, refuse writes or drop it](import-fills-its-sources-memory.md)
- [After a failover of either side, an import left deleted keys behind](import-loses-its-notes-in-a-failover.md)
- [`init` let every local user read the hashes of passwords](init-lets-everyone-read-password-hashes.md)
- [A new pair had two passwords for `admin`](new-pair-has-two-admin-passwords.md)
- [An interrupted `restore --json` never printed its undo time](json-restore-loses-its-undo-time.md)
- [A killed run took confirmed writes out of the default restore](killed-run-sets-the-backup-back.md)
- [A 3x standby's last node withheld the last confirmed key](last-confirmed-key-is-withheld.md)
- [An `LTRIM` that was within the limits was refused](ltrim-within-the-limits-is-refused.md)
- [A log's old owner said that DR had everything](old-owner-says-that-dr-has-everything.md)
- [One long command took a script past its time](one-command-escapes-the-script-timeout.md)
- [One reply could fill an import's source](one-reply-can-fill-an-imports-source.md)
- [Two overlapping `recover` commands left no log served](overlapping-recovers-stop-the-site.md)
- [A password with zero bytes added logged in](padded-password-logs-in.md)
- [A passing error of the source ended an import that followed it](passing-error-ends-an-import.md)
- [A pause outlived the peer's rejoin and two changes of role](pause-outlives-its-reign.md)
- [The example printed a receipt that one site held, with no warning](pay-once-prints-an-unconfirmed-receipt.md)
- [`peer add` returned before the first copy was made](peer-add-returns-before-the-copy-is-made.md)
- [A filter that was not yet in effect dropped a peer from confirming](pending-filter-drops-a-peer-from-confirming.md)
- [`promote` keeps its log for the wrong cluster](promote-keeps-its-log-for-the-wrong-cluster.md)
- [`promote` takes a primary's pause for its death](promote-takes-a-pause-for-death.md)
- [`prune` overlooked a damaged chain, and deleted the last times that could be restored](prune-misses-a-damaged-chain.md)
- [Peers went on admitting a replaced authority](replaced-authority-is-still-trusted.md)
- [`replay` left out writes from before the old primary's power cut](replay-blocks-writes-from-before-a-power-cut.md)
- [`replay` applied half of a lost transaction that the export had as rows](replay-of-rows-tears-a-transaction.md)
- [`restore` wrote out a large collection whose deadline had passed](restore-serves-a-large-expired-key.md)
- [Scripts of one commit got the same `TIME`](scripts-share-one-time.md)
- [After a small seed, `math.random` began with its lowest value](seeded-random-starts-with-one.md)
- [Silence is taken for "no"](silence-is-taken-for-no.md)
- [A slow `peer add` wrote back a pause that had ended](slow-peer-add-undoes-a-resume.md)
- [An import from a split-off replica deleted another source's keys](split-replica-takes-anothers-notes.md)
- [`SSCAN` missed members that were never removed](sscan-misses-members.md)
- [A waiter that read no replies held up the next one's pop](stalled-waiter-holds-up-the-next.md)
- [`status` called every stripe whole while a branch's were degraded](status-leaves-out-a-branchs-stripes.md)
- [A stream's counts could pass the largest signed number](stream-counts-pass-their-largest-value.md)
- [After etcd was put back, a stream reported a loss instead of naming the nodes that were off](stream-reports-a-loss-under-an-old-etcd.md)
- [A stream whose last id had been lowered could not be imported or replayed](stream-with-a-lowered-last-id.md)
- [Strings and hashes did not count towards the limit of a log's turn](strings-and-hashes-are-not-charged.md)
- [A landing stream's trim wrote one record of any size](trim-writes-an-unbounded-record.md)
- [The default restore joined two stops into a state that no site had](two-stops-restore-as-one.md)
- [Two backups with one path in different stores shared a hold](two-stores-share-one-hold.md)
- [A peer that replies did not wait for was promoted without a word](unawaited-peer-is-promoted-unasked.md)
- [With two standbys, a wait confirmed writes of an era that had ended](wait-confirms-an-ended-era-through-a-third-site.md)
- [A read after `WATCH` got `CLUSTERDOWN`, and redis-py overdrew an account](watched-read-gets-clusterdown.md)
- [A watched transaction got `READONLY`, and Glide repeated it unguarded](watched-transaction-gets-readonly.md)
- [A watermark outlived its peer's loss](watermark-outlives-its-peers-loss.md)
- [One `XREAD` got two replies](xread-puts-a-connection-out-of-step.md)
- [A trusted peer could answer for another](a-peer-can-answer-for-another.md)
- [`backup run --follow` stopped for good, or stored rounds under a bare mount point](backup-follower-stops-for-good.md)
- [Nothing could settle a branch's outage](branch-has-no-way-to-settle-an-outage.md)
- [An export or a restored backup got the length of an outage wrong](copies-guess-an-outages-length.md)
- [Known damage was forgotten when its log moved](damage-is-forgotten-when-its-log-moves.md)
- [A dated deadline came up to 100 ms before the site's date reached it](dated-deadline-misses-the-sites-date.md)
- [The SHA-256 sum of a long password logged in](digest-of-a-long-password-logs-in.md)
- [A stream's `DUMP` could crash a newer Redis or Valkey](dump-of-a-stream-harms-newer-servers.md)
- [`EXPIRE` with `GT` shortened a key's life after a boot with clocks ahead](expire-gt-compares-with-a-guess.md)
- [A failed rebuild passed for a loss](failed-rebuild-passes-for-a-loss.md)
- [The fleet's client hung if it was stopped while a thread started](fleet-client-hangs-on-an-early-signal.md)
- [An import that followed its source missed three changes](following-import-misses-changes-of-its-sides.md)
- [A gap that was measured between two heard leads could be too long](gap-measured-by-two-lower-bounds.md)
- [`XGROUP SETID` woke no reader](group-that-is-set-back-wakes-no-reader.md)
- [A stream's idle times left out outages](idle-times-leave-out-outages.md)
- [An import, or any reader that reconnects, went on across a fork](import-follows-across-a-fork.md)
- [A key that had outlived 32 outages gave errors after its deadline](key-that-outlived-many-outages-is-in-doubt.md)
- [An import that was killed during its pause left the source closed](killed-cutover-leaves-its-source-closed.md)
- [`settle-outage` under right clocks expired keys up to 100 ms early](lagging-date-counts-as-outage.md)
- [A lone etcd member missed damage to its revisions](lone-etcd-misses-a-damaged-revision.md)
- [Seven overlapping `recover` commands left the site down](many-recovers-stop-the-site.md)
- [After many changes of role, a switchover invented an outage](many-role-changes-invent-an-outage.md)
- [`harbor etcd --new` on a member that had run undid commits](member-called-new-undoes-commits.md)
- [Around an upgrade, a peer that was not awaited needed no `--force`](peer-removed-before-the-upgrade-needs-no-force.md)
- [A peer that was starting too was not heard](peer-that-starts-too-is-not-heard.md)
- [A paused peer that stayed up left an outage unmeasured](peer-that-stayed-up-measures-nothing.md)
- [A promoted receiver made the good standby need `--force`, and could not rejoin](promoted-receiver-blocks-the-good-standby.md)
- [Around an upgrade, an earlier promotion deposed a later one](promotions-are-misordered-around-an-upgrade.md)
- [A read-only user held up a log's writes through `WATCH`](read-only-user-holds-a-log-through-watch.md)
- [A reseed left no second copy until the new one was whole](reseed-leaves-no-second-copy.md)
- [A restart or a drain beside a full disk dropped all history](restart-beside-a-full-disk-drops-history.md)
- [A restarted node forgot a small step of the clocks, and dated keys expired early](restarted-node-forgets-a-small-step.md)
- [Readers saw a large collection half restored](restore-shows-a-large-key-half-done.md)
- [A primary below full width stopped shipping at its peer's first hiccup](shipper-waits-for-its-directory.md)
- [Small steps of the clocks that added up to over a second were never followed](small-steps-add-up-unrecorded.md)
- [A takeover just after a `rejoin` let the dropped fork back in](takeover-lets-a-dropped-fork-back-in.md)
- [Too long a `settle-outage` expired keys early, for good](too-long-a-settled-outage.md)
- [Clocks that fall behind in an unwatched outage serve keys late (no fix exists if they claim to be right)](clocks-behind-in-an-unwatched-outage.md)
- [A step of the date after a measured outage shortened the next one](step-after-a-measured-outage-shortens-the-next.md)
- [`PTTL` was about 110 ms short just after a site restarted](ttl-is-short-after-a-restart.md)
- [Abandoned reads stopped all reads of a log](abandoned-reads-stop-all-reads.md)
- [A backup followed the fork that `accept-loss` had given up](backup-follows-the-fork-of-an-accepted-loss.md)
- [A date at the start of a chain was lost when the chain grew](backup-loses-its-first-date.md)
- [A bucket that locks its objects took no backup](locked-bucket-takes-no-backup.md)
- [A passing error of S3 ended a backup or a restore](passing-s3-error-ends-a-backup.md)
- [Writes got `OOM` for ten minutes if a node died beside a full disk](dead-node-beside-a-full-disk-stops-writes.md)
- [Deleted members did not count against a turn](deleted-members-are-not-counted.md)
- [A deposed primary was promoted without `--force`](deposed-primary-needs-no-force.md)
- [Failed scripts indexed a whole transaction again](failed-scripts-index-a-transaction-again.md)
- [A filtered standby's own `status` named no filter](filtered-standby-passes-for-whole.md)
- [`settle-outage --outage` ignored the clocks that denied it](given-outage-ignores-other-clocks.md)
- [A large start swamped etcd with reads of its past](heirs-swamp-etcd-with-reads-of-its-past.md)
- [A later waiter was served before the first](later-waiter-is-served-first.md)
- [Checking a lone etcd member made `recover` slow](lone-etcd-slows-recover.md)
- [A site with nodes of 0.4.0 could shed no branch](mixed-site-sheds-no-branch.md)
- [No alert fired while DR lacked keys](no-alert-while-dr-lacks-keys.md)
- [The copy from before a reseed was dropped for one that had less](old-copy-is-dropped-for-a-lesser-one.md)
- [`peer add` was refused on a standby that had missed a switchover](peer-add-is-refused-after-a-switchover.md)
- [A promoted peer forgot that the two sites' dates had differed](promoted-peer-forgets-that-the-dates-differed.md)
- [A push to many waiters stalled a node](push-to-many-waiters-stalls-a-node.md)
- [A promoted receiver with peers could rejoin only once](receiver-rejoins-only-once.md)
- [A standby that was getting lost entries again needed no `--force`](refilling-standby-needs-no-force.md)
- [A receiver that rejoined could not go on with its backup](rejoined-receiver-ends-its-backup.md)
- [A reseed kept no old copy if one log was being seeded](reseed-keeps-no-copy-beside-an-empty-log.md)
- [`status` showed the time of a backup that was known to be broken](status-counts-a-broken-backup.md)
- [`status` hid a branch's outage](status-hides-a-branchs-outage.md)
- [`status` left out the stripes of the copy from before a reseed](status-leaves-out-the-old-copy.md)
- [`status` added the sites' difference in clocks to history's reach](status-overstates-history.md)
- [`status` said that a paused standby would serve at once](status-promises-a-paused-peers-promotion.md)
- [A folder inside a backup stopped runs and restores](stray-folder-stops-backups.md)
- [A transaction ran on past the limit of an entry](transaction-runs-on-past-its-limit.md)
- [A wait for very many keys stalled a node](waiting-for-many-keys-stalls-a-node.md)
- [One `WATCH` of long strings stopped a log](watch-of-long-strings-stops-a-log.md)
- [One write of very many keys that are not cached stops its log (open)](write-of-many-cold-keys-stops-a-log.md)
- [A log could move twice when nodes died together](log-moves-twice-when-nodes-die-together.md)
- [Reads failed if etcd restarted as holders died](reads-fail-when-etcd-restarts-as-holders-die.md)
- [A doubt of `recover` outlasted the return of the true disks](recovers-doubt-outlasts-the-true-disks.md)
- [A replaced primary confirmed in two ways through another peer](replaced-primary-confirms-through-another-peer.md)
- [Scans ignore a slot map that a standby gave out](scans-ignore-a-standbys-slot-map.md)
- [`accept-loss` succeeded beside another log's loss, and named no branch](accept-loss-passes-over-an-unreadable-log.md)
- [A backup's follower kept an expired token](backup-follower-keeps-an-expired-token.md)
- [A branch's scans and watches ignore moves](branch-scan-misses-keys.md)
- [A node with a busy loop was marked down](busy-loop-passes-for-a-dead-node.md)
- [etcd exited as soon as another program filled its disk](etcd-exits-on-a-full-disk.md)
- [A failed move left a resting log with no ends in etcd](failed-move-leaves-a-rest-without-ends.md)
- [After a restore of etcd, a former owner could move its rival's pointer](former-owner-moves-its-twins-pointer.md)
- [A transaction of very many commands with no key stalled its node](keyless-commands-stall-a-node.md)
- [A killed `recover` left every log closed](killed-recover-leaves-logs-closed.md)
- [A node forgot lost watches beyond 16,384](lost-watches-are-dropped-when-many.md)
- [Owners counted nodes where they meant blocks](owners-count-nodes-and-not-machines.md)
- [`recover` failed for good if the pointers were large](recover-fails-on-large-pointers.md)
- [`recover` waited for a dead node if etcd and two nodes died together](recover-waits-for-a-half-begun-directory.md)
- [A reseed tells a log's readers of a drop that did not happen](reseed-tells-readers-of-a-false-drop.md)
- [A site that was put back ignored a peer that was added later](site-that-was-put-back-ignores-a-later-peer.md)
- [Small nodes refused to move values that they had stored](small-nodes-refuse-stored-values.md)
- [A receiver could stop its source's log (partly open)](a-receiver-stops-a-log.md)
- [A backup listed times that a restore refuses](backup-lists-times-that-it-refuses.md)
- [Busy sites did not catch up after a restart](busy-sites-never-catch-up.md)
- [An export from before a promotion named no filter](export-of-a-filtered-past-names-no-filter.md)
- [A failover while a branch fills makes its keys expire early](failover-while-a-branch-fills-loses-its-time.md)
- [A founder went on beside a silent node (partly open)](founder-goes-on-beside-a-silent-node.md)
- [A receiver that rejoined never trimmed its log](rejoined-receiver-never-trims-its-log.md)
- [A program that filled a disk slowly got the whole reserve](slow-filler-gets-the-whole-reserve.md)
- [A standby was read short while its nodes started](standby-is-read-short-while-its-nodes-start.md)
- [A landing stream kept its old level until it moved](stream-keeps-its-old-level.md)
- [A second agent's base hid times that the first had stored](later-base-hides-an-earlier-time.md)
- [Every node exited when etcd went back to before a `recover`](nodes-exit-when-etcd-goes-back-past-a-recover.md)
- [A restart on a full disk lost the lent part of the reserve](restart-on-a-full-disk-loses-the-reserve.md)
- [A second reseed kept no copy of a log that the first had finished](second-reseed-keeps-no-copy-of-a-finished-log.md)
- [A standby ignored a stream that could not be sure of its end](standby-ignores-a-streams-doubt.md)
- [A standby with tight disks held back even its slowest log](tight-standby-holds-back-its-slowest-log.md)
- [A scan did not hear of a move between two of its nodes](second-scan-on-a-connection-misses-a-move.md)
- [A rate in megabits was read as megabytes](megabits-are-read-as-megabytes.md)
- [A node that lost only the link kept its logs from DR](node-without-the-link-strands-its-logs.md)
- [After one cut, many logs jammed a thin link](many-logs-jam-a-thin-link.md)
- [Loss, a small MTU or a long round trip stopped shipping](lossy-narrow-or-long-paths-stop-shipping.md)
- [Stopping a standby's lander closed every log of its stream](stopping-lander-closes-every-log.md)
- [A stopping node stranded a log](stopping-node-strands-a-log.md)
- [A node whose calls all failed, to etcd too, was never marked down](node-that-cannot-call-etcd-either-stays-up.md)
- [Two paused nodes stalled the reads of other nodes' logs](two-paused-nodes-stall-other-reads.md)

## Fixed since 0.4.1

- [Balancing handed logs back and forth](logs-handed-back-and-forth.md)
- [Two threads of the link shaper peeked into one byte](link-shapers-share-a-byte.md)
- [One slow sync at the witness made `promote` ask for `--unfenced`](slow-grant-is-taken-for-a-dead-witness.md)
- [A standby with room for its data stalled, or stopped, while it caught up](full-standby-waits-for-its-own-entries.md)
- [The test of overhead counted the reserve's file as data](overhead-test-counts-the-reserve.md)
- [A failover that was refused after its grant stopped both sites](refused-failover-stops-both-sites.md)
- [A grant that was called off blocked a later cold start](old-grant-blocks-a-cold-start.md)
- [One site's change of a user undid the other's](rival-change-undoes-a-whole-user.md)
- [Settling the rival changes of a user could drop every value](settling-rivals-drops-every-value.md)
- [A removed peer could still change users](removed-peer-changes-users.md)
- [A standby whose last user was removed asked for no password](standby-with-no-user-left-is-open.md)
- [A standby passed on a dead primary's slot map](standby-passes-on-a-dead-primarys-map.md)
- [A standby's earlier change brought a removed user back](earlier-change-undoes-a-removal.md)
- [`SCAN` missed the keys of a node whose address another had taken](scan-misses-a-node-whose-address-was-taken.md)
- [`SCAN` without etcd overlooked a node that had just joined](scan-overlooks-a-new-node.md)
- [A deleted round went unnoticed in a bucket that keeps versions](deleted-round-passes-in-a-bucket-with-versions.md)
- [A primary that was put back forgot its pact](primary-that-was-put-back-forgets-its-pact.md)
- [A standby that was told of its loss was promoted with no warning](standby-that-was-told-of-a-loss-is-promoted.md)
- [`replay` let the wall clocks expire a key early](replay-dates-a-deadline-across-an-outage.md)
- [A reader of a dropped branch's log went on in the next branch's](log-reader-goes-on-in-the-next-branch.md)
- [A chain that began at the floor hid a loss of 0.4.0](chain-at-the-floor-hides-a-loss.md)
- [`harbor outage` did not name its remedy in a mixed site](outage-names-no-remedy-in-a-mixed-site.md)
- [A source forgot its peer's watermark when its log moved](source-forgets-a-watermark-when-its-log-moves.md)
- [`status` advised emptying a log that DR held whole](status-advises-emptying-a-log-that-dr-holds.md)
- [A deposed primary overstated what was lost](deposed-primary-overstates-its-loss.md)
- [`recover` kept an empty cluster in place of the only copy](recover-chooses-between-two-clusters.md)
- [`recover` missed a disk that was emptied while it ran](recover-misses-a-disk-emptied-meanwhile.md)
- [`accept-loss --empty` emptied a log that DR held, without `--force`](empty-needs-no-force-beside-a-peer.md)
- [A node of 0.4.1 waited for ever for arrears that were unknown](unknown-arrears-close-a-standby-of-0.4.1.md)
- [etcd grew for as long as its members kept restarting](etcd-grows-while-its-members-restart.md)
- [An heir waited for a lander that was still claiming its stream](heir-misses-a-lander-that-is-claiming.md)
- [An heir that knew nothing of DR, or only what was stale, had no lander](cold-heir-has-no-lander.md)
- [Repair stayed at its floor for lag that it did not cause](repair-yields-to-lag-that-it-does-not-cause.md)
- [The witness refused to listen on every address](witness-refuses-to-listen-everywhere.md)
- [An heir's nodes crashed when its file listed fewer etcd members](heir-crashes-when-etcd-shrinks.md)
