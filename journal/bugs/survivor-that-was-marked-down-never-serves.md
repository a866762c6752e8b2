# A survivor that was marked down never served

**Found by** a model testing storage below full width.

**Showed** One of three `3x` nodes was paused until it was marked down. The other two died, and it woke. It held every block, but served no reads.

**Cause** A node marks itself up only once it reaches others, so that one which is cut off cannot accuse the rest.

**Fix** Such a node now hails the others through etcd, and any that is up answers there. If none has within 12 s, it marks itself up.

**Test** `CannotCallOut.ALoneSurvivorServesThoughItWasMarkedDown`, which failed before.

**Wrong guesses** That refused connections would show the others dead. A firewall refuses too, and a machine without power does not.

**Cost** While a node is cut off from the others but not from etcd, two small records are written every 24 s. If all the others lose etcd too, that node comes back and marks them down, as one that had stayed up would.
