# Scans ignore a slot map that a standby gave out

**Found by** a model testing the clients.

**Showed** A following user read its slot map at the standby while a primary node was restarting. After that node's return, three scans ended cleanly with 321 of 400 keys.
A host that had read such a map at the primary, and every later one at the standby, got `your slot map lacks` in 20 of 20 tries. [An earlier fix](second-scan-on-a-connection-misses-a-move.md) had caused that.

**Cause** Only the primary's nodes noted who had read a map.

**Fix** The other site reports those reads with `mirror.map_reads`, which travels as its search for the primary does.
We gave it a method of its own, so that a peer which only receives cannot make the primary's scans fail.

**Test** `test_a_scan_is_judged_by_the_slot_map_that_the_standby_gave`, which fails without the fix. Both of the tester's scripts now pass.

**Cost** A standby's node makes up to five calls a second while clients read maps there. A report is sent once. If it is lost, or comes from a peer that only receives, the primary does not know of that read.
