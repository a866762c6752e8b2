# The transport between nodes

## Problem

A commit on the standby is 14 calls and 14 replies, all under TLS, so messages decide the CPU time per write. Repair
moves ten bytes for each one rebuilt over the same loop, and must not hold commits up. Failure detection acts at once
on a refused connection, so silence must never be reported as a refusal.

## Method

`ninja -C build rpc_bench && build/rpc_bench`: two loops in one process, over loopback, on an AMD EPYC virtual
machine. CPU time covers both ends and the kernel. The machine was shared (load average 25 to 35 on 32 cores), and
runs differed by up to 2x, so only large gaps mean anything. Rows marked "one core" are medians of three runs under
`taskset`. The last row is one run of each, with a core for each end.

## Asio's TLS stream, or OpenSSL directly

Both were built, under the same framing and the same one write per loop turn. Asio's version is commit 71835bb. It
moves at most one 16 KiB record per system call. Ours gives OpenSSL memory to read and write, and moves a burst.

| | Asio's stream | Direct, 256 KiB a turn | Direct, 64 KiB a turn |
| --- | --- | --- | --- |
| CPU per 200 B call, 1 at a time, one core | 43 µs | 34 µs | 36 µs |
| CPU per 200 B call, 64 at a time, one core | 3.0 µs | 2.4 µs | 2.7 µs |
| CPU per 16 KiB call, one core | 93 µs | 56 µs | 47 µs |
| CPU per 1 MiB call, one core | 3.8 ms | 1.8 ms | 1.7 ms |
| A commit call beside saturating repair, p50 / p99 | 0.14 / 0.47 ms | 1.35 / 2.1 ms | 0.35 / 0.79 ms |

We chose the last column. It halves the cost of calls from 16 KiB up, and an idle connection holds no buffer. With a
core for each end, the gap for 1 MiB calls was smaller: 3.1 ms against 4.0.

Wrong guesses:

- We expected Asio's stream to lose clearly on small calls too. The gap is within the noise. In a profile of single
  small calls 62% of the time is in the kernel, and 12% in OpenSSL. What matters is batching: 64 calls in one turn
  cost a thirteenth each.
- We thought that separate connections were enough to shield commits. The loop is shared too, and a commit waits for
  a bulk burst at each end, in each direction. Asio's small steps were ten times better at this than our first
  version, which is how we noticed. A burst of 64 KiB won most of that back at no measurable cost.
- A new connection cost 8.5 ms of CPU. The profile showed 68% in generic elliptic-curve code for the key exchange,
  which we had left at the library's default. Naming X25519 made it 2.0 to 2.5 ms.
- `SSL_want_read` looked like a cheaper `SSL_get_error`. It stays true after a fatal error in the handshake, so a
  caller that sent garbage was kept for 10 s. The test passed, slowly; it now checks that the close is prompt.

## The loop

Asio's timers can cost a system call each, and nearly all of ours are time-outs that get cancelled. So timers sit in
our own heap, behind one system timer that only moves earlier. Posting a callback, waking a coroutine, and setting and
cancelling its time-out take 0.36 µs together. A round trip to the thread pool takes 8 µs on one core.

## Telling silence from slowness

After a partition TCP backs off, while a new connection would work at once. These options were reasoned, not measured:

| Option | Trouble |
| --- | --- |
| Drop the connection when a call times out | One slow handler fails every other call. |
| `TCP_USER_TIMEOUT` | It also fires on a closed window, which a capped link causes, and sees nothing behind a proxy. |
| After a time-out with nothing heard, ping, and drop after 1 s more of silence | A ping can wait behind a large message. |

We took the third, and the receiver of an unfinished message sends a sign of life every 250 ms. Calls on a dropped
connection fail as time-outs, so a slow node is not taken for a dead one. A silent address is dialled afresh each second.
