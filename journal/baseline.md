# The baseline

Commit 7516622 is the version that later ones are measured against. These are `harbor bench` figures, through
`bench/compare.py --systems harbor --seconds 8`, on the idle machine of [performance](../docs/performance.md).

| Load on one log | Writes a second | CPU µs per write | Worst log's lag: p50, p99, max ms |
| --- | ---: | ---: | --- |
| `--rate 5000` | 4,999 | 428 | 45, 48, 49 |
| `--rate 50000` | 49,988 | 43.1 | 45, 55, 79 |
| `--rate 0 --pipeline 1000` | 225,451 | 14.0 | 49, 62, 66 |
| `--rate 0 --pipeline 8000` | 414,251 | 10.8 | 52, 92, 103 |

This is one run. Two more alternated with bf67067, but a time limit on the script cut off their output.

**Against d902b4d,** alternately, three runs each. Each run starts `harbor up --logs 1` on empty disks and 12 cores, then
offers `--rate 50000` for 4 s and `--rate 0 --pipeline 8000` for 6 s. Every write was covered; none was read back.

| | 7516622 | d902b4d |
| --- | ---: | ---: |
| Unpaced: writes a second | 404,000 to 427,000 | 429,000 to 438,000 |
| CPU µs per write | 10.5 to 11.1 | 11.3 to 11.5 |
| Worst log's lag, p99 ms | 74 to 81 | 80 to 86 |
| Write p99 ms | 38 to 46 | 34 to 35 |
| At 50,000 a second: CPU µs per write | 43.9 to 44.9 | 44.6 to 47.4 |
| Worst log's lag, p99 ms | 49 to 53 | 49 to 55 |

So the rate is up about 6%, and CPU per write is up about 5%. The baseline already met the rate and lag targets.
[Compressing the primary's log](compression.md) is the likely cause of both changes.

**Profile** of a saturated log, on a shared machine: kernel 35%, Harbor's own code 22%, zstd 15%, `memmove` 10%,
OpenSSL 8%, checksums and Reed-Solomon about 1%. The guess that checksumming three copies mattered was wrong. The
copies of each commit were left as they are, and execution still does not overlap the commit before it.
