# Release 0.5.0 on separate machines

[Where the time goes](where-the-time-goes.md) has the earlier runs of this round, and the limits that the figures are held against.

## A tenth first

Written beforehand. One machine cannot answer these, since its packets are cheap, nothing steals its cores, and it cannot lose power.

1. [Redirects no longer take a round trip each](bugs/redirects-take-a-round-trip-each.md). Was that the promoted site's collapse, beside 0.4.1 on the same machines?
2. Does the whole plan of the full size work: the optimized program, encryption, a witness, reads, a cut link, real losses of power, the peak, and a failover with no operator?

The cluster is that of the earlier tenths: 10 machines of 4 cores, 20 of 2, and 2 of 4 for clients.
