# Checking the release of 0.5.0

A model that wrote none of the server's changes ran these checks, as separate processes on one machine that other work kept at two to three times its cores. None found a loss or a wrong answer.

## The upgrade

A pair of 4 + 16 nodes and four logs began on the real 0.4.1, with `log.retention=0`. It followed [the manual](../docs/operating/upgrading.md#a-rolling-upgrade) node by node to 0.5.0, went all the way back, and went forward again.
Then it finalized DR and the primary, turned encryption on at both and rewrote their data, and added a witness. Last, the link was cut and the primary killed, and `promote`, `rejoin` and `replay` followed.

A random fault came after each of the primary's restarts, each fourth of DR's, and each finalizing or rewrite. It was a kill or a pause of an owner, on DR with up to two more nodes, a cut link with a checkpoint in it, or a checkpoint at both sites.
The clients were [the audit](../testkit/audit/README.md), `harbor bench` at 3,000 payments a second, a confirming user, and keys of every type that were compared after each site's roll. Both releases added to one backup.

| Build | Kills, pauses, cuts, checkpoints | Payments acknowledged before the disaster, and read back from both sites | Confirmed writes on the promoted site | The audit's 24 promises |
| --- | --- | --- | --- | --- |
| 081fed65 | 5, 16, 4, 4 | All 811,247 | All 3,272 | Each observed, none broken |
| 081fed65 | 13, 5, 5, 6 | All 885,393 | All 3,406 | The same |
| fe9c429f | 14, 6, 5, 4 | All 781,405 | All 3,111 | The same |

The disasters stranded 3,133 to 3,157 writes. `replay` brought back every payment among them, and left out as conflicts as many lines as the audit had lost, since that went on writing its keys.
The backup passed `backup verify`, and was not restored. `keys enable` and `witness add` were refused before the finalizing, and so was the finalizing of DR before the primary's roll.

The manual's steps worked as written. It did not say that `SCAN` gives errors on an upgraded node until the finalizing, to check the file with the new program first, or how to merge the users of the two files.

## What earlier releases stored

| Sample | Before | Now |
| --- | --- | --- |
| Disks and etcd | All five releases | The same. A fresh sample from 0.4.0 passed too, and was not kept. |
| Backups, which began in 0.4.0 | Every type from 0.4.1, but only two strings from 0.4.0 | Every type from both |
| Exports of lost writes | **None.** Two tests edited a new export to look like one of 0.4.0. | One from each release, and a trimmed one from 0.4.0 and 0.4.1 |

An export can be replayed only on the site that was promoted, so each sample holds that site too. Those of 0.4.0 and 0.4.1 are applied whole.
Earlier ones name no fork, so every line is read and listed as `unchecked`, and none is applied. All seven cases failed when their last 20 lines were cut off.
The test first wanted exact deadlines, and found one 17 ms late. That is [a promotion's delay](bugs/promotions-make-keys-late.md), so these samples allow 200 ms late and nothing early.

The four old releases were built from their commits without optimization, which took less time. The files of `harbor export` have no sample, since only Redis reads them.

The snapshot of formats had level 4's records: the witness, pacts, users, the ring, tables' keys, and the maps of slots and loads. It lacked what is packed by hand, and now has a sealed payload, an encrypted table's bytes and a block that overlaps.
How backups, caches and an import's notes are encrypted is still pinned by no sample. An archive that the released 0.5.0 writes with encryption on should be the next release's first test.

## Old reproductions

The testers' 229 scripts of fixed bugs, wrong answers and bad links all passed on 081fed65, most at the first try and the rest once their set-up was mended. On fe9c429f all but one passed.

That one stops a primary, starts it without one node, and saw all four logs served. It then asked once more, and found two closed. It failed so in one of three more runs, and in none of three on 081fed65, which looked like a regression.
Asking without a pause showed that logs move or reopen in the first 2.3 s after such a start, for about 40 ms each time. That came in two of four runs on 081fed65 and one of four on 343c396a, and every key was read after each.
So the script's last question raced with a move, where the bug was a wait for good. A copy that asks it 5 s later, within the same 40 s, passed six times of six. Why a log reopens on the same owner then was not traced.

Some ran as mended copies, which needed `user add --file`, the new flags of a cutover, every node at the founding, or `outage --at-most 0`. Their verdicts are unchanged.

An exit code of 0 hid two gaps, which reading the output showed:

- One script gave `peer remove` a flag that it does not have, so half of it passed without running the command. It passes with the flag gone.
- The race of two `user remove` commands now goes through etcd, and no longer touches the file that it was about. A second copy runs it with `--file`, and passes.

One script passes because Harbor refuses etcd 3.4.16, which was installed for it.

## The packages

`make deb` and `make bundle` worked with `PACKAGED=build`, and both hold the witness's unit. `dpkg -i` made the user and the folders, and the demo passed from `/usr/bin/harbor`: DR took over 7.3 s after the disaster, with all 555,737 covered writes.
No unit was run under systemd, and these were not the optimized program's packages.
