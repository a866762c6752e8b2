# Encryption at rest

A model that tried Harbor as a payments processor would found a card number with `grep` on both sites' disks, and with plain zstd in a backup, after it had been deleted. The manual said to use an encrypted volume, which does not by itself meet PCI DSS 3.5.1.2, and covers no backup.

## Where

| Place | For | Against |
| --- | --- | --- |
| In `Disk` | The narrowest change | It misses etcd, and encrypts six or sixteen copies twice each, for the journal and the copy. Repair and scrub would need keys. |
| Each value, by the owner | Shipping is covered too | No compression, keys stay in plain, and both sites share a key. |
| **An extent's payload, after compression and before coding** | Once for each stripe. Parity, checksums, journals and etcd's copy of a last stripe all cover ciphertext. | Tables, caches and the chunks in a pointer each need a few lines of their own. |

Stripes use GCM. Tables and caches are read at any offset, and have checksums already, so they use CTR.
The study that preceded this timed OpenSSL 3.0.19 on one busy core: 1.8, 3.0 and 340 µs for GCM of 1 KiB, 4 KiB and 1 MiB, and 0.45, 1.0 and 210 µs for CTR. It guessed 1 to 2% of a write's CPU.

The study had a salt for a million stripes, and a random nonce for each. Here each stripe derives its own key from a random salt. That costs one HMAC, and leaves no counter or limit to keep.

## Where the data keys are

| Place | Why not |
| --- | --- |
| In the settings, wrapped | `recover` must decrypt a directory to rebuild etcd, and the settings are in the directory. |
| Wrapped in each directory's first stripe too | It would need no deploying. But the wrapped key would be in freed sectors and etcd's files for good, so destroying a data key would erase nothing. |
| **A ring file, deployed like certificates** | A rotation takes two runs with a deployment between. |

The ring keeps the id of a retired key. So a ring that has a key knows all earlier ones, and the settings need only one field, the key in use. A first draft listed all needed keys there. A restored etcd would then have named a destroyed key, no node could have joined, and `recover` needs the nodes.

## What uses a key

Recording a key for each segment would have changed the commit path, and the dense table of extents. A process's key never goes back, and an extent has one writer, so an extent's first stripe has its oldest key. `keys status` reads that stripe from the holders, and each log's directory too. So a closed log, a branch and a stream are all surveyed alike, and no owner is believed.
The price is that keys retire in order, and one small read for each segment of history.

A node can come back with a directory that was never swept, and whose key is retired. The search for witnesses passes over it, or the log would never open again. `recover` does not, since on old disks that directory may be all there is.

## Backups

Sealing each part and manifest would have changed sizes that the index and the finder of losses rely on. Each object is encrypted with CTR by its name instead, beneath all the backup's code, and the SHA-256 sums inside show any change. An empty object names the key. If that is lost, the key is tried on a manifest, so that a lost marker is not taken for damage.

## Cost

Two pairs of 4 and 18 nodes ran side by side on the same 12 cores, one encrypted and one not, so that both met the same disk and the same noise. Each took `harbor bench --rate 40000 --seconds 40 --read-percent 10`, with flushes of 8 MiB so that tables were written and compacted. The machine was busy with builds.

| Run | CPU seconds of both sites, plain | Encrypted | Lag p50 and p99 in ms, plain | Encrypted |
| --- | --- | --- | --- | --- |
| 1 | 130.7 | 131.6 | 56.3, 98 | 56.8, 100 |
| 2 | 135.8 | 135.0 | 58.4, 115 | 58.9, 104 |
| 3 | 135.6 | 135.6 | 58.4, 113 | 57.9, 115 |
| 4 | 136.2 | 136.9 | 58.4, 101 | 58.9, 101 |

That is -0.6 to +0.7%, and 0.5 to 1.5% on the primary alone. At this rate a write costs 84 µs, most of it for commits, so a busier pair would show a larger share.
With incompressible values of 4 KiB, at 4,000 a second for 20 s, the CPU seconds were 84.7 and 85.6, 83.3 and 86.4, and 82.3 and 82.9. That is 0.7 to 3.7% more, and the lag's p50 of about 100 ms was 0 to 3 ms higher. Nothing was measured on separate machines.

## Left

- `keys rewrap` leaves a ring that takes only the new master key, so the ring and the cluster's file must be deployed together. The format allows a copy for each of two.
