# `SCAN` missed the keys of a node whose address another had taken

**Found by** a model that [tested scans](../testing-time-and-scans-0.5.0.md).

**Showed** A client scanned three nodes of four. The fourth was drained, evicted, and replaced by a node of another name at its address. The scan there ended cleanly, and the client had 285 of 400 keys.

**Cause** A log's record names its former owners, but a slot map names addresses.

**Fix** A node also scans the logs of every member whose record has its client address. An evicted member keeps its record.

**Test** `test_a_scan_misses_nothing_though_a_node_of_another_name_replaces_its_last`, which failed before.

**Then** The first node could live on at another address, and no record had its old one. From level 4 a member's record keeps the addresses that it has had within the hour, measured in etcd's revisions like a log's former owners. Before that, a node's restart makes its logs' owners unknown, so the scan is refused.
Keeping them for good would need no revisions, but every reuse of an address would repeat keys for ever.
`test_a_scan_misses_nothing_though_its_last_address_goes_to_another_running_node` was an expected failure.
