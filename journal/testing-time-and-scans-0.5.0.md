# Testing outages, scans and named waits

A model that wrote none of this code read it, and then provoked what it had read. All runs but the trimmer's used real processes. Clocks were skewed with `--clock-skew-file`.

## What broke

| Bug | How it was found |
| --- | --- |
| [`replay` let the clocks expire a key early](bugs/replay-dates-a-deadline-across-an-outage.md) | The invariant holds in `LogTime::Judge`. So the question was where a guessed date becomes a deadline again. |
| [An operator's checkpoint stalled full disks](bugs/checkpoint-in-a-flush-takes-a-place.md) | Asking how long the new lock can be held. Three first tries did not stall, since their flush still fitted. It took 27 MiB of unflushed values. |
| [`SCAN` missed a node whose address another had taken](bugs/scan-misses-a-node-whose-address-was-taken.md), partly open | The record names nodes, and a map names addresses. |
| [`HARBOR.LOG` went on in the next branch](bugs/log-reader-goes-on-in-the-next-branch.md) | Listing the forks that change no era. |

## What held

| Tried | Result |
| --- | --- |
| 900 keys through three power cuts, a branch, a restored backup, two switchovers, a promotion and a rejoin | In 596,000 reads under right clocks, none was early or revived, and none over 100 ms late. A branch was allowed its age. Past reads gave the value or an error. |
| The same, with each boot off by up to an hour, and random bounds | None was early or revived. |
| About 40 commands on keys in doubt; compaction under a bound of 30 days | All that exist gave the error, but for deletes and listings. The keys outlived the compaction. |
| Scans of both sites through kills, pauses, drains, a wiped disk, two switchovers and two forced promotions | 182 scans with old maps and 32 of redis-py were whole. 78 of `HARBOR.SCAN` were exact, though they changed sites at random. |
| Glide, ioredis and node-redis through kills, pauses and drains | 97 were whole, 3 got errors, and none was short. |
| 140 logs, and a scan across the loss of etcd and `recover` | Whole. |
| 744 named writes through those promotions | All 668 that a wait confirmed survived. All 48 that were dropped got `STALEERA`. So did 12 that `promote --consistent` dropped, also after a switchover back. |
| 2,933 names from scripts and transactions, through three kills of the owner | Each named the entry that has its write. |

## Limits that remain

- A standby that has not joined a promotion serves its own fork to a reader with no token, even one that has just read the new primary. It did so after refusing the new primary's entries, too. Only a token can tell.
- A script that fails is undone, but can put `HARBOR.ENTRY`'s answer in its error. That name then belongs to the next write.
- `export --rdb` and `PTTL` give the clocks' guess across an open gap, since their formats have only dates and spans.
- Not tried: real NTP, named waits across `accept-loss`, and Glide at a node that is cut off.

## The change to the trimmer

Leaving out a checkpoint cannot break the rule that a log keeps one at or below its lowest watermark, and all entries from there. `Trim` alone drops either, and is unchanged. So no model of safety was needed. The change did cost progress, as above.

## The changed tests

| Test | Verdict |
| --- | --- |
| `BootWithClocksBehind.ExpiresNothingEarlyAtARightBoot…` | Sound. It demands the error exactly, which is all that those bytes allow, and then the value. |
| `Jump.OfTheStandbyThatABootCorrects…` | It accepted either answer. It now demands the error for clocks that were behind, and the value for those that were ahead. |
| `log_time_test` and `time_model_test` | Sound. The 100 ms only lets an error come sooner. Early and late answers have no margin. |
| `OpenBug.ClocksThatFellBehind…` | Sound. It pins a stated limit, and its remedy. |
| Those of settling and denials | Their feature is gone. The skews that they covered are in `Gap.IsNotShortenedBy…`, and any operator's bound is in `ExpiryStories`. |
| Those of the scans' guesses | Sound. The new ones demand every key, where the old demanded an error. |
| `ScatteredLookups` and `ListedTerms` | Their mechanism is gone. The new test refuses on every connection. |
| The audit's reads with `AFTER 0` | Sound, since it checks each page by itself. |
