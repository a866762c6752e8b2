# harbor up with 1,000 nodes has not been shown to return (open)

**Found by** a model measuring 0.2.0.

**Showed** With 667 + 333 nodes on one machine it was still waiting after 200 s, with most cores busy, and was stopped.

**Cause** Not shown. It then also waited for landing streams, and no longer does. Its wait for the nodes has a limit of 2 minutes and a second for each process.
Smaller pairs were timed once each, on a machine with a load average near 100:

| Nodes | `harbor up`, s | Its own CPU, s | CPU of a node until then, s |
| ---: | ---: | ---: | ---: |
| 50 | 7.0 | 0.6 | 0.43 |
| 100 | 9.5 | 1.3 | 0.59 |
| 200 | 13.8 | 2.2 | 0.78 |

A node's CPU grows about as the wait does. At 200, a third of all CPU was in libcrypto, presumably for handshakes, and nearly as much in the kernel.

**Fix** None: nothing stuck or unbounded was found. 1,000 nodes were not started again.

**Test** None. It needs a machine of its own, for `bench/targets.py thousand`.

**Wrong guesses** That the polling of `harbor up` takes the cores.

**Cost** None.
