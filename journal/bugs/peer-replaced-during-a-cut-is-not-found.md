# A peer whose nodes were all replaced during a cut was not found again

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a standby's six nodes were replaced one by one behind a cut link. A minute after it healed, nothing had shipped. New addresses from the operator ended that.

**Cause** A source learned addresses only from those that it knew.

**Fix** Every 2 s the owner of log 0 tells one node of its source, and one of each peer, where its cluster is. If no known address of that peer answers,
and the recorded cluster id does at the new ones, the entry takes them. If both sites replace all nodes in one cut, neither has anywhere to call, and
`peer set --address` remains the only way.

**Test** `ReplacedPeer.*`.

**Wrong guesses** The news of reigns could have carried the addresses, but a standby need not have its source as a peer.

**Cost** A new method on the link, and up to 13 small calls each way every 2 s. A clone of a standby, with its disks and etcd, that can reach the
primary is now taken for the original while that is out of reach.
