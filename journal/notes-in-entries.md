# Notes in entries

**The problem.** [Restores and replays](restoring.md) must undo no later write, and a replay must make no write twice. Both judged by the effects in the log.
A model that tested them showed that effects tell too little. Two writers can have the same effects, one write can have other effects when it is made again, and a write can have none.

A *note* is an effect that changes no row. It is committed, shipped and kept with its entry, so it needs no protocol of its own. Only the chosen options were built.

## How a replay knows its own writes

**Invariant:** a replayed entry carries the mark of its lost write, and no other entry does.

| Option | Verdict |
| --- | --- |
| Compare effects more strictly | It had been patched twice, and no comparison tells two writers of one value apart. |
| A file of progress | It cannot change in one step with the log. |
| A key that counts the progress | Users would see it, and a restore would undo it. |
| A note with a digest of the lost write's fork, position and effects | Chosen. It costs about 19 bytes and one key for each replayed entry. |

The price is that an application's repeat of a lost payment is now listed as a conflict. It used to count as present.

## Writes that change nothing

**Invariant:** a command that says what a key is to hold or lack leaves an effect or a note for that key.

| Option | Verdict |
| --- | --- |
| The owner remembers such keys during a restore | A takeover forgets them, so every restore would have to stop at one. |
| Notes only while a setting says that a restore runs | A killed restore leaves it on. A replay needs notes from the promotion on, long before it runs. |
| Notes for every write command | A worker that polls an empty queue would fill the log, and keep its queue from being restored. |
| Notes always, but not for pops and conditional writes | Chosen. Such a `DEL` or `SADD` now costs a small entry, as `SET` of the same value always did. That cost was not timed. |

A test of memory sends `DEL` with one missing key a million times. Its notes made entries of 30 MB, and took a node of 256 MiB to 263. Skipping adjacent repeats left that for different keys.
Now a `DEL` leaves one note for its whole slot once it has left 256 KiB of them. A restore or replay then passes over every key of that slot, and lists them. A digest for each key would be nearly exact, but the entry would still grow with the command; it was not built.

A client's `WATCH` ignores notes, as Redis ignores those commands. Exports leave them out.

## Checks

A load of random commands on all types, 4% of them short deadlines, ran through disasters with a trimmed log. Before, a newer write was overwritten in 3 of 30 runs, and
[a key that both sites had was deleted](bugs/replay-expires-a-key-that-both-sites-kept.md) in 16. Afterwards neither happened in 10 such runs, nor in 16 disasters with the whole log.

In one of the 30, a set that the old primary had deleted stayed, unlisted. The export had no line for it, and the run's seed gives an `SUNIONSTORE` of that set onto itself just after the promotion.
A directed run of those steps gave the same. The newer write rightly stays, and rows cannot tell a key that one site deleted from one that the other made since. The runbook already says so.
