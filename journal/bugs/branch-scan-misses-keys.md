# A branch's scans and watches ignore moves

**Found by** a model testing the clients.

**Showed** A client read a branch's slot map while a node restarted. After that node's return, three scans ended cleanly with 327 of 400 keys. In one run, a watched transaction ran unchecked after its log had moved.

**Cause** Only the cluster's own ports told each other of [scans](second-scan-on-a-connection-misses-a-move.md) and [watches](library-sends-a-watched-transaction-elsewhere.md).

**Fix** Those calls name a branch, and `FellowPorts` gives each to that branch's port.

**Test** `test_a_scan_of_a_branch_fails_with_an_outdated_slot_map`, which fails without the fix. The tester's script now passes. No test has a branch's watches.

**Cost** A branch gives the same needless errors around a move as its cluster does.
