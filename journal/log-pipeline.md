# A log as a pipeline

**Problem.** Fetching, executing and committing ran in series. Beside 2,500 payments a second on a deep store, another connection's blind write took 23 ms at the median.

**Chosen** (233f338): a job's rows are fetched when it arrives, ready jobs of other senders pass it, and the next batch runs while the last commits. The executor and the sink share one
`Committer`. Small commits start on a tick that a node's logs share, which stretches with the time that commits take.

Several stripes in flight were not built: a takeover relies on any block proving the stripe before it.

Each part's own gain was not recorded. The tick alone has not given the halving of CPU that a fixed 5 ms tick gave in a trial: it is 0.8 ms while commits are quick, to keep a write's
p99 under 5 ms. [The results](results-one-machine.md) have that of all parts together: with extra holders too, the primary's CPU rose from 59 to 69 µs a write.
