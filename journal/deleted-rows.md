# Deleted rows in a collection

**Problem.** A hash of 200 fields took 1.4 to 5 s to list, after ten million fields had come and gone. Tables are cleaned by their dead bytes, and a delete takes about three.
A queue is worse: each look at its head passes every item that it ever had, in the buffer as well as in tables. Lists and sorted sets will be used like that all day.

**Choice.** Three rules, for any *collection*: the rows that share a `FieldsPrefix`. A new type gets them by giving its rows such a prefix. Nothing new is stored.

| Rule | For | What it gave by itself |
| --- | --- | --- |
| A flush leaves out deletes that hide no stored row (`NeedlessDeletes`) | Rows that come and go within one buffer | After 20,000 such rows, a scan passes under 1,000, against 20,000 |
| Scans remember the stretches that they found empty (`EmptySpans`) | Reading a queue's head again and again | 500 looks while 50,000 items left passed at most 150,000 deleted rows, against 12.5 million |
| A collection is compacted once scans have passed a row for each 256 bytes of its tables (`ScanWaste`) | Rows that outlive a buffer, and new owners | Three scans of 30,000 deleted rows had them dropped. Before, they stayed. |

With all three, the hash of ten million payments was listed by a script with no measurable wait for another writer.

**The race.** A scan runs on an old snapshot, so a row may already have been put where it saw none. Checking the writes since would need the buffer's rows in order of time.
Instead a span is first only watched, and a later scan proves it. So each deleted row is passed twice. Writes pay nothing while no span exists.

**Reasoned about, and not built.**

| Option | Why not |
| --- | --- |
| Weigh deletes more when judging a tree wasteful | One small hash never reaches a fifth of a log of 270 GB. |
| Only compact on demand | A queue's head has its deletes in the buffer. That would mean a flush and a merge every few thousand items. |
| Remember empty stretches for the tables alone | The same rows are alive in the tables and deleted in the buffer. |
| Keep the first live field in the header | It does nothing for random ids, and changes the format. A list should still keep its two ends there. |
| Write the hash afresh now and then | Readers of `HARBOR.LOG` would see changes that nobody made. |

**Left.** The first scan after a takeover, or after long disuse, passes all that is there, and a script's time limit cannot interrupt it. New rows at random places cut the spans,
so such a collection still passes the deletes in its log's buffer, up to about half a million. Deletes that are not yet applied are always passed.
