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

It adds two duties.

- A child that has `take` refuses to be ended. That is a fork, and the site needs `rejoin`.
- A site may have to make a child again that it had ended, if a later reign kept it. So an id is never used for other slots, but may be created twice.

The cost is that `take` waits on a standby for the parent's `give`, which left earlier. The source should still hold `drop` until its peers have `take`, but only so that their parents do not stall.

## The searches

| Sites, reigns, writes | States | In CI |
| --- | ---: | --- |
| 2, 2, 2, with a consistent cut | 137,000 | Yes |
| 2, 3, 2 | 109,000 | Yes |
| 3, 2, 1 | 220,000 | Yes |
| 3, 3, 1 | 4.7 million | No |

All hold, and each of eleven weakenings fails.

It leaves out progress, seeds, filters, backups, branches, chains of standbys, a second split, and the links of tables. A rejoin is one step.
It takes a log for a durable register, so [shipping by landers](shipping-without-the-owner.md) enters only as the rule that the three entries pass no lander. Check it again once that is built.
