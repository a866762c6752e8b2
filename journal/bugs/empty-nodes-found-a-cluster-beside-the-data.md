# Emptied nodes founded a cluster beside the data

**Found by** a model testing the operator's tools.

**Showed** etcd and three of five nodes were emptied. Those three served nil as a new cluster, and `recover` found nothing to do.

**Cause** Cause 14: a founder asked no other node.

**Fix** Until there are logs, a node with a new disk asks the file's other nodes, and waits if one has been in another cluster. It goes on asking
those that were silent, and stops every log if one of them has.

**Test** `Witnesses.KeepEmptiedNodesFromFoundingAClusterBesideTheData` and `StopAClusterThatWasFoundedWhileTheyWereOff`.

**Wrong guesses** Stopping for any listed node with a stranger's disk would let one wrong disk take a running cluster down. So only the founders' own
processes go on asking, and only nodes that never joined.

**Cost** Founding takes a second longer if a listed machine is off. A disk left from an earlier cluster holds it up until it is emptied.
