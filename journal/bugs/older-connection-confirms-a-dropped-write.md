# A wait on a connection from before a rejoin confirmed a dropped write

**Found by** a model testing the clients.

**Showed** A debit was acknowledged during a cut, and dropped by a promotion, a rejoin and a switchover back. `WAIT` on an older connection that had used no key answered 1.
`HARBOR.WAIT` on the connection that wrote got `MOVED`, and then 1 on the client's older connection to that node.

**Cause** A connection knew the cluster's former role only through the logs that it had used, and a wait was redirected before it looked.

**Fix** Each connection notes how often the cluster had dropped writes when it opened. A wait looks at that, and does so in place of a redirection.

**Test** `DroppedWrites.*`.

**Wrong guesses** None.

**Cost** After a switchover and back, each idle connection of a pool fails its first wait.
