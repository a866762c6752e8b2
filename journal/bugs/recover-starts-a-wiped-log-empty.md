# `recover` started a wiped log or landing stream empty

**Found by** a model testing the operator's upkeep. Another found the streams.

**Showed** With etcd and all holders of one log lost, `recover` printed "All logs are served", and confirmed keys read nil.

**Cause** Cause 14: no blocks were taken to mean that there never were any.

**Fix** A log with no directory gets a pointer in doubt, and waits for `accept-loss --empty`, unless the beginning of its first directory is all there
is. So does a stream that a grant names. `recover` names them, and exits 1.

**Test** `Witnesses.RecoverDoesNotStartAWipedLogEmpty` and `RecoverDoesNotStartAGrantedStreamEmpty`.

**Wrong guesses** Counting emptied nodes does not do: once they have joined, they look like any others.

**Cost** If etcd is lost in a cluster's first seconds, a log that was not yet begun needs `accept-loss --empty`.
