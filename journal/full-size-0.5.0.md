# Release 0.5.0 on separate machines

[Where the time goes](where-the-time-goes.md) has the earlier runs of this round, and the limits that the figures are held against.

## A tenth first

Written beforehand. One machine cannot answer these, since its packets are cheap, nothing steals its cores, and it cannot lose power.

1. [Redirects no longer take a round trip each](bugs/redirects-take-a-round-trip-each.md). Was that the promoted site's collapse, beside 0.4.1 on the same machines?
2. Does the whole plan of the full size work: the optimized program, encryption, a witness, reads, a cut link, real losses of power, the peak, and a failover with no operator?

The cluster is that of the earlier tenths: 10 machines of 4 cores, 20 of 2, and 2 of 4 for clients.

## The full size

Written beforehand. A tenth still misses its targets, so this run is for the release's figures. No build with the new shipping has run at this size, and earlier tails were two to ten times a tenth's.

1. What are the three lags through the schedule, with reads, encryption and a witness? And without reads, as 0.4.0 ran?
2. Do these machines carry 4 million requests a second for a minute?
3. After a cut link and real losses of power, does DR promote itself within 15 s of a disaster, hold every covered write, and carry the load?

The cluster is that of the last full runs: 100 machines of 4 cores, 100 of 3, and 16 of 4 for clients.
