# TCP on a real link

**Problem.** The link of `harbor up` is a proxy, so TCP never met loss, a small MTU or a long round trip in any test. A model joined two network namespaces with a wire that did, and found these.

| On 0.4.1 | Result | Now |
| --- | --- | --- |
| Reno, 40 ms, one packet in 1,000 lost, and a log of 2.8 MB/s | 15 and 17 s of lag after 30 s. Under 1 s on BBR. | At most 0.3 s |
| Packets over 1,400 bytes vanish | Nothing is shipped. Harbor dropped each connection at 3 s, just before Linux would try smaller packets. | Current within the 20 s of the run |
| The same | `status` showed 5 to 10 Mbit/s, while 0.1 to 0.2 crossed. | 11.6, while 12.5 cross with headers |

The last column is one run each, on crowded cores.

## Decisions

- **BBR** is asked for on each connection that a node opens to a peer. Several connections for a busy log would also help Reno, but its batches would then overtake each other. That was not built, so a host that refuses BBR gets only a note in `status`.
- **Small packets.** Two connections must stall within 15 s, each on a packet larger than any that it had delivered. New ones then use segments of 1,024 bytes, for as long as any such connection is open.
  Waiting for Linux's own probing would need a setting on each host, and would slow the recovery from every cut. A wrong guess costs about 2% more bytes.
- **A long round trip.** A dial was given up after 1 s, so no connection could be made over a longer one. It now has 2 s, and Linux's first retry keeps the tries a second apart. A completed dial counts as a sign of life, since TLS takes as long again.
- **TCP's pause between tries** is limited to 1 s where the kernel allows it. It doubles, so after a cut of 2 s the next try came at about 3.6 s.
  With 27% to spare, DR was current 14 s after such a cut, against 16 s without the limit and 18 to over 24 s on 0.4.1. The link alone needs 7.4 s. One run each.
- **The link's rate** counts only bytes that the peer has answered.

`testkit/testbed/wan.py` is such a wire, and `test_real_link.py` uses it. It is written in Python, so it is for faults and not for speed.

## Slow messages

With 500 ms added to every message, within the sites too, a standby's log did not open in 120 s. A study blamed the fixed 2 s of a call to a lander.
With that limit unchanged, the log now opens after 21 s, and at 700 ms after 32 s. The likely reason is that the lander's proof of ownership [no longer waits twice](bugs/two-paused-nodes-stall-other-reads.md) for late holders, but that was not traced.

## A round trip of over 2 s

A dial was given up after 2 s, a connection with bytes in flight after 3 s, and a silent one 1 s after a ping. Each now lasts three round trips if that is longer, as TCP timed its own handshake.

The trouble is the first dial, since only an answer tells a long link from a cut one. Dials that wait ever longer would notice the end of each cut later.
So a dial is still replaced after 2 s, but one in each 2 s is kept open for 10 s more, only to be timed. A pair is now founded and ships at 2.2 s, in `test_real_link.py`.

## Left

- The first answer on a new connection needs three round trips, and is awaited for 8 s. So by reading, a pair does not work beyond a round trip of 2.6 s.
- A path that drops the packets of TLS's handshake, or only those of replies, is not noticed.
