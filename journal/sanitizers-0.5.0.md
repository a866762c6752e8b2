# The sanitizers on 0.5.0's real processes

They had not run on real processes since shipping, encryption, hot ranges, warm heirs and manifests changed. A model that wrote none of that ran them on 8f2b431b, on a machine of 32 cores at a load of 80 to 190.
The builds were `SANITIZE=thread` and `SANITIZE=address,undefined`, the second with `detect_stack_use_after_return=1`. Every process wrote its reports to a file. RocksDB, zstd and OpenSSL were not instrumented.

**No node showed a race or a memory error in Harbor's code.** The link shaper of `harbor up` had [a harmless race](bugs/link-shapers-share-a-byte.md), which is fixed.

## The default hides races from ThreadSanitizer

Harbor's program sets `ignore_noninstrumented_modules=1`, in `src/log/rocks/tuning.cc`, to silence RocksDB's calls to `memcpy` and `delete`. With clang 19 on Linux it silences those calls from instrumented code too. Small programs with one race each showed that:

| The race | With 1 | With 0 |
| --- | --- | --- |
| Two plain stores | Reported | Not run |
| Two calls of `memcpy` | **Missed** | Reported |
| A store, and a later `delete` | **Missed** | Reported |

So the [earlier runs](test-runs.md) that had this option could not see a race on a copied buffer, or on its freeing. The default stays, since with 0 every run reports RocksDB. For a full run, set `TSAN_OPTIONS=ignore_noninstrumented_modules=0`, and set aside the reports in which a library made both accesses.

A wrong guess: leaving the option out of `TSAN_OPTIONS` was taken to turn it off, which cost one run.

## What ran

Both stories use `harbor up --encrypt --witness`, under `harbor bench` with payments, a fifth of them transactions, and as many reads.

- **Upkeep** has 5 and 16 nodes, 5 logs, 800 writes a second, and flushes of 256 KiB. A backup follows the standby. At each site a node is killed, one is stopped and one is drained, with `keys rotate` and `keys rewrite` between.
  Then come `verify`, `backup verify` and `scrub`. The whole primary is killed under load, DR is promoted, the covered writes are read back, and the old primary rejoins.
- **Heirs** has 5 and 14 nodes, 2 logs, 30 MB of rows in tables, flushes of 16 MiB, and 1,000 more reads a second of those rows. An owner is killed, one is drained and one is stopped, with a rotation and a rewrite between.
  Each run had copies of hot ranges in its caches, and heirs that warmed their tables. The killed owner's heir replayed under 500 entries after 20 s of writes, which we take to show a warm tail.
- **Chaos** is `harbor chaos --rate 300 --logs 8 --users 12 --patience-seconds 120 --set storage.flush_size=256KiB`, with all faults. It does not encrypt.

| Sanitizer | Run | Reports | Result |
| --- | --- | --- | --- |
| Address | Upkeep; heirs | None | Every step passes. |
| | Chaos, seed 11, `--seconds 100` | None | **No verdict.** The tester's limit of 260 s ended it while it was still making progress. |
| | The same with `--seconds 40` | None | Passes, with 38 handoffs. |
| Thread, with the default | Upkeep twice; heirs | None | Every step passes. |
| Thread, with 0 | Upkeep | 64 of libraries, and the link shaper's | One bench [counted two wrong answers](#the-bench-across-a-rejoin). The other steps pass. |
| | Heirs | 4 of libraries, and the link shaper's | Every step passes. The rewrite took 38 s, against 6 and 16 s in the other two runs; that is not traced. |
| | Chaos, seed 7, `--seconds 100` | 114 of libraries | Passes, with 89 handoffs. The limit of 260 s ended its faults after 80 s. |

Both stories end their nodes with SIGTERM, so that leaks are checked. Nothing here covers `import`, scripts, collections, branches, `recover` or S3, or a change after 8f2b431b.

## The libraries' reports

In each of the 182, RocksDB or zstd made both accesses. The places come from the libraries' exported symbols. The causes are inferred, without an instrumented RocksDB to confirm them.

| Reports | Where | Why it is taken for an artefact |
| --- | --- | --- |
| 116 | `memset` in zstd, on a context that RocksDB made | RocksDB lends such contexts to threads through atomics that the sanitizer cannot see. Harbor's own contexts are local to their threads. |
| 66 | Sets, maps and a mutex that one thread makes and another reads. Those that we looked up are in `PrefetchIndexAndFilterBlocks` and `RegisterCacheDeleterRole`. | They look like static variables, whose guard RocksDB checks inline. Some top frames are in Harbor's program only because the loader gave RocksDB that copy of a template. |

## The bench across a rejoin

The upkeep story leaves one bench pointed at the old primary through its death and its `rejoin`. In the two runs that we looked at, `rejoin` exported 5 writes that DR never got, as a disaster allows.

- In one run, two reads of acknowledged writes then got nil. They were probably among those five, but the export's key was deleted before we compared them.
- In both, the bench counted every acknowledged write as `covered`, with a worst lag of 13 s. It seems to take the rejoined site's watermarks, whose positions belong to a later term, for its own writes'. If so, `--check` of such a record would name lost writes that no promise covered. That is neither traced nor fixed.

The records of the benches that had ended before the disaster were read back at the promoted site, with nothing missing.
