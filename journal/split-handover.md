# The handover of a split: the rules, before the code

**Problem.** A cluster's logs are fixed when it is made. In a trial, a primary grew from 4 to 12 nodes, and the eight new ones had nothing to do.
Thousands of small fixed logs cost 1.4 to 1.7 times the CPU, and help no existing cluster. So a study designed a split, in which each site hard-links a parent's tables into a child. It prototyped the links, but not the handover.

The parent logs `split`, and later `give`. The child follows it, and logs `take`. The parent then logs `drop`. A new reign ends a child that lacks `take`, and the parent logs `end`.
`testkit/model/split.pml` checks that on two or three sites, with promotions, old primaries that run on, rejoins and a consistent cut. **None of it is built yet.**

## What the study's design got wrong

It let a standby's two logs take entries independently, and mended the difference at a promotion. I found these three while writing the model, and each is now a weakening that fails.

| Case | What happens | Weakening |
| --- | --- | --- |
| A standby's child has `take`, and its parent lacks `give`. | Both serve the slot. A read at the parent misses writes that the child's watermark covers. | `TAKE_UNASKED` |
| Of two standbys, the one without `take` is promoted. | The other's parent is a plain prefix, so it sees no fork, and takes `end` beside a child that has `take`. | `END_UNASKED` |
| A peer that was paused or removed gets `drop` before `take`. | Its promotion ends the child, and the rows are gone. Waiting for "every peer" at the source does not cover a peer that comes back. | `DROP_UNASKED` |

## The rule that replaces them

**A log stores `take`, `drop` or `end` only once the other log on its own site has said that it has `give`, has `take`, or is ended.** The log that is asked first binds the asker's reign, so its answer cannot go stale.
Without that binding, a third reign breaks it (`ASK_UNBOUND`). These entries must go to the sink, since a lander could not ask.

That deletes two of the study's rules. No parent ever has to log a `give` of its own at a promotion. And a parent's export need not leave out the slots of a surviving child, since a parent with such a child has everything up to `give`.

It adds these duties.

- A child that has `take` refuses to be ended. That is a fork, and the site needs `rejoin`.
- A site may have to make a child again that it had ended, if a later reign kept it. So an id is never used for other slots, but may be created twice.
  The pin is long gone by then, and the model does not say where the rows come from. The parent still has them, since it has stored neither `drop` nor `end`.
- A child that is ended, or not yet made, can be asked too. So its reign and its end must be stored though it has no log, and links that finish late must not revive it.
- `drop` must have a later time than `take`, so the child's answer carries its time. Otherwise a consistent promotion keeps `drop` without `take`, and the rows are gone (`DROP_STAMPED_EARLY`).

The cost is that `take` waits on a standby for the parent's `give`, which left earlier. The source should still hold `drop` until its peers have `take`, but only so that their parents do not stall.

## The searches

| Sites, reigns, writes | States | In CI |
| --- | ---: | --- |
| 2, 2, 2, with a consistent cut | 135,000 | Yes |
| 2, 3, 2 | 182,000 | Yes |
| 3, 2, 1 | 217,000 | Yes |
| 3, 3, 1 | 6.0 million | No |

All hold, also with `PROGRESS`, and each of fourteen weakenings fails.

It leaves out seeds, filters, backups, branches, chains of standbys, a second split, and the links of tables. A rejoin is one step.
It takes a log for a durable register, so [shipping by landers](shipping-without-the-owner.md) enters only as the rule that the three entries pass no lander. Check it again once that is built.

## A second model's check

The rule stood. But a model that did not write it found that several claims above had not been shown, and mended the searches.

| What was wrong | Now |
| --- | --- |
| No search in CI ever made a child again: with an assertion in that step, all three still passed. A former primary could not be promoted again, as `promote --force` allows. | It can, and every step runs with two sites and three reigns. |
| Nothing checked that an export has *only* lost writes, which the deleted rule about exports rests on. The model's own rejoin exported all of an ended child, with writes that the new primary had. A replay would apply those twice. | `exported_once`. A child exports only what follows `take` (`EXPORT_CHILD`). |
| `all_exported` passed if any third site still had the write. | The primary must have it, or the export. |
| The rule makes two logs wait for each other, and nothing checked that they ever go on. A slot that neither serves broke no invariant on a standby. | With `PROGRESS`, every run ends with all sites alike and serving, and only forked sites rejoin (`NO_REMAKE`). |
| The consistent cut was always the latest possible, and one counter gave both logs their times. | It is any complete time. The order of `take` and `drop` is a stated duty. |

Still not shown: a consistent promotion after the first reign, a batch that arrives after its sender has rejoined, and expiry in a parent after `give`.
