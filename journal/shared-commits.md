# A primary commits in landing streams

**Problem.** A commit cost 800 to 970 µs whatever it held, found by varying the tick, and each log made its own. At 5,000 writes a second a node, that was a quarter to a half of a primary's CPU.
It also ruled out several logs a node. A promoted site paid two rounds of 16 messages for each commit.
A study emulated sharing by using fewer logs, and got 11 to 14 µs a write on the primary. It had no hop to the stream, and fewer nodes that wake.

## What each change gave

One build (bf77e42) with switches, on an idle 32-core machine: `bench/targets.py cpu mixed --seconds 8 --fill 0.02 --no-check`, and `light` for 4 s. One run each.

| | Primary's µs a write | Write p50; p99, ms |
| --- | ---: | ---: |
| Blind, own stripes | 42.8 | 7.6; 17.9 |
| Blind, streams | 32.6 | 7.7; 18.9 |
| The same with a 4 ms tick | 43.3 | 5.4; 19.2 |
| Mixed, own stripes | 81.5 | 7.0; 28.2 |
| Mixed, streams | 59.7 | 5.5; 24.3 |
| The same, with the tick stretched for jobs that fetch too | 49.2 | 8.6; 25.9 |
| One log at 5,000 a second: own stripes, and then streams | | 1.9; 3.7, and 2.2; 6.8 |

A lone client made 1,284 writes a second in own stripes, and 896 through a stream.

A later build, on another such machine and again once each, took 33.1 µs blind at a p99 of 22.5 ms, and 47.8 µs mixed at 34.8 ms. DR took 11.9 and 13.7.
Its lone client, back in own stripes, made 1,225 writes a second. One log at 5,000 a second had a p99 of 6.7 ms with no stream, so the last row's p99 says little.

## Failover

That build, with `bench/targets.py kill pause --fill 0.02 --no-check`. A kill's figure is the worse of two, and each pause was made once.

| Victim | Worst lag, ms: killed; paused | From the mark in etcd until the log opens, ms |
| --- | ---: | ---: |
| An owner, with own stripes | 201; not run | 40 to 41 |
| An owner, with streams | 190; 573 | 38 to 45 |
| An owner that is a lander too | 267; 617 | 117 to 144 |

Collecting from a live lander takes 1 ms. The last row misses the aim of 200 ms, and was 277 before the takeovers overlapped.
In two of its three cases the heir waited 50 to 70 ms for the stream's sealed extents to be read and unpacked. In the third, the stream's own search took 80 ms, for a reason not found.
The unpacking has since moved to other threads. On 92827a89 the log still opened after 109 to 189 ms on an idle machine, and the worst lag of three kills was 337 ms.
In three traces on a busy one, the heir waited 22 to 52 ms for the stream, mostly while its open extent was searched. Its sealed ones took up to 14.

## Choices

A standby's landers already committed many logs in one stripe, so a primary uses the same streams, grants and requests. Its owner is the source too, and that changed these answers.

| Question | Chosen | What lost |
| --- | --- | --- |
| What does a grant cover? | All that one owner writes. | One term, as on a standby. A primary starts a term at each change of its clock, and each would have paused writes. |
| Where is a stream's fence kept? | In the lander's memory. A new lander has every grant closed, and opening one takes a proof of ownership. | Records in the stream. An heir would wait for a commit, and below full width could make none. |
| What if no stream answers? | The log's own stripes. | Waiting. With the fallback, no change of a grant needs care for the writes in flight. |
| How does a grant change streams? | It ends, and another is made. | Editing its list: fewer edits, but two more states. |
| Does an heir keep the grant? | Only if it serves just reads, and then it takes nothing more from the streams. | Absorbing late batches, as a standby does. A later heir may have written over them (`ABSORB_LATE`). |
| How does a log learn of a stream's loss? | The stream's directory keeps the epoch of its last loss, and a grant keeps the epoch that it began in. | Voiding grants in memory. A standby gets such entries again from its source, and a primary cannot. |
| When is a stream passed over? | While a message to it is overdue. | For a second after each late answer. That would split the senders, and double the commits, whenever the disks stall. Not built. |
| An owner and its lander die together | The stream's takeover answers heirs once it has found its end. An heir stores what it gets, so a torn stripe does no harm. | Closing the streams while the log's own extents are read. `CLOSE_FIRST` loses a write. |

`own_grant.pml` came before the code. No property fails in its four searches, and each of 15 weakened rules loses a write.

## Wrong guesses

- **That commits were most of the cost of a tick.** With streams, halving the tick still adds 11 µs a write, or 430 µs for each node's tick.
  Most of that is waking, reading the clients' sockets and answering them. The profile is flat: the kernel has 41%, of which switching tasks is 11 and sending 12.
- **That streams cost a lone client little.** The hop took 30% of its rate, so on `3x` its writes now go to the log's own stripes.
- **That each log could judge its own load.** With a tenth of a node's writes, it often sees none during four commits in a row, and takes its clients for ones that await their replies. This was reasoned, and not timed alone.
- **That what follows a log's sure stripes is all that an heir needs.** Below full width the last stripe may only seem unsure, and the streams have then freed it. Another model found that by reading the code.

## Not done

On one machine all nodes' ticks coincide, so a stream commits about once a tick. On separate machines they do not, and a shared stream then commits back to back.
With a random phase for each node, a blind write took 38.5 µs instead of 33.1. A receipt could tell the sender the lander's phase, which would win that back. Nothing here was measured on separate machines.
