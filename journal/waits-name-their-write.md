# A wait can name its write

## How we knew

A bare `HARBOR.WAIT` covers whatever the log holds at the call. It can [overtake a write that a library sends again](bugs/wait-in-a-later-packet-misses-its-write.md), or succeed after a promotion has dropped the write.
Three rounds of guesses narrowed that. An era tells of promotions, but not of a write that has yet to run, and it fails after a switchover that dropped nothing.

## The design

`HARBOR.ENTRY`, in a transaction or script, gives the slot, term and position of the entry that is being made. `HARBOR.WAIT ... ENTRY` succeeds if the primary has that term at that position, and each awaited peer gives a new receipt that covers it.
Two logs with one term at a position agree up to there, so no more needs checking. The caller cannot have the name before the write has run, so nothing can be overtaken, and this form uses none of the guesses. Nothing new is stored.

| Question | Choice |
| --- | --- |
| Require the name, as the study proposed? | No. That would break every present caller, and Redis's `WAIT` is as blind. |
| Fill the name in after the commit? | A script can put it anywhere in its reply. So the workspace knows its term, and the name is made as the command runs. |
| What if the transaction changes nothing, as a repeated payment does? | It makes an empty entry, which comes after all that it read. A note would have told `restore` and `replay` that the key was written. Naming the entry before would have been wrong if a write followed in the same transaction. |
| Allow it outside a transaction? | No. A library could send it to another primary than the write. |
| Would an old watermark do, since it covers the entry? | No. `promote --consistent` or a loss may have dropped the entry there since. |
| The log's number, or the slot? | The slot, since a log that is split off keeps its parent's positions and terms. |

**A wrong guess:** that the term and position were enough. A promoted filtered copy has both, and an emptied entry. So the wait also asks whether the copy kept the key at that position.

A log forgets a term once it is trimmed and 256 later ones have begun. The wait then fails, though the write may be there.

## Readers of a log with no token

Such a reader names only a position. 0.4.1 remembered what each connection had read, and warned a new connection once, and only at a site that had itself dropped entries.
Warning once everywhere would not do: in a pool, another reader takes the warning, or reads the new entry on that connection first.

So the rule has no state. Without a token, no page follows an entry that was written after a promotion or an accepted loss. That deleted the connections' tables of terms.
The price is that a reader must pass `AFTER` once its cluster has changed roles, even by a switchover, since no term says that nothing was dropped before it.

A standby knows of its source's losses only by the terms that name them. So it also asks for a token where 0.4.0 may have accepted one, and once it has forgotten any term.
