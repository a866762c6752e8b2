# A log went on without its last writes, though its grant showed that its stream had gone back

**Found by** a model that put a stream's files back on every disk and lost etcd too, before any release had commits through streams.

**Showed** After `recover`, logs served their keys without acknowledged writes, and reported no loss.

**Cause** A stream told heirs only of the losses that it knew of. Each grant named an epoch of the stream that no longer existed, and nothing compared the two.

**Fix** An heir names that epoch. A stream that does not descend from it reports a loss.

**Test** `LandedWrites.AreMissedAfterRecoverIfTheirStreamIsFromBeforeTheirGrant`.
