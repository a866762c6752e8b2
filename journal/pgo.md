# Building releases with a profile

**Problem.** A profile of a busy node is flat: no function of Harbor's takes 2%. A study of 0.4.1 saved 7 to 15% of a primary's CPU with a profile and ThinLTO, but it trained on the load that it measured.

`make optimized` builds a program that counts, runs `bench/train.py` on it, and builds again with those counts. The training leaves out the default workload and the payments. `make deb` and `make bundle` use it. The tests and CI do not.

`bench/costs.py` on a quiet machine of 32 cores, three runs each, in turns:

| µs a write | Plain | With the profile and ThinLTO |
| --- | --- | --- |
| The primary | 48.2, 46.3, 48.4 | 45.2, 44.9, 45.5 |
| Its standby | 24.8, 24.6, 25.2 | 25.8, 24.3, 25.2 |
| The promoted site | 40.8, 39.3, 40.6 | 37.5, 40.3, 38.1 |
| Seconds to build | 252 | 492 |

**So it gains 5% on a primary, perhaps 4% on a promoted site, and nothing on a standby.** I had expected 10%. Only two fifths of a node's time is in Harbor's own code. The rest is in the kernel, OpenSSL, zstd, RocksDB and the allocator, which this does not touch.
The two were not measured apart. The price is that a release's program is not the one that CI tests, so run the process tests on `build-optimized/harbor` before a release.
