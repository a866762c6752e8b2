# Journal

One entry for each decision: the problem, the options, and what failed. An entry describes its own day; [the manual](../docs/internals/architecture.md) describes the product.
[Bugs](bugs/README.md) has one file for each bug, by cause, and [experiments](experiments/README.md) the programs that some entries cite.
The testers, studies and reviews of Harbor that entries mention are all models or their work.

| Topic | Entries |
| --- | --- |
| Goals and measuring | [01-main-job](01-main-job.md), [baseline](baseline.md), [results-0.2.0](results-0.2.0.md), [after-0.2.0](after-0.2.0.md), [results-0.3.0](results-0.3.0.md), [results-0.4.0](results-0.4.0.md), [results-0.4.1](results-0.4.1.md), [results-0.5.0](results-0.5.0.md), [open-in-0.4.1](open-in-0.4.1.md), [open-in-0.5.0](open-in-0.5.0.md), [proofs-0.4.1](proofs-0.4.1.md), [results-of-shared-commits](results-of-shared-commits.md), [benchmarks](benchmarks.md), [measuring-lag](measuring-lag.md), [measuring-exposure](measuring-exposure.md), [where-the-time-goes](where-the-time-goes.md), [heirs-and-the-sink](heirs-and-the-sink.md), [roofline](roofline.md), [depth](depth.md), [rebuilds-in-a-row](rebuilds-in-a-row.md), [full-size-0.5.0](full-size-0.5.0.md), [slow-machines](slow-machines.md), [wide](wide.md), [600-nodes](600-nodes.md), [full-size](full-size.md), [large-starts](large-starts.md), [fleet-runs](fleet-runs.md), [link-shaper](link-shaper.md) |
| Earlier results | [the manual before 0.5.0](results-before-0.5.0.md), [one machine](results-one-machine.md), [separate machines](results-at-scale.md), [workloads](results-workloads.md), [repair](results-repair.md), [capacity](results-capacity.md), [test-runs](test-runs.md) |
| Commits and takeover | [02-one-engine](02-one-engine.md), [03-takeover](03-takeover.md), [takeover-states](takeover-states.md), [lost-tails](lost-tails.md), [torn-stripes](torn-stripes.md), [log-stripes](log-stripes.md), [extra-holders](extra-holders.md), [more-late-holders](more-late-holders.md), [overlapping-stripes](overlapping-stripes.md), [block-store](block-store.md), [sync-spacing](sync-spacing.md), [sharing-commits](sharing-commits.md), [commit-pacing](commit-pacing.md), [cpu-per-commit](cpu-per-commit.md), [commit-tick](commit-tick.md), [cheap-reads](cheap-reads.md), [slow-proofs](slow-proofs.md), [pgo](pgo.md), [fewer-wakeups](fewer-wakeups.md), [direct-journal](direct-journal.md), [write-latency](write-latency.md), [log-pipeline](log-pipeline.md), [batches-ahead](batches-ahead.md), [busy-logs](busy-logs.md), [idle-logs](idle-logs.md), [quiet-logs](quiet-logs.md), [many-logs](many-logs.md), [marks](marks.md), [directory-size](directory-size.md), [full-disks](full-disks.md) |
| Shipping and roles | [landing](landing.md), [answering-alone](answering-alone.md), [shared-commits](shared-commits.md), [checking-shared-commits](checking-shared-commits.md), [stream-placement](stream-placement.md), [shipping-by-node](shipping-by-node.md), [shipping-without-the-owner](shipping-without-the-owner.md), [shipping-before-replying](shipping-before-replying.md), [relays](relays.md), [split-handover](split-handover.md), [log-map](log-map.md), [shipping-states](shipping-states.md), [shipping-window](shipping-window.md), [bursts](bursts.md), [link-changes](link-changes.md), [detours](detours.md), [one-window](one-window.md), [second-copies](second-copies.md), [real-links](real-links.md), [compression](compression.md), [seeding](seeding.md), [going-back](going-back.md), [one-history](one-history.md), [history](history.md), [backups](backups.md), [old-data-in-doubt](old-data-in-doubt.md), [branches](branches.md), [restoring](restoring.md), [notes-in-entries](notes-in-entries.md), [roles](roles.md), [waits](waits.md), [wait-by-node](wait-by-node.md), [confirming-users](confirming-users.md), [who-must-hold-a-write](who-must-hold-a-write.md), [following-users](following-users.md), [witness](witness.md), [failover](failover.md) |
| Slow and dead nodes | [shunning](shunning.md), [half-speed](half-speed.md), [moves-must-help](moves-must-help.md), [failover-steps](failover-steps.md), [warm-heirs](warm-heirs.md), [inherited-caches](inherited-caches.md), [where-writes-wait](where-writes-wait.md), [failover-and-etcd](failover-and-etcd.md), [planned-moves](planned-moves.md), [placing-by-load](placing-by-load.md), [keeper-on-noisy-hosts](keeper-on-noisy-hosts.md), [noisy-hosts](noisy-hosts.md), [failure-detection](failure-detection.md), [slow-holder](slow-holder.md), [hiccups](hiccups.md), [slow-disks](slow-disks.md), [overload](overload.md), [intake](intake.md), [charging-work](charging-work.md), [pacing-the-sweep](pacing-the-sweep.md), [twice-the-peak](twice-the-peak.md), [placement](placement.md), [a-node-for-each-disk](a-node-for-each-disk.md), [rebalancing](rebalancing.md) |
| Trust | [encryption](encryption.md), [who-answered](who-answered.md), [etcd-trust](etcd-trust.md), [census](census.md), [doubts](doubts.md), [restored-etcd](restored-etcd.md), [no-fix-exists](no-fix-exists.md), [proofs-0.5.0](proofs-0.5.0.md), [clocks](clocks.md), [gaps](gaps.md), [nobody-settles-an-outage](nobody-settles-an-outage.md), [clock-spread](clock-spread.md), [users](users.md), [etcd-gateway](etcd-gateway.md) |
| The state | [engine-write-path](engine-write-path.md), [engine-reads](engine-reads.md), [collections](collections.md), [cold-reads](cold-reads.md), [hot-ranges](hot-ranges.md), [local-filters](local-filters.md), [own-lookups](own-lookups.md), [fetch-cost](fetch-cost.md), [read-window](read-window.md), [billion-rows](billion-rows.md), [replay](replay.md), [compaction-layout](compaction-layout.md), [expiry-and-patches](expiry-and-patches.md), [deleted-rows](deleted-rows.md), [table-pacing](table-pacing.md), [unfinished-tables](unfinished-tables.md), [large-values](large-values.md), [mixed-writes](mixed-writes.md), [memory-limit](memory-limit.md), [one-account](one-account.md), [fresh-pages](fresh-pages.md), [one-arena](one-arena.md) |
| Repair | [table-coding](table-coding.md), [repair-pace](repair-pace.md), [repair-window](repair-window.md), [repair-waste](repair-waste.md), [repair-cpu](repair-cpu.md) |
| Clients and operators | [client-pipeline](client-pipeline.md), [scans-repeat](scans-repeat.md), [waits-name-their-write](waits-name-their-write.md), [client-replies](client-replies.md), [connections-memory](connections-memory.md), [scripts](scripts.md), [status](status.md), [deploying](deploying.md), [manual-trial](manual-trial.md), [manual-0.5.0](manual-0.5.0.md), [import-and-export](import-and-export.md), [levels](levels.md), [floor](floor.md), [audit-trail](audit-trail.md) |
| Building and testing | [runtime](runtime.md), [transport](transport.md), [build-time](build-time.md), [library-assumptions](library-assumptions.md), [simulator](simulator.md), [seeds-and-lone-batches](seeds-and-lone-batches.md), [checking-histories](checking-histories.md), [sanitizers-0.5.0](sanitizers-0.5.0.md), [independent-check-0.4.0](independent-check-0.4.0.md), [checking-0.5.0](checking-0.5.0.md), [testing-doubts-0.5.0](testing-doubts-0.5.0.md), [testing-time-and-scans-0.5.0](testing-time-and-scans-0.5.0.md), [layout](layout.md), [folders-and-ci](folders-and-ci.md), [ci-time](ci-time.md), [known-failures](known-failures.md), [fragile-tests](fragile-tests.md), [caveats](caveats.md), [test-changes](test-changes.md), [testing-the-fence-0.5.0](testing-the-fence-0.5.0.md), [testing-the-fence-again](testing-the-fence-again.md), [testing-upgrades-0.5.0](testing-upgrades-0.5.0.md), [release-0.5.0](release-0.5.0.md), [testing-erasure-0.5.0](testing-erasure-0.5.0.md), [testing-the-last-fixes](testing-the-last-fixes.md), [second-look-0.5.0](second-look-0.5.0.md), [seeds-and-tests-0.5.0](seeds-and-tests-0.5.0.md) |
