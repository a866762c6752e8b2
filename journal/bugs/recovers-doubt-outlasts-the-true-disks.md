# A doubt of `recover` outlasted the return of the true disks

**Found by** a model, in the simulator.

**Showed** Most of a site's disks were put back to an earlier time, and `recover --force` found a log's later blocks on another node. It rightly kept the log closed.
But when the true disks were back, a second `recover --force` left it closed. No wrong answer was seen.

**Cause** There were two. `recover` recorded its doubt without the copy that caused it, and only a doubt with such a witness can end.
And a landing stream had run on from the disks that were put back. The return of the true disks broke what it had written since, so it reported a lost stripe.

**Fix** The latest such copy is the witness. When a directory accounts for it, or a stream's later directory is gone, `recover` looks at each stream that has run on, and whose earlier directory is back:

| The stream's later history | What happens |
| --- | --- |
| is broken, and no log has run on | The stream goes back to the true disks. Its pointer names the later directories, so that they are no witnesses. |
| is whole, or a log has run on | The logs that have not run on stay in doubt, since the stream may lack their last entries. |

While a log has such a witness, a stream's repair keeps the earlier directory.

**Test** `LaterBlocks.KeepALogWithStreamsClosedOnlyUntilTheTrueDisksReturn` failed before. Its steps passed with 48 pairs of seed and owner, on `3x` and `rs(4,2)`.
`LaterBlocksOfOneOwner.LeaveADoubtIfAStreamStillRunsOnFromThePast` holds the limit, and `returned_disks.pml` checks the rules.

**Wrong guesses** That the witness alone would do. That every stream which has run on is suspect: most do so rightly, between the return of the true disks and `recover`.

**Options** Streams could wait while any log is in doubt. But they may have run on before the doubt arises, and one log's doubt would close all the others.

**Cost** The pointer has a new field, from level 3. Below that, such a stream needs `accept-loss`, which then drops nothing. `recover` reads a few more copies of a log that it doubts.
