# A byte-order mark in the authority's file locked etcd

**Found by** a model testing everyday set-ups.

**Showed** After `ca.crt` was saved on Windows, `config check` passed, but etcd refused every node from its next start. A mark in a member's certificate or key made etcd exit. No error named the file.

**Cause** OpenSSL reads past the mark. etcd's reader skips the whole block behind it.

**Fix** etcd gets a copy of the authorities as Harbor read them. It must go on reading its own pair in place, to notice a renewal, so `harbor etcd` and `config check` refuse a mark there by name.
`certs trust` compared files byte for byte, and so took the cluster's own authority for a peer's once that was saved with other line ends. It now compares certificates.

The cluster's file was tried in 29 forms, and a peer's authority in 11. Each was read rightly, or refused with the cause.

**Test** `test_etcd_surroundings.py`, whose tests of marks failed before.

**Wrong guesses** None.

**Cost** None.
