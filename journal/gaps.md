# Wall clocks never delete a key

## The problem

0.3.0 [guessed which wall clock to believe](clocks.md) after a boot. `log_clock.cc` grew from 63 to 437 lines, and time had over 40 bugs, six of them open.
A lone site that booted two hours ahead still lost its idempotency keys after two minutes. The simulator's judge excused early expiry in several cases, and its stories always corrected such clocks in time.

## Options

A model wrote the rule in 70 lines of Python first. It replayed the six open and 33 fixed bugs with no early or late key. In 5,000 random stories with wild clocks, a million reads found no key early or revived, and 43 late.

| Option | What came of it |
| --- | --- |
| Believe the date after a wait, as before | The Python model's judge finds an early key. |
| Never count an outage unless an operator does | Every power cut would serve dead keys, silently. |
| Refuse every older key while a gap is unmeasured | Never late, but 18% of the model's reads of live keys failed under right clocks. |
| Count a gap for all keys alike | Keys that were set after it expire early. So each deadline stores how many gaps came before it. |
| Let the log's time jump when a gap is measured | Reasoned only. Compaction would drop keys that were set between the boot and the measure. |
| **The date may doubt a key, and never expire it** | Chosen. |

The 43 late reads are the limit: ten unwatched minutes, and then clocks nine minutes behind, look exactly like one minute.

## What it must keep

A model wrote this down for 0.4.1, after the mechanism had had many patches. `TimeModel.*` holds the real classes to the first five, in stories of 256 outages and as many promotions.

1. A key never expires early, whatever the dates are.
2. Under right dates, or with every gap measured, it is late only by the delays of the messages that measured and promoted.
3. Once each gap is measured, no key is in doubt.
4. A site that stayed up and heard the log is promoted with no gap, and measures the primary's.
5. An idle time grows as a time to live shrinks.
6. A log's date is not ahead of its site's, and no reply tells a time that has not come. `DatedDeadline.*` and `TimeToLive.*` check that.

It left three rules. A key's gaps give one range, `Lapse`, against which its deadline is judged. Every gap is measured against the present spell. And the log, not the size of a lead, decides which leads are kept.

## How it is stored

- **Gaps are in the term,** not in rows or entries. Terms already travel with batches and seeds, and go back with a rewind. A quiet log pays nothing, and a boot costs it two terms.
- **A deadline keeps its old bytes until the log's first gap,** and then takes three more. High bits of the number were no place for the count, since Redis lets a deadline use all 63.
- **A term remembers 32 gaps, and the lengths of 256.** A key that has outlived more gives errors for up to the sum of the others before it expires.
- **A lead that crosses the link is a lower bound,** so delay makes a key late by one trip at most, and never early. The old estimate began from the two dates.
- **Computed times do not convert to a deadline.** Only constants do, so forgetting the count is a compile error.

## What failed, and wrong guesses

- An expired string used to stay beside a new hash, and prefetching took an unexpired string for proof that there is no hash. A string that only a gap has expired would have hidden the hash, so it is now deleted.
- Refusing `EXAT` only for dates inside the gap is not enough: under a date that is ahead, any later date is cut short too. All are refused for two minutes. The kernel's NTP status could end that sooner, and is not used.
- The tests' helper retried a read until it got an answer, so it waited out a doubt and then saw the key rightly expired. Two tests seemed to show early expiry for that reason. The helper now fails on a doubt.
- The log's time no longer stays near the date, which programs that read the log had relied on. Entries are therefore translated where they are shown.
- With two boots in a row, a peer that heard neither knows only the sum of the gaps. At first it measured neither. The sum is now [recorded as a total](bugs/total-of-outages-is-split-wrongly.md).
- `DEL` of a doubted key answers 1. An error would leave no way to clear the key, and 0 would be as much a guess. The count is of what was removed, and `GETDEL` is there for callers who need to know that it was live.
