# Where the time goes at full size

The user asked for one table of the main job at full size before choosing what to speed up, and again after each big change.

## The questions, written before the machines were borrowed

One machine cannot answer them: its nodes share one clock and one disk, loopback costs little, and nothing steals its cores. A tenth has too few hosts for the tail, which was a half to a third of the full size's there.

1. What is the [exposure](measuring-exposure.md) at full size? It has only been modelled, at 278 ms.
2. Do the worst ticks follow the stalls of a log's owner, as the model says? That decides between shipping before replies and more hedges on DR.
3. Are the hosts computing, sending, on disk or waiting, and what does a profile show where packets are dear?
4. What is the promoted site doing when its write p99 is 19 s?

The cluster is as in [the last full run](fleet-runs.md#the-full-size): 100 machines of 4 cores, 100 of 3, and 16 of 4 for clients. The run is shorter, and has no reads, so that it compares.
