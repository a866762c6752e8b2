# Import and export

Nobody could move to Harbor or leave it. [The manual](../docs/operating/moving.md) says what the two commands now do.

## Reading the source

| Option | Evidence | Verdict |
| --- | --- | --- |
| Act as a replica (`PSYNC`), and parse its RDB | RedisShake does, cannot resume, and breaks on new type codes. Valkey has RDB 11, 80 and 81, Redis 8 has 12 to 17, and their codes from 22 on differ. Redis 8.8 and Valkey 9.1 refuse each other's dumps. `librdb` knows only Redis's, and Debian 12 lacks it. | No |
| `SCAN` and typed reads, with `CLIENT TRACKING BCAST` for changes | Tracking reported scripts, renames, expiry and `FLUSHALL` on Redis 7.0 and 8.8 and Valkey 9.1. It missed `XGROUP`, `XREADGROUP` and `XACK`. Whole values are safe to repeat, and Harbor needs none of the source's newer commands. | Chosen |

So every round before a cutover also reads the groups of every stream. There is one answer to a failover, a moved slot, a flush, a `SWAPDB`, a jump of the clock and a lost connection: scan again.

The price is that a changed key is copied whole. On a busy machine, with one stream that got 100 messages a second:

| Messages | 10,000 | 30,000 | 100,000 | 1,000,000 |
| --- | ---: | ---: | ---: | ---: |
| Cutover | 80 ms | 132 ms | 345 ms | Refused, at 3.7 s a round |

Copying only a stream's new messages would be quick. But tracking does not say how a key changed, so a stream that was deleted and made again with the same ids would pass unread. That was not built.
While the import only follows, such a key rests for 20 times as long as its copy took. Otherwise it would fill the log and the link for hours.

## Writing to Harbor

The plan was to use the client protocol. That needs a password, a transaction for each slot, and `XCLAIM` and `XSETID` to rebuild a stream. A call to the log's owner needs none of those, and `RESTORE` and `harbor restore` share its code.
Keys are compared by 64-bit digests, which the owner computes, so no value comes back.

## Whose key is it?

A second run must overwrite and delete what the first wrote, and nothing else.

| Option | Why not |
| --- | --- |
| Demand an empty cluster, or consent | A killed import could go on only with consent to destroy anything. |
| Mark the cluster as importing | Clients may have written between the runs. |
| Refuse clients' writes meanwhile | A new stored state, a frozen cluster if the import is abandoned, and no import beside running applications. |

So the command keeps a note for each key in a local RocksDB. Before a write it notes the digests before and after, and the owner writes only if the key still has the former. Losing notes only makes the import refuse.
The first design kept a key the import's for ever. Then a command from the shell's history, run after the old Redis had been flushed, would have deleted production. Now a success gives the keys up.

A large key cannot be read within a log's turn. The owner watches it, reads it beside the writes, and writes if the watch saw nothing. Without that watch `WholeKeys.NoClientsWriteIsLostWhileALargeKeyIsChecked` fails.

## The cutover

A pause alone loses the writes that follow it, and trusts the source's clock to end it. So the import also sets `min-replicas-to-write` out of reach, and then catches up once more.
The pause remains because it ends by itself: an import that is killed or too slow has then refused no write.

## Speed

The source's one thread was the first limit: it was busy for 35 s of a run of 41. With three million strings, `TYPE`, `GETRANGE` and `PEXPIRETIME` went as three pipelines of 2,048 keys, and cost Redis 1.2, 1.6 and 1.2 µs, beside 1.1 for `SCAN`.
The guess that a batch would stay in the processor's cache between them was wrong.

| Change | Gain for each key |
| --- | --- |
| `PEXPIRETIME` directly behind the read | 1.16 µs became 0.13 |
| No `TYPE` while three keys in four are strings; the others cost a `WRONGTYPE` | 1.2 µs |

With three shards the import was no faster, and its threads were 8% busy. Timers showed 36% of their time in writing notes, where RocksDB has each writer wait for its whole group, and 34 to 39% in waiting for the source.
`unordered_write`, no yielding and an insert hint for each batch, tried only together, took the notes to 17 to 19%. Whole runs varied too much on that full machine to show a gain: 23 and 35 s before, 22 and 37 s after.
[The rates](results-before-0.5.0.md#moving-in-and-out) miss the aim there. The next step is to measure an idle machine.

## The file

RDB 9 would load in older servers, but has no place for a stream's count of added messages, its last deleted id or a group's count. So Harbor writes 10.
Counts and the expiry stand before a collection's elements, which come in parts. The writer leaves room, fills it in later, and takes the checksum by reading the file back.

One file cannot suit every server. Redis and Valkey both [changed](https://github.com/valkey-io/valkey/pull/3601) how a listpack ends an item of 16,383 or 2,097,151 bytes, with no new version.
Redis 7.0.15 and Valkey 9.0.3 write the old form, Redis 8.8.0 and Valkey 9.1.0 the new, and Valkey 9.1.0 refused a file with the old. Only streams need listpacks, and they have no other encoding, so the export asks when it meets such a size.

`RESTORE` reads only what `DUMP` writes, so its parser has no compression and none of the other compact encodings. Eight million fuzzed inputs, under the address and undefined-behaviour sanitizers, found nothing.
