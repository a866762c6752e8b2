# A power cut from which m holders stay away

**Problem.** The audit's `blackout` round cut DR's power and left four hosts off. One landing stream had a torn last stripe, its takeover waited for
those hosts, and so did all 8 logs. A standby that has lost only m nodes could not be promoted.

**Cause.** Of 16 holders, 12 answer. A stripe decodes from 10, and may be dropped once 7 lack it. With 6 to 9 blocks it is neither. The same
answers come from a committed stripe whose other holders are off or have forgotten it, so no rule at takeover is both safe and prompt
([03-takeover](03-takeover.md)). The writer has to leave more evidence.

| Option | Verdict |
| --- | --- |
| Count holders that are off as lacking it | One forgetful disk then loses a confirmed write that four intact ones hold. Not built. |
| Have each disk prove that it was not rolled back | A disk that went back to just before the stripe is, bit for bit, one that lost power then. Not built. |
| Ask the source what had receipts | After a disaster there is no source. Not built. |
| Open the logs that cannot be in the stripe | Parity alone may be left of the part that names them, and under load nearly every log is in it. Not built. |
| **A trailer:** rely on a stripe only once an empty one is committed after it | If 7 lack the trailer, nothing relied on the stripe. Decides every case, at a second round. |
| The next stripe as the trailer | A receipt would wait for the next tick, 5 to 15 ms. Not built. |
| **A shorter code:** RS(6,8) on the same holders, still committed on 14 | Six blocks decode, and with five or fewer 7 lack it. Decides every case in one round, at 2.7 bytes for each instead of 1.6. |

Both are built. With trailers everywhere (4cd26ef), in turns with the build before, on five cores of a busy machine at 40,000 writes a second in 8 logs:

| Two runs of 8 s | Before | Trailers everywhere |
| --- | ---: | ---: |
| DR's synced blocks | 22,500; 25,100 | 41,800; 53,000 |
| DR's mean commit, ms | 2.3; 2.6 | 3.0; 4.8 |
| DR's CPU, s | 6.9; 6.9 | 6.8; 10.0 |

Another model measured 21 and 39 µs of DR's CPU a write, at a lower rate.

**Chosen:** the shorter code for landing streams, which commit often and keep their bytes for seconds. Trailers for a standby's logs and directories,
which commit seldom or in large stripes, and must stay at 1.4x. `takeover.pml` checks both (`SHORT_CODE`, `TRAILERS`), and that each ends with m holders
silent and none evicted. The old round, unchanged but for a retry of `status`, then found no waiting log in ten power cuts with trailers everywhere,
and so could not go on. [Its successor](test-changes.md#torn-stripes-and-two-restored-tests) passed with that build and with the chosen one.

## What is left

A takeover after all holders restart is prompt, with m missing, only if k > m and one of the two measures is in use.

- **A primary on `rs(10,4)`** has neither, since its clients would wait for a trailer. A log waits if its own last stripe has 6 to 9 blocks in reach.
- **`3x` cannot be helped.** Three holders commit, so two that forget and one that is off can hide any number of stripes, trailers included.
- **Below full width** a torn stripe that decodes is shown, and etcd keeps it if it has at most 256 KiB. A landing stripe may have 1 MiB. If such a one has only
  6 blocks and a further disk is lost, the stream's logs wait, for the missing nodes or for `accept-loss`.

## Found on the way

- While a grant was revoked, a read could still collect an entry that had landed late, without a receipt. It was shown and marked as committed, though no heir would have looked for it.
  Nothing is absorbed now once the grant is drained. That was found by writing an assertion; a directed test then left the log waiting for `accept-loss`.
- An heir left the old directory and spare extent to the sweep, and a former owner its last deletions. With handoffs every few seconds, 3 seeds of 10,000 never came clean.
- An entry that was never committed can be shown below full width, and is then remembered only by etcd. The manual did not say so.

**Wrong guess:** that one mechanism would do, since landing streams are few. Their commits are most of DR's messages.

## Can `3x` be helped?

A model that wrote none of this tried to refute the claim above. **It holds for a commit on three holders, and not for `3x` as such.**

Let a commit need c of n holders, of which f may forget it unawares, and let o stay off. A committed stripe can be lacked by n-c+f holders, so only more than that may drop it.
Only n-o answer. So a takeover is safe and prompt exactly if c > f+o. With c = 3 and f = 2, not one may be off, whatever the stripes say. But c is the writer's choice.

| Option | Verdict |
| --- | --- |
| **Commit the open extent on five holders,** and keep three once it is sealed | Works. Any one block decodes, and three that lack it may drop it, with two off. It is the shorter code's idea, and takes one round. It needs five nodes up, and two thirds more bytes for each commit. [Built](bugs/3x-log-waits-after-a-power-cut.md), with a sixth that may be late. |
| Commit on three, and then a trailer on five | Works by the same count, with small blocks on the other two, at a second round. Not built. |
| Commit on all four of today's holders | Bears one that is off, by the same count. No late holder could then be passed over. Not built. |
| A mark in etcd before each reply | The only way on three nodes, where it would gain only reads. Writes would stop whenever etcd does. Not built. |
| Count a holder that is off among the two that may forget | Prompt, but two disks that went back and one that is off would then give a false nil, with only m blocks lost. A weaker promise. |

`takeover.pml` with `K=3 M=2 SHORT_CODE RECOVERERS=1` is the first option: five holders, a commit on all, and one block to decode. No property fails in 1,189,948 states,
and it must finish with two silent and none evicted. In a copy that asks the same of three and of four holders, `not_stuck` fails. The other options were only reasoned about.

So the wait is inherent on three nodes that commit without etcd. Elsewhere it remains only where the writer lacks the nodes for such a commit. It costs time, and no data unless the operator evicts a disk that had the stripe.

## Power that fails unevenly

Survivors cannot tell a slow power cut from single failures, so they opened ever narrower extents, and the last one could do without no holder.

| Option | Verdict |
| --- | --- |
| Put off every narrower extent | Writes would wait whenever one of six nodes dies. Not built. |
| Wait while the view shows half or fewer up | Dying nodes mark nobody down, so the view is too old. `TRUST_VIEW` fails in `narrowing.pml`. |
| Wait while half or fewer are alive, and nothing else | Three attempts on dead nodes still led to an extent with no extra holders. `DEAD_IS_LATE` fails. |
| **That, and a late holder counts only if it answers a ping** | Holds from ten nodes, where any majority has six. `N=9` fails. |

`PowerCutOfMany` cuts 10 to 16 nodes, 2 ms to 1 s apart, and leaves the last two off. Logs waited before, and now all 24 runs open every log.
A site in two or three failure domains is still narrowed if they fail in turn, since losing one domain must not stop writes.
