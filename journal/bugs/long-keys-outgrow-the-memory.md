# With long keys, memory grew with the data

**Found by** a model testing the state engine.

**Showed** With 256 MiB, 125 MiB of 8 KiB keys took a node to 1.2 GiB, and 470 MiB to 5.2 GiB.

**Cause** Cause 11: such a key filled a block, a piece of index and a piece of filter alone. So both top levels held every key whole, and they stay in
memory. Tables were cut only by their compressed size.

**Fix** A block whose keys exceed 512 bytes takes 32 times a key's bytes, and a merge ends a table after 64 MiB of such keys. The same loads peaked at
129 and 211 MiB, in one run each. Tables that exist keep their indexes until they are merged.

**Test** `LongKeys.TakeASmallPartOfTheirSizeInTheIndex`.

**Wrong guesses** Shortening the index's keys was proposed. It undoes a workaround for RocksDB's filters, and does nothing for keys that differ only
at their ends.

**Cost** A cold read of a long key unpacks a larger block. The format is the same.
