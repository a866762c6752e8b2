# Measuring lag from the clients

**Problem.** The figure that matters is the age of the oldest acknowledged write that no watermark covers, every
10 ms. A reply to a write carries no position, so the client has to learn separately what is covered, and any delay
in learning it is added to a lag whose floor is 40 ms.

**Options.**

- One `HARBOR.WAIT` after another on a connection. Not built: a write acknowledged just after one probe starts waits
  for that probe and then for a whole second one, so lag reads up to twice its size.
- Overlapping waits, each on its own connection. This is all that Valkey and Kvrocks allow. It needs a connection
  for each probe in flight: 101 for each log at 10 ms, which is 40,000 at 400 logs.
- A long poll for each move of the watermark, which also returns the log's last position. Positions are dense and a
  connection's writes are in order, so if `s` writes were acknowledged when the log ended at `P`, a watermark `W`
  covers at least `s - (P - W)` of them. It needs one connection for each log, and a new command.

**Measured** with 4 logs at 20,000 writes a second, in two turns of 4 s each. The machine was shared, at a load of
about 80 on 32 cores, which moved the second turn by more than the methods differ.

| Probe | Worst log's lag, p50 ms | Lag per write, p50 ms |
| --- | --- | --- |
| Long poll | 59.9, 72.7 | 56.8, 68.6 |
| Waits every 2 ms | 64.0, 71.7 | 60.9, 69.6 |
| Waits every 10 ms | 67.6, 78.8 | 64.0, 75.8 |

**Choice.** The long poll for Harbor, and waits for the peers, every 2 ms where lag is compared. The bound is tight
only while one connection writes to the log: with three benches on the same logs at once, the long poll read 79.9 ms,
the same as waits every 10 ms, and waits every 2 ms read 76.8 ms. So the clients of one run divide the logs among
them, and never share one.

## The generator

Each connection's requests are a numbered series, with keys and values derived from the number. A backlog is then a
counter, and a record of 4.5 million writes took 7 KB. A key must fall in its log's slots. Trying random keys would
cost 400 tries at 400 logs, and hash tags would change the keys' shape; but the slot is a CRC, so three final
characters from a table steer a key to any slot.

Against eight Valkey shards, on the same shared machine, it used 0.7 µs of CPU for each write when saturated, 2.5 µs
at 100,000 a second, and 1.0 µs for each key read back.

**Wrong guess.** One pipelined connection looked enough for every server. Valkey with `appendfsync always` took only
79,000 of an offered 100,000 writes a second over it, so the comparison gives the peers many connections.
