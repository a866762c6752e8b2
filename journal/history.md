# History and pins

## The problem

A model that tried Harbor as an adopter would zeroed 200 balances on the primary, and got none of them back. The standby had the damage within 50 ms, and kept its log for about 80 s.
Stripes are written once, so keeping the past needs no copying: only not deleting. A study proposed keeping more checkpoints, hourly for six hours and then every sixth, and modelled 45 TB a day for Tidewater: 12 of log, and 33 of replaced tables.

## Where history lives

| Option | For | Against |
| --- | --- | --- |
| A longer chain of checkpoints, and later trims, as the study had it | `rejoin` and `log read` would reach further back. | About twenty places take the oldest checkpoint or the first entry for "what the mirror needs". A break in steady time would burden the search for the complete time for a day. A lost old extent would stop the watermark. The chain can have no hole. |
| **A separate `Past`, which trims feed** | Shipping, takeover, going back and salvage did not change. "Only history needs this extent" is a plain fact. Holes are allowed, so a loss costs one stretch. | It needs a reader of its own, of 60 lines. `log read` and `rejoin` gain nothing. |

Only the second was built. A pin has a whole list of files, not differences, so it holds nothing later than itself and survives a reseed.
Its files are chosen when its edit applies. `past.pml` shows that choosing them any earlier loses a race with a trim and shedding.

## Ages

Steady time follows the date at a boot, so a boot a month ahead would have aged everything out. Each log counts its own running time instead, and stores it with the trims that it makes anyway.
Both of its sources can only undercount. History therefore has no task and no periodic commit: in a test with a trim a minute, a quiet log keeps at most 5 stretches, and makes at most 8 more edits in three days.

A stretch may be as long as it is old, from a minute to six hours. The study's hourly checkpoints would have made a branch of five minutes ago replay up to an hour. A busy log keeps at most 20.

The study had a lowered floor take effect only after the old floor's length. That would leave an operator whose floor has filled the disks with no way out, and whoever holds DR's certificate can reseed it anyway. So it needs `--yes`, and is immediate.

Full disks are too late a signal, since the sink refuses batches by then. Nodes now publish an earlier one.
With a floor, a full log no longer rewrites its tables to free space: the floor would keep the old ones too, and each try would renew the shortage. That was found by reading, and not seen in a run.

## One moment

Terms put a date up to 100 ms apart, so cutting each log at its own reading of the date could keep an effect and drop its cause. Each log answers first, the middle answer names a steady time, and logs that are off are asked again.
A pure check then demands that every last kept entry precedes every other log's first dropped one, by one ruler, boot or reign. Safety rests on that check, not on the search.

I first meant to refuse times at which a promotion had left some logs shorter than others. But then a time just before a disaster would be refused, and one just after it answered from the same entries. History is that of the surviving logs.
That [broke the promise of one moment](bugs/past-time-before-a-promotion-is-torn.md), so those logs now refuse such a time after all.

## Past reads

A read-only engine holds its whole replay in memory. So the command fetches the key's rows in pages, and then only the key's effects, from 32 MiB of entries a call. Owners keep no state, so a takeover costs one call.
Index effects must not be left out, as I had first done: a sorted set's order is made of them.

My first search for a time gave up in the oldest kept segment unless it knew the time of the entry before it. The simulator's audit retried with other times, and so passed 150 seeds; a directed test failed.
Seeds now fail on any "not found" within the reach that the log reports.

## Measurements

All ran on one machine of 32 cores that was busy with other work. [The manual of that time](results-before-0.5.0.md#historys-space) has the space.

| What | Result |
| --- | --- |
| Worst log's lag p99 at 20,000 writes a second, 4 logs, 2 MiB flushes, 20 s, in turns | Without history 62, 62 and 68 ms; with 40 s of it 61, 64 and 77 ms |
| `history get` at the end of a stretch of 3 million entries | 1.35, 0.99 and 0.91 s |
| The same lag on the scaled log, with 256 KiB flushes | p50 49 ms, but p99 6.4 s. Two such logs side by side at a load average of up to 100 had p99 8.7 s without history, and 11.1 s with it. So the seconds are not history's, but I did not find their cause. |
