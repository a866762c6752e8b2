# A late replay of the journal left a copy that nothing deleted

**Found by** the simulator, once it demanded that a dropped branch leaves no file.

**Showed** A node that had started on a full disk kept one small file of a deleted extent until its next restart.

**Cause** The copy was deleted while the journal could not be replayed. The replay then wrote it again, and the store does not list the folder of a log of which it knows no copy.

**Fix** The store lists its disk again after a late replay. A journal that can never be replayed may still keep such files.

**Test** `BlockStore.ListsACopyThatALateReplayBringsBack`.
