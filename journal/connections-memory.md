# What a connection holds

## The problem

[9,900 pipelining connections](bugs/many-pipelines-pass-the-memory.md) took a node to 1,666 MiB of its 1,024, though the clients' budget is 256. A connection held four things that the budget did not bound.

| What | Each | Now |
| --- | --- | --- |
| The allowance, which is always granted | 64 KiB | Half of the budget divided by the connections, from 4 to 64 KiB |
| The read buffer, parked in a pending read | Up to 64 KiB | One for the whole loop. A connection waits for its socket to be readable, and then reads what its window has room for. |
| The parser's spare room | Up to 128 KiB | 2 KiB, once it has nothing buffered |
| Asio's TLS stream: two buffers of its own and a pair of OpenSSL's | About 17 KiB each | None. OpenSSL reads and writes the socket, a whole record at a time. |

## The options

- **Charge the buffers and keep them.** A pending read cannot give its buffer back, so idle connections would fill the budget for good.
- **A small buffer for the pending read, and a second read for the rest.** It costs two more system calls for every packet over 2 KiB, and leaves TLS as it was.
- **Fewer connections with less memory.** That breaks the documented 10,000.
- **Wait, and then read into a shared buffer.** Chosen. It costs a client that awaits each reply one `epoll_ctl` a request.

Only the last was built.

## Results

On a machine that was busy with other work. The four changes were measured only together.

| What | Before | After |
| --- | ---: | ---: |
| Peak with 9,900 pipelining connections, MiB; two runs and ten | 1,609 and 1,666 | 490 to 698 |
| Writes in those 15 s, millions | 3.4 and 5.3 | 2.8 to 5.9 |
| Runs in which a healthy node was marked down | 1 of 2 | 3 of 10 |
| A TLS connection, of 3,000, in KiB: after its login; idle after one pipeline | 75; 163 | 19; 19 |
| The loop's CPU for an `ECHO` of 170 bytes, in µs, from 50 connections; three runs in turns | 9.2 to 9.6 | 8.9 to 10.5 |
| The same in pipelines of 200 | 0.23 to 0.30 | 0.23 to 0.29 |
| With TLS | 14.4 to 15.1 | 14.1 to 15.5 |
| With TLS, in pipelines of 200 | 0.65 to 0.69 | 0.59 to 0.70 |

## What failed

The guess was that a node is marked down because its pings wait behind thousands of ready connections. So connections got a slice of 5 ms in each turn of the loop, and the rest waited in a line.
In three runs each, in turns, a health check beside that load took a median of 11 to 13 ms with the slices and 20 to 23 ms without, but at worst 123 to 311 ms against 136 to 221.
The loop was never stalled for long, and no node was marked down in those runs, so the change was dropped. Why one was in the three earlier runs is not known; the machine had about twice as much work as cores.

## What is left

OpenSSL's 19 KiB for each connection is still charged to nobody: 185 MiB at 10,000. `clients.max_connections` bounds it.
