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

bf67067 reached 437,000 to 488,000 a second at 10.0 to 11.0 µs, with a lag p99 of 128 to 145 ms at that rate. So it is
little faster, if at all, and its lag when saturated is higher.

**Profile** of a saturated log, on a shared machine: kernel 35%, Harbor's own code 22%, zstd 15%, `memmove` 10%,
OpenSSL 8%, checksums and Reed-Solomon about 1%. The guess that checksumming three copies mattered was wrong. The
copies of each commit were left as they are, and execution still does not overlap the commit before it.
