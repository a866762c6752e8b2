# A founder went on beside a silent node

**Found by** a model that read the code. The simulator then showed it.

**Showed** etcd and three of five nodes of a primary with no peer were emptied. The other two had data, and were silent. After 15 s the three founded an empty cluster, and served it.

**Cause** The wait for a silent node had a limit, so that a new cluster could start without some of its machines.

**Fix** A primary waits without a limit, and its nodes name the silent one. Each try waits longer, up to 8 s, so that busy nodes are heard. A standby keeps the limit, since it serves only what it is sent.

**Wrong guess** That a primary with a peer could keep the limit too. A model testing real processes emptied the peer as well, which then vouched for the new cluster.

**What remained in 0.4.1** A node that refused the connection was passed over, and so were a few silent ones in a site of over 32 nodes. A standby that had been promoted was founded anew after 15 s, since its file still said standby.

**Second fix** [No log is made until every node in the file has joined](../doubts.md#founding), in either role.

**Test** `Founders.*` and `Refounding.*`. `Founders.WaitForNodesThatRefuseConnections` was expected to fail before.

**Cost** A new cluster does not start while a node in its file is off. The operator starts that, or takes it out of the file. The simulated operator does so too, since seed 2010059 destroys a machine before the founding.
