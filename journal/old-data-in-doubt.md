# Old backups and exports that are in doubt

0.4.1 listed four ways in which data of 0.4.0 gave a state that never existed, or that had been given up. Each had survived a fix, because the fix guessed from dates or from what a promotion usually looks like.
A model that studied the open bugs proposed to stop guessing: refuse what is in doubt by name, and leave the operator a way to choose. Its fixes were read and not built. This is what building them showed.

The aim has two sides. Nothing wrong may be restored, and a sound backup should need no flag. So most of the work was finding proofs that do not rest on a date.

## A chain that changed its source

0.4.0 let a chain go on from a filtered standby once that was promoted. A filtered entry is stored just as a heartbeat is, and a killed run need not have reached the promotion. So the bad chain has the same bytes as one that moved to a whole standby.

| Option | Why not, or why |
| --- | --- |
| Doubt only chains that contain a promotion, and trust rounds dated before it, as 0.4.1 did | It misses the killed run, and the slow clock. |
| Find a sign that a run had caught up | 0.4.0 stores none. A reply also ends early at the end of an extent. |
| Doubt every change of source | Safe. But six of our own tests then refused a sound backup, which had moved from DR to the primary while the link was cut. That is the usual reason to move. |
| The same, with proofs | Chosen. |

A part is sound if its manifest has level 3, since such a node checks the filter itself. So is one from the cluster that began the base, and one from the cluster that wrote it: only a term's writer gives it with no tag.
Otherwise an agent at that cluster can vouch for it, with an empty object in the index, back to the cluster's last seed.

One case is not doubted. A standby gave the base, was then narrowed to a filter and promoted, and 0.4.0 ran no agent in between. To doubt it would refuse every old backup that has passed an ordinary promotion. Any later run at that cluster finds it.

## Forks

The study proposed a flag to choose between forks. None is needed, since 0.4.0's terms already have steady times. 0.4.1 read them only if the chains' last terms named different losses, and only the first term after a loss names it.
Now the furthest chain is followed, and if it lacks another's end, all are dated from their trails. The agent does the same when it meets a fork.
A refusal is left only for a fork whose trail is damaged, and `--at` chooses there.

Running the tests on backups in 0.4.0's form showed one more way. A stop in the given-up fork won the default restore, even with right clocks, because no term named the loss.

## Times between two old terms

0.4.0 recorded an accepted loss nowhere but in the primary's directory, and there only the last. In the terms it looks like any takeover.

- **A least length for the pause** would spare most takeovers. But no length is too short for a script to accept a loss in, so that would be a guess.
- **A new field in the term** would wait for level 4, and would leave a gap before it.
- **A mark in the term's id** passes through every release unchanged. It takes 24 of the 63 random bits, as a named loss does. We chose that.

A marked term also speaks for the earlier terms of its reign, back to the last loss, because its writer would have named that. So once a primary has been upgraded, its standby answers as before unless a loss was accepted.
A chain that 0.4.1 began at level 3 needs no mark, since finalizing required that release at both sites. [One that 0.5.0 begins does](bugs/chain-at-the-floor-hides-a-loss.md).

The default restore is not refused. It gives the history that the cluster went on with, and moving it back would drop writes that a run had covered.

## Exports

An export of 0.4.0 that may be trimmed is now joined by slot, like one that surely is. The code that tied its single writes together is gone.
The obvious next step for an operator is to run again with `--untrimmed`. That would have called the joined writes conflicts, and so invited paying twice. Each kind of run now looks for the other's marks.
