# A failed script changed a hash's deadline

**Found by** a model testing the clients.

**Showed** A script moved a hash's deadline and then failed on a value's size. The next `HSET` committed that deadline.

**Cause** Cause 12: the open entry had taken back the hash's header, so it looked empty, but the index of pending rows still had the header.

**Fix** The index notes that it holds a header that was taken back, and is dropped with the entry.

**Test** `Workspace.NorDoesAHeaderThatItPutAndTookBack`.

**Wrong guesses** None.

**Cost** None.
