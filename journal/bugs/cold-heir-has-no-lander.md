# An heir that knew nothing of DR, or only what was stale, had no lander

**Found by** [the third tenth](../where-the-time-goes.md#the-third-tenth), where one kill of a primary server cost 974 ms of exposure and most batches at DR's owner had had no lander. With both owners silent, [one run of eight](../heirs-and-the-sink.md#measured) cost 511.
Neither run kept a trace. So the causes below give such figures in the simulator, but which of them struck there is not known.

**Showed** The simulator had no handshakes, and its heirs had fresh knowledge. With two round trips for each new connection, and DR's owner slow, five ways appeared.

| The heir | What happened |
| --- | --- |
| It had shipped before, and both landers had since moved. | It tried both old addresses, and then avoided both streams for 250 ms. A door was used only for a lander with no address. Placement makes this usual, and it fits the 974. |
| Its one door was dead. | A door was called every 3 s, and replaced only at the next call. Both streams were blamed for its failure. |
| Its door or first lander was silent. | A node without a receipt hedges only after 250 ms. This is the likeliest cause of the 511. |
| It began a new line. | It used no door under the new grant, so its batches went to DR's owner for four more round trips. |
| It asked a dead node where a lander was. | The second address was drawn at random, and could be the same one. The whole peer then passed for silent. |

Trips to DR's owner are slow since they need its own commit of two rounds, after any collection, on a host that nobody chose for being calm. By reading, a conversation at a door also pauses after 500 ms until that has answered, so exposure can reach two such trips.

**Fix** Only the way to a lander changes. The invariant stays that a grant lets any of its streams take any batch any number of times, so no model changed.

- A lander that has not answered for 15 s is *cold*, like one that was never found. Batches go through a door while it is sought.
- A site that takes writes keeps two doors a node, on different machines if it can, and replaces a failed one at once.
- While both landers are cold, a batch goes to both at once, each through its own door.
- Any conversation that begins with a grant may use doors, whatever its line.
- A question goes to two different addresses.

Each cell is the worst exposure in ms, over three seeds. Each block of DR's owner takes 150 ms more. The last three columns each leave one change out.

| At the heir's first call | Before | Now | One door | One copy | No lander goes cold |
| --- | ---: | ---: | ---: | ---: | ---: |
| The landers that it knew have moved. | 831 to 1,154 | 24 to 36 | 36 to 41 | 28 to 34 | 819 to 1,184 |
| Its door dies. | 219 to 255 | 28 to 31 | 228 to 237 | 64 to 65 | 28 to 31 |
| Its door goes silent. | 273 to 286 | 28 to 31 | 275 to 279 | 272 to 274 | 28 to 31 |
| Its first lander goes silent. | 285 to 312 | 60 to 67 | 291 to 319 | 289 to 312 | 68 to 74 |

A sweep had 4 logs on 12 + 12 nodes, with up to 8 ms on each message within DR. An owner was killed or silenced 1 to 5 s after a node of DR, 144 times, and a quarter of the heirs were made to begin a line.
Before, 24 of those cost over 100 ms and the worst 369. Now 8 do, and the worst 165. With 34 logs on 38 + 17 nodes the worst of 48 was 117. The last two changes were not timed by themselves.

**Wrong guesses** Both copies at first went at once even through one door. If that was silent, nothing was left to hedge with, and 280 ms became 870.
I also suspected that kills often begin a new line. The traces that I read showed none but those that were forced.

**Test** `ColdHeir.*`, all five of which failed before. `Exposure.StaysLowWhileNodesOfBothSitesFail` only guards, and nothing tests the choice of two addresses.

**Cost** One more idle connection for each node of a primary, and a call on it every 3 s. An heir's first four round trips of batches cross the link twice.

**Left** A new line still needs three commits of DR's owner. A second lander that moved is noticed only within 10 s, so losing the first then costs a trip to the sink: 184 ms at worst in the sweep. A silent first lander costs a busy node its hedge's delay and a trip, up to 187 there.

**Another cause** In a later tenth, without this fix, kills cost 87 and 99 ms, but the loss of a DR machine 345. It had one of the three landers, whose heir opened 380 ms later. Another lander's host had 38 to 50% of its CPU stolen just then.
That one's commits took 43 ms in the mean over those ten seconds, for 7 before, and it was moved 6 s after the loss. So a log with those two streams had only a slow lander, by my reading of the logs and stages; the grants were not recorded.
This fix does not help there. A third stream in each grant, or moving a lander off a noisy host sooner, might. Neither was tried.
