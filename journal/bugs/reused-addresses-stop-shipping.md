# Shipping stopped for good when restarted nodes took each other's addresses

**Found by** a model testing everyday faults.

**Showed** With host names, after a rolling restart of the standby, some logs answered "not open on this node" until the primary's nodes restarted.

**Cause** A dial uses the name's last answer, so that a silent name server stops nothing. A fellow node answered there. The connection was kept under the name
until it was idle, which the retries prevented.

**Fix** A failed call has its connection's name looked up again, at most once a second. A connection to an address that its name has left takes no new calls.
Looking up every name in use on a timer would cost a site of 600 nodes tens of thousands of lookups a second, and a wrong node can only refuse.
Connections to etcd check the host's name in the certificate, so they cannot reach a fellow member by mistake.

**Test** `test_shipping_follows_nodes_that_restart_at_each_others_addresses`.

**Wrong guesses** None.
