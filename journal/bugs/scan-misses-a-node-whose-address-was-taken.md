# `SCAN` missed the keys of a node whose address another had taken (partly open)

**Found by** a model that [tested scans](../testing-time-and-scans-0.5.0.md).

**Showed** A client scanned three nodes of four. The fourth was drained, evicted, and replaced by a node of another name at its address. The scan there ended cleanly, and the client had 285 of 400 keys.

**Cause** A log's record names its former owners, but a slot map names addresses.

**Fix** A node also scans the logs of every member whose record has its client address. An evicted member keeps its record.

**Test** `test_a_scan_misses_nothing_though_a_node_of_another_name_replaces_its_last`, which failed before.

**Open** If the first node lives on at another address, no record has its old one, and the scan is still short. A member's record would have to keep former addresses for an hour.
`test_a_scan_misses_nothing_though_its_last_address_goes_to_another_running_node` is expected to fail.
