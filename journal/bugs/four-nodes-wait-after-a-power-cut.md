# A 3x site of four nodes serves nothing after a power cut if one stays off (open)

**Found by** a model that listed the documents' caveats. The manual's own example had four nodes. It now has six, as does `harbor init` on one machine, and `harbor config check` says what fewer give up.

**Cause** A commit needed three of four holders. Two of those may come back with old disks, so the three that answer could not rule out a write that only the fourth still has.

**Attempt** This was built in 99007bf5, with its tests and a Spin model, and taken out again. A log on four holders is *unanimous*: its commits wait for all four, and its pointer in etcd says so. Three holders that know the extent, and have no trace of a stripe, then drop it.
If a holder is late, the owner first takes that word back in etcd, and then commits on three. It gives the word again once the holder has caught up. `recover` drops the word, since it may come from a backup.

**Invariant** While the pointer says so, every holder has each stripe that anything has relied on.

**Where waiting is the only safe course** Say a write was acknowledged on A, B and C alone. Then A and B come back with disks from just before it, and C stays off. That is two losses, which Harbor must bear.
A, B and D are byte for byte as if the write had never been made, and so is etcd, unless every write waits for etcd. A rule that opens the log in the harmless case therefore loses the write in this one.
So a log must wait if it was doing without a holder at the cut: on three nodes, during a hiccup, or after nodes have stopped one by one. The only way out is to hold up writes for as long as a hiccup or a power cut can last.

Five holders could do without two in the same way. But a write would then wait whenever etcd and one holder fail together, which `PowerCutOfCopies.CostsNoWriteAWaitForADeadHolderOrForEtcd` forbids. By the argument above, five nodes cannot have both. They already do without one, so they are left as they were.

A client now gets the reason, with the nodes' names. Once a takeover has waited for `clients.handoff_hold`, that error comes at once.

**Why it was taken out** It opened 16 of 16 real power cuts. But an attacking model paused one node while etcd was down, and writes stayed stopped after it resumed. That breaks a promise in a commoner fault.
By reading, a standby could also give the word while its last stripe was on three holders only. And `DamagedHolders.NeverShorten...` and `ShippingByNode.TakesOneCommitARound...` passed only because the word waited for a second after a log opened. Neither was traced.

**Test** `OpenBug.ALogWaitsAfterAPowerCutOfFourWithOneOff`. For the error, which stays, `test_a_client_is_told_which_node_a_log_waits_for`.

**Wrong guesses** That a log could take 250 ms to give its word again: the sixth simulated power cut fell into such a gap. And that it could give it at once: the commit that waited had not woken yet, and so waited anew.
The test under load first demanded that all 16 cuts open. It now allows four to wait, since a cut can fall into a hiccup.

**Cost of the attempt** It needs level 3, and concerns only logs with exactly four holders. A commit syncs four blocks instead of three, and waits for the slowest, for up to about 15 ms. A later holder costs two writes to etcd.
If a holder fails while etcd is down or electing a leader, writes wait for etcd. So the death of the machine with etcd's leader now pauses every log for that election. Throughput was not measured.
