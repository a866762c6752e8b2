# Measuring exposure

**Problem.** Until now the lag was what a log's owner told a client. That includes every stall of the owner and of the client, even when DR holds the write. A disaster loses only what DR has not committed.
A study modelled that figure, the *exposure*, at 278 ms at full size against the owner's 360, and found that some designs move it and not the owner's. So it had to be measured, on 0.4.1 too.

**Options.**

- **Read DR's position every few milliseconds.** It works on any build, and the study did it for one log. I did not build it for all, for three reasons that come from reading the code. A read there waits for the log's owner and for its landers, so it is blind in just the stalls that matter.
  It costs a proof of ownership, about 350 µs, which is 14 cores for 400 logs every 10 ms. And it makes the owner collect from its landers early, which changes what is measured.
- **A trace file on each node.** At full size that is 40,000 lines a second, and needs clocks that agree to a millisecond. The borrowed machines' agree to tens.
- **Ask each of DR's nodes when it committed what.** Built, as `HARBOR.COMMITS`. The times are the committing node's, so no stall of a client or an owner enters. Each question also compares the two clocks, by the quickest round trip.
  0.4.1 needs a patch of 80 lines, which changes nothing else.

**Which write has which position?** Replies carry none. The bound that [the owner's figure uses](measuring-lag.md) comes from a later sample, and a dead owner gives none. Its heir's sample includes the writes of unknown outcome, so every failover would look like exposure.
A log's only writer can count on from an earlier sample, at one position for each write, up to the first request that was not acknowledged. An entry that is no write makes that one write too hopeful, for eight samples.
That once failed the test which compares the count with a read of DR, by 915 to 914. So it is now used only with 0.4.1, whose replies carry [no positions](relays.md#the-benchs-any-figure).

**Checked against reads of DR.** With a key for each write, the writes that end exposed must be those that DR lacks.

| All primary nodes killed at once, at 28,000 writes a second | | | |
| --- | ---: | ---: | ---: |
| The bench saw exposed | 232 | 229 | 240 |
| A read of DR missed | 232 | 232 | 240 |

The difference of three was not traced; entries that are no writes would give it. A test demands equality behind a cut link.
An owner that stopped for 250 ms gave 281 ms in the median, where the study's reads of DR gave 276 to 288.

**Limits.**

- A range beyond a gap counts once the gap is filled, even if DR revoked the grant meanwhile and forgot it. The source sends both again together, so that is early by about one commit.
- A node that is killed has not told of its last 50 ms. The owner's watermark stands in, which overstates.
- A write counts from when the client read its reply. A stalled client starts that clock late.
