# With etcd lost, `recover` failed though the key had been unretired

**Found by** a model that tested key rings.

**Showed** A site was put back to disks from before a rewrite, with no etcd. `recover` refused for the retired key. After `keys unretire` it rebuilt etcd, and then failed: the logs stayed closed with `key 1-…, which has been retired`.

**Cause** A node reads its ring as it starts, and when it is asked to. `recover` does ask, but a node served that request only once it had joined, which it cannot do without etcd's contents. Joining reads no ring either, since a later key stands in for a retired one.

**Fix** A node serves the request before it joins.

**Test** `test_old_disks_are_recovered_once_their_key_is_unretired`.
