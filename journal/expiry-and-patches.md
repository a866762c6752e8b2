# Expiry and deletes that cost what they free

## The problem

On a12d0b9, with one log:

| Found | Cause |
| --- | --- |
| After 700,000 hashes were deleted, `SET` p99 was 300 ms | A sweep went round all hashes in the write batch, over their tombstones |
| With a handoff every 48 s, none of 500 expired hashes was freed | The sweep's place was in memory |
| 10,000 expiring hashes a second took a 256 MiB node to 400 | Probably a range delete for each, which RocksDB keeps in memory |
| `DEL` of cold hashes: 730 a second | A scan for each, in the log's turn |
| One `SCAN` page took 4 to 8 s | Expired and deleted rows were not counted |
| `APPEND` or `EXPIRE` on 1 MB shipped 1 MB | Effects held whole values |

The options below were weighed on paper. Only the chosen ones were built.

## Finding expired hashes

| Option | Why not |
| --- | --- |
| The same sweep, beside the writes, with a stored place | It still costs what the log holds, round after round. |
| Compaction looks up each field's header, as Kvrocks does | A remote read for each hash in each compaction. A seed brings fields before their headers, and the sites would drop different rows. |
| Small hashes in one row | Large ones need another way still, and each `HSET` would ship the whole. |
| **A row for each deadline, in order of time** | Chosen. The front of that range is the place, so a handoff loses nothing. |

It costs two small effects for each hash that expires, and two for a renewal into another second. 0.1.0's hashes have no such rows. One slow walk
files them, and keeps its place in a row. A log made since takes that walk too, once, at its first takeover with more than a page of hashes.

## Deleting a hash

A header lists up to 128 bytes of field names, so `DEL` reads one row, and a standby none. Any other hash is deleted as a prefix, which each site's flush turns into
single deletes if it covers at most 256 rows. So a range delete always stands for many rows, or for over 1 MiB.

## Shipping a change

| Option | Why not |
| --- | --- |
| RocksDB's merge operands | Compaction would drop an expired value while the operand that renews it lay in a higher level. |
| Long strings in pieces, like hashes | `SET` could no longer be blind, and pieces would need sweeping. |
| Read the row when the entry is applied | A standby would wait for a read, and buffer the whole value, for each entry. |
| **Patches in the buffer, made whole by the flush** | Chosen. Tables keep their format, and a string is written once a flush. |

A patch names its offset, size and expiry, and never says "append". So replay over a newer row ends at the same bytes, and seeds need no change. Strings of up to 256 bytes
still go whole, since that is cheaper than a read on each site. An export of differing rows does not take a patch as telling the whole row.

## What remains

- The primary still reads the whole string for each `APPEND`.
- A flush that cannot read a patched row [for over a minute](bugs/flush-gives-up-on-a-patched-row.md) fails, and the state is opened again, as after a failed compaction.
- `HSCAN` does not count deleted fields.
- Once a log has had a hash, `SET` looks for one under its key until the next takeover. The old sweep noticed sooner that none was left.
