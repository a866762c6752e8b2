# A ring that lacked a key was changed, and then deployed over the latest

**Found by** a model that played two operators, each with a copy of the ring.

**Showed** One had added key 3 and deployed it. The other's `keys retire 1` succeeded on a ring without it, and said to replace every copy of the ring. The first then took key 3 into use, and the second's deployment left it only in the nodes' memory and the first one's copy.
`keys rotate` and `keys rewrap` changed such a ring too.

**Cause** The ring was compared only with the key in use, and a key that is deployed may come into use at any time. `keys rewrap` compared nothing.

**Fix** These verbs refuse a ring that lacks any key that an answering node has. So `keys rewrap` now needs the cluster.

**Left** Harbor does not deploy, so a ring can still fall behind between the command and the copying. `harbor status` warns if a node's ring lacks the key in use, cannot be opened, or differs from another node's. It needs no key for that, so only `keys status` compares them with the operator's ring. A node's own status page does not ask, since each look makes every node read its ring. `keys unretire` compares nothing, since it must work before `recover`.

**Test** `test_a_ring_that_lacks_a_key_of_the_nodes_is_not_changed` and `test_status_warns_of_a_stale_ring`.
