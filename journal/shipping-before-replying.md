# Shipping before replying

**Problem.** An owner held an acknowledged write for up to 16 ms before it shipped it, so one stalled machine stranded writes for as long as it stalled.
[A study](shipping-without-the-owner.md) found that this, more than the link or the standby, sets the worst log's lag.

Three forms were built. **The first was kept.** Commit 61e1b75e has the other two, behind `mirror.lander_ships` and `mirror.lander_rescues`, and the next commit takes them out.

| Form | How it works |
| --- | --- |
| **Owner** | A commit's replies wait until the shipper has handed its batch to the network, and then for two turns of the loop. |
| Lander | Each batch has a waybill. The primary's lander ships all of a record in one message before it confirms, hedges by itself, and sends the owners their receipts. |
| Rescue | The owner ships in rounds, as before. The lander keeps each batch, and ships it if no later waybill has said within 32 ms that the owner did. |

## What the first gave by itself

One run each of the study's script, on ten cores of a busy machine, with the data in memory:

| | 69cca767 | The owner ships first |
| --- | ---: | ---: |
| Exposure when an owner stops for 250 ms: median, worst of 16 | 155, 292 ms | 19, 25 |
| When it is killed | 107 to 143 | 16 to 23 |
| Keys that DR lacked after all primary nodes were killed at once | 199 to 385 | 0, 0, 0 |
| Write p50, p99 | 12.8, 49.1 | 13.1, 46.1 |
| Link bytes a write | 54 | 60 |

## The three side by side

`bench/stall_lag.py healthy owner disaster` on a quiet 32-core machine, in turns, with one build: 10 + 18 nodes and 28,000 writes a second. The runs on the disk were healthy only.
The short tick is the default, which is 2 ms while commits are quick, and stretches on a disk. The long one is `log.commit_interval = "8ms"`. Each cell has the second and third runs.

| Data, tick | Form | Exposure p99 | Worst when an owner stops | Write p50 | Write p99 | DR's µs a write | Link bytes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Memory, short | Owner | 26, 27 | 28, 29 | 2.8, 2.4 | 7.1, 5.7 | 47, 48 | 90, 91 |
| | Lander | 26, 27 | 29, 29 | 2.7, 3.4 | 6.9, 9.2 | 47, 56 | 73, 83 |
| | Rescue | 39, 40 | 55, 52 | 2.5, 2.3 | 6.4, 4.8 | 32, 28 | 73, 75 |
| Memory, long | Owner | 26, 26 | 28, 29 | 6.3, 6.3 | 11.1, 10.9 | 42, 47 | 59, 69 |
| | Lander | 27, 25 | 26, 27 | 6.5, 6.7 | 11.1, 11.7 | 50, 43 | 76, 54 |
| | Rescue | 37, 36 | 50, 55 | 6.1, 6.2 | 11.0, 10.8 | 28, 26 | 58, 53 |
| Disk, short | Owner | 27, 27 | | 4.5, 6.4 | 10.9, 11.8 | 50, 43 | 84, 61 |
| | Lander | 26, 26 | | 5.8, 6.8 | 11.5, 12.3 | 48, 47 | 79, 76 |
| | Rescue | 38, 38 | | 4.2, 6.3 | 10.6, 11.8 | 30, 32 | 61, 65 |
| Disk, long | Owner | 27, 27 | | 7.4, 7.5 | 12.5, 12.5 | 50, 47 | 74, 58 |
| | Lander | 27, 27 | | 7.4, 7.5 | 12.5, 12.5 | 51, 56 | 63, 77 |
| | Rescue | 38, 38 | | 6.8, 6.9 | 11.7, 11.9 | 33, 34 | 78, 79 |

When all primary nodes were killed at once, DR lacked nothing in 18 tries of each of the first two forms. With rescue it lacked 64 to 448 writes in 17 of 18.

