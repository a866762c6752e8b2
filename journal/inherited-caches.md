# What a move costs a log that is full

**Problem.** A new owner fetched all of its log's filters and indexes at once, eight tables at a time and at four times repair's weight. A study of 0.4.1 measured them at 5% of the log.
That is 136 GB for a full log, or 18 minutes of a 1 Gbit/s card, which the node's commits and batches share. And a node that came back was given any of its heir's logs, so both might fetch again.

## The pace

| Option | Verdict |
| --- | --- |
| Repair's own pacer, as the study proposed | An owner's share there grows with the nodes for each log, since its rebuilds spread over many cards. A fill ends at one card. It would also halve the heir's rebuilds. Not built. |
| A rate that grows while the lag is low | [That failed for repair](repair-pace.md#on-separate-machines), since an owner sees only its own logs. Not built. |
| **Repair's usual rate, or its floor while the node lags, from a budget of its own** | Chosen. 8 MiB may come at once, which is all that a young log has. |

The budget is charged for each table before its fetch begins, so no thread waits for it. What the disk has already costs nothing.

**The price.** At 24 MiB/s a full log's cache takes 90 minutes. Meanwhile its lookups in the older tables read from holders, as they did [before there was a cache](local-filters.md). A higher `repair.floor_rate` shortens that.
A planned move warms its heir for five minutes at most, which is now 7 GB. **The gain in lag was not measured,** since one machine has no card to fill.

## The node that has the cache

From level 4, a log's record names its owners of the last hour, for `SCAN`. A move that evens out the load now goes first to the latest of those, if that node is below its share, or about as light as any. So nothing new is stored.
`Planning.NodesThatReturnGetTheLogsWhoseFiltersTheyHave` has 18 nodes leave and return, up to four at a time, and each gets its own two logs back.

A takeover still goes to the next node on the ring, which has the open extent and the warm tail.
