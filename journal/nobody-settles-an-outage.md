# Nobody settles an outage

## The problem

[Gaps](gaps.md) made wall clocks harmless, and left one door open: `settle-outage` turned a date, or an operator's word, into elapsed time. Every remaining way to cut a time to live short went through it.
Five patches guarded that door with a *denial* of dates, and [each tester found another path](bugs/promoted-peer-forgets-that-the-dates-differed.md): a switchover, a branch, and two at the end of a chain. So the mechanism was replaced.

## What cannot be had

Take two runs in which no site stays up. In one the power is off for an hour, under right clocks. In the other it is off for a minute, and all clocks jump by 59. Every byte is the same.
For a key with 30 minutes left, nil is early in the second run, and the value is late in the first. Only an error is right in both.

A model read the manuals of three other systems. TigerBeetle believes clocks that are wrong together. CockroachDB and DynamoDB delete by the date, and serve the row until they have. None has a command like `settle-outage`.

## The invariant

> The least that a gap took rests on monotonic clocks alone, and only it expires a key. The most may rest on anything, and only chooses between the value and an error.

## Options

A model wrote the rule in Python, and played 1,000 stories of three sites for each variant, about 890,000 reads a cell. In "ntp", clocks are within 50 ms, and one boot in five starts from its last saved date for 30 s. In "skewed", each site is steadily wrong by up to an hour. In "wild", clocks jump and the operator gives any length.
The stories are far fuller of outages than real life, so the rates compare only with each other.

| Rule | Early: ntp, skewed, wild | Late by over a trip: ntp, skewed, wild | Errors on live keys, ntp |
| --- | --- | --- | ---: |
| **Chosen** | **0, 0, 0** | **0**, 15, 2,993 | 1.04% |
| Settling by the dates, with none of 0.4.1's refusals | 4, 2,825, 3,295 | 0, 15, 343 | 1.64% |
| The date expires keys | 419, 22,835, 17,144 | 563, 16, 3,375 | 0.08% |
| No errors: an outage counts as 0 | 0, 0, 0 | 20,878, 21,334, 20,362 | 0.06% |
| Only the site's own date | 0, 0, 0 | 0, 193, 3,356 | 0.95% |
| No check of NTP's status | 0, 0, 0 | 563, 15, 2,993 | 0.22% |
| No peer measures a primary's outage | 0, 0, 0 | 0, 15, 3,196 | 1.10% |

## What is stored, and why

| Where | Invariant that it keeps |
| --- | --- |
| A term's and a gap's `earlier_date_ms`, from level 4 | A bound that ends by some site's clocks also begins by them, so a steady skew cannot shorten it. |
| A gap's `at_most_ms`, from level 4 | An operator's bound survives a move, a promotion and a backup, and is never read as a length. |
| A node's file `ntp` | A clock that NTP used to set bounds nothing until it has set it again. |
| A stamp's count of gaps, always from level 4 | An idle time counts the same gaps as a time to live. |

Below level 4, terms still get `date_is_denied`, `date_lag_ms` and `seen_ms`, since 0.4.1 may take the log back, and a denial is all that such a term can say of other clocks.
The flag now follows the clocks in reach. It no longer waits until every peer has agreed. That could matter only to 0.4.1's own `settle-outage`, on a site that is half upgraded.

## Where the code left the design

- **An operator's bound replaces the dates, and does not only lower them.** The lower of the two would keep a wrong short bound from clocks that fell behind, when the operator knows better. Too long a bound costs errors, and can be given again.
- **It applies to the last outage, or to the last N.** The model gave it to every open gap. But gaps now stay open for good, so today's 12 minutes would have bounded last month's two hours. Measured gaps count towards N, so that a log which a peer has just measured does not pass the bound on to an older gap.
- **A bounded gap ends the dates of an earlier one.** Otherwise `--at-most 0` after a restore would do nothing for keys that are older than some outage of the source.
- **The promoted site's stored lead stays as a witness.** The design deleted it with the denials. The primary of a chain never hears its last site, so only that lead shows how the two dates compared.
- **NTP's status has its own file,** not a bit in `clock`. 0.4.1 refuses a `clock` file with a new field, and would lose its steady time on the way back. The file names a boot, so a clock that loses its server later is still believed.
- **A key's bound now begins at its first open gap.** It began at its first gap of any kind, so a step of the date after a measured outage shortened the next one. See `Gaps.AStepOfTheDateAfterAMeasuredOneDoesNotShortenTheNext`.

## What was checked

- The NTP check, the earliest dates, the count in stamps and the new start of a bound were each taken out again, and their tests failed.
- `ExpiryStories` ran 50 seeds each of boots that await NTP, an operator with true bounds, and one with any bound under any jumps. No key was early or came back.
- The released 0.4.1 stored one settled and one open outage. This tree gave the same answers and dates, refused 0.4.1's `settle-outage`, added an outage, and 0.4.1 then opened the site again.
- `adjtimex` itself was not seen to change, since no test may set this machine's clock. The simulator stands in for it.

## What it gives up

- An operator can no longer end the errors by making keys nil. The choices are to wait, to `DEL`, or to serve them late with `--at-most 0`. After a restore of a backup that is a week old, a key that had a day left gives errors for a day, and `export --rdb` is refused as long.
- An age is refused across an open gap for good, and so is a date inside one.
- `EXAT` waits its two minutes after every unwatched boot or restore.
- Sites whose clocks differ give errors earlier, by that difference, after an outage that neither watched.
- A forgotten gap keeps the bound that its dates gave then, even if they ran backwards. That takes a key which outlives 32 outages.

## Not done: promotions

Keys are still [late by a trip at each promotion](bugs/promotions-make-keys-late.md). The model's rule "exact" records a promotion as a gap of at most one round trip, and served no read late, where the chosen rule served 53 in "ntp".
In the product, each older key would then give an error for a trip around its deadline after every planned switchover, unless the command waited the doubt out. A write in a batch has no way to wait for one key. Each promotion would also use up one of the 32 remembered gaps.
