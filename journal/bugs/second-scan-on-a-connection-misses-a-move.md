# Only one of two scans on a connection hears of a move (no fix exists)

**Found by** a model testing the clients.

**Showed** Two scans shared one connection to each node, and a log moved to a node that both had finished. The first got the error. The second ended
cleanly with 321 of 400 keys.

**Cause** A node fails one `SCAN` on each connection that is older than a move. The second scan's `SCAN 0` is the same bytes, on the same connection,
as the first scan starting again.

**Fix** None can exist in the server, short of refusing `SCAN` on that connection for good. Closing it does not help, since libraries connect again
and keep their old map. `HARBOR.SCAN` carries its place in its cursor, and misses nothing. Redis Cluster gives no error in either case, and nor did
0.2.0.

**Test** `OpenBug.TheSecondOfTwoScansOnAConnectionHearsOfNoMove` is expected to fail. It cannot pass, since a correct client sends the same requests.

**Wrong guesses** None.

**Cost** None.
