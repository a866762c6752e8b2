# Seeds try the rule for a lone batch

**Problem.** On `3x`, a batch that is unlikely to share its commit goes to the log's own stripes, since a stream would cost a lone client a third of its rate. `lands_alone` turns that rule off. It was set in every random seed, so no seed tried the rule that is shipped.

**Change.** Half of the seeds now leave the rule on. The draw has a generator of its own, so it changes nothing else that a seed draws. The second story of one seed in nine is about streams, and keeps `lands_alone`.

**Result.** Of seeds 1 to 1,000, only 29 failed. With its story mended as below, it passed, and so did 1,001 to 2,500. The rule matters only where a `3x` site takes writes, which is about a third of the seeds.

## Seed 29

A site with no peer has five nodes. Four disks go back two seconds, and the fifth starts five seconds after them. The simulator reported that entry 10 differed from what it had been.

Entry 10 was a heartbeat, which no reply had covered, and which was only in a landing stream. The stream's heir judged its open extent from the four old disks, while the true one was down. etcd marks no heartbeat, so nothing gave the loss away.
That is the documented [loss with no trace](../docs/concepts/guarantees.md#a-loss-that-leaves-no-trace), and has nothing to do with the rule. Seed 2007913 [had failed so before](test-runs.md).

The story demanded more than is promised, so any change of timing could fail some seed of CI. On a site with no peer, it now lets the log lose its last heartbeats, if no reply has covered them. Any write, any entry that a reply covered, and any entry of a site that has a peer must stay, as before. `DoubtedHeartbeats.*` tests those limits.

**A wrong guess.** The heir had waited for the true disk, so the judge seemed to have ignored 14 stripes on it. But that wait was for the spare extent, four seconds after the open one was judged.

**Not done.** An heir that waits so could judge its other extents again with the disk that has come. That would narrow the loss with no trace.

## The path of a commit

`LogEntries::Append` used to call a `std::function` that the grant installed, so a reader could not see that it was the usual path. It is now the interface `LandingPath`. Its `false` had meant both "not sent" and "sent, but not confirmed". Those are now two outcomes. Both still lead to the log's own stripes, but once landers ship, only a batch that was not sent may be disowned.