- **The first run was worse,** since its host withheld a seventh of the CPU. Exposure p99 was 30 to 33 for the owner, 26 to 34 for the lander, and 37 to 50 for rescue. Write p50 with the short tick in memory was 8.6, 4.6 and 2.4, in the order that they ran.
- **The link's bytes are a poor comparison.** The build had an early form of [second copies](second-copies.md), which a stall turns on for seconds. That is the likely reason why like runs differ by 20 bytes, and it adds to DR's CPU too.
- No form but the first ran on separate machines. [It did](where-the-time-goes.md), with other changes.

## Why the owner

- **The lander gains no exposure.** In both forms the batch leaves before any reply does. What a lander ships beyond that was never acknowledged.
- **It saves DR no CPU.** The study expected that of its one message. But DR pays for commits, and a pace at DR's lander bounds those whoever ships.
- **It saves some bytes at short ticks,** and those matter only on a link with no room, where rounds save more. At scale it would also need DR's grants to follow the primary's streams, and not its nodes.
- **It covers only batches that commit in a stream.** At full size over half of the bytes went to logs' own stripes, so the owner's form is needed anyway.
- **It costs six rules,** and each read must wait for the batch under way. It would also keep a log from having two batches under way until the model allowed that.

Rescue is the cheapest, but misses two targets: a healthy exposure of 30 ms, and no loss when the whole site dies.

## What shipping first needed

- **A gate that cannot wait for the peer.** A shipper holds `Departures` only while it waits for a commit, or for a thread that compresses. It lets go before a round, a rate limit, a full window or a read of old entries.
- **The pace moved to the receiver.** A source used to space its batches. Now DR's lander leaves 5 ms between commits, and a sink its usual pace. What waits there has left the primary, so a disaster does not lose it.
- **A way back to rounds.** Small batches compress badly, and each has its headers. `LinkRoom` takes a standing delay for a full link. Under a cap of 64 bytes a write, one run on a busy machine took 56. A node whose commits are as rare as rounds ships first regardless.

In that run the write p50 was 11.4 ms under the cap, 11.5 with a round trip of 300 ms, and 11.9 with the link cut. The p99 was 37, 50 and 42.

## Faults, and planted bugs

`waybills_test.cc`, in that commit, has the study's races for both forms, but for a stream whose last stripe is unsure or lost, a grant that DR voids, and an owner that rests below full width.

Each rule was then taken out in turn.

| Planted bug | What the simulator said |
| --- | --- |
| A lander ships before its commit; or though an heir closed the grant meanwhile | A fork, for each |
| An owner ends its grant; or calls it spent, with a billed batch under way | A fork, for each |
| A read; or a question for the log's end, does not wait for that batch | The primary lacked what DR had shown |
| A probe does not wait for it | **Nothing.** By reading, a sink that holds the end it was asked about is never taken for a fork. |
| Replies do not wait for the shipper, in `shipping_first_test.cc` | A lost write, in two of its three cases |

The measurements are from before that commit was rebased on the relays, and the tests from before it was rebased on the cheaper reads. Its landers pass no base to a relay.

## Wrong guesses

- That trying again whether a link has room is cheap. In the simulator, with a tenth to spare, each try built 400 ms of queue, which took seven seconds to work off. So the pause between tries grows fourfold, to a minute.
- That a test which cuts the power once the client has its answer checks the gate. It passed with the gate taken out, because the simulator ran a few more events first. It now stops at the event that answers.

## What stands in the way

- **Exposure is within 7 ms of the link's 20.** The rest is the lander's pace and one commit.
- **DR takes about 1.5 times the CPU** at this small size, since a stream commits two or three times as often. A longer pace would trade that for exposure. On the fleet's slow hosts landers already committed back to back.
- **A peer with a rate limit still gets rounds,** however high the limit. Its turns have no burst, so the second log of a tick would wait.
- A batch above 64 KiB takes several turns to write, and the replies wait for only the first. One above 512 KiB may be split, and they wait for its first part.
- What is written to the link is only in the kernel. If a packet is lost and the machine dies too, the write waits for an heir.
