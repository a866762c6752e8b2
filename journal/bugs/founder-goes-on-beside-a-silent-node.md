# A founder went on beside a silent node (partly open)

**Found by** a model that read the code. The simulator then showed it.

**Showed** etcd and three of five nodes of a primary with no peer were emptied. The other two had data, and were silent. After 15 s the three founded an empty cluster, and served it.

**Cause** The wait for a silent node had a limit, so that a new cluster could start without some of its machines.

**Fix** A primary waits without a limit, and its nodes name the silent one. Each try waits longer, up to 8 s, so that busy nodes are heard. A standby keeps the limit, since it serves only what it is sent.

**Wrong guess** That a primary with a peer could keep the limit too. A model testing real processes emptied the peer as well, which then vouched for the new cluster.

**What remains** A node that refuses the connection, or to which there is no route, is still passed over. In a site of over 32 nodes each asks only eight, so a few silent ones do not stop the rest. Either way, the cluster stops once such a node answers.
We designed a rule that makes no logs until every listed node has joined, which closes both. It was not built: a stopped veteran looks like a node that has yet to be set up, and starting with a majority is in use, also in several fault tests.

**Test** `Founders.*`, which failed before, and `OpenBug.AClusterIsFoundedBesideNodesThatRefuseConnections`.

**Cost** A new primary does not start while a node in its file hangs. The operator brings that back, or takes it out of the file. The simulated operator does so too, since seed 2010059 destroys a machine before the founding.
