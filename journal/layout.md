# A short manual, one harness, and pinned bytes

**The manual** had 37,800 words by `wc -w`, and much was a log of runs. It has about 19,800, or 16,800 without the tables' bars; the aim was 17,000.
Runs moved to the `results-*` entries and [test-runs](test-runs.md). What remains is mostly reference: formats, commands, guarantees and settings.
Lesser constants and options are left to the code and `--help`.

**One harness.** The tests, the benchmarks, the testbed, the fleet and the demo each ran verbs, read `status` and killed processes in their own way. `testkit/launcher` now does.
The benchmarks are run by their paths, so `bench/harness.py` puts the checkout on the path for them. Making `bench` a package would have changed every command line.

**Pinned bytes.** Frames and the journal are compared with hex that was written from [the formats](../docs/internals/formats.md), not printed by the code. A message is pinned as JSON that
another library packs, and must read back as the same fields. So a field may be added at the end, as the format allows, but none moved or removed.

**What the checks found:** a test in `front` that included from `cli`; two dead links; three guarantees that named a renamed suite; and `bench/repair.py`, which had been broken since
`promote` began to refuse a healthy primary. A search for duplicates listed 143 pairs. Nearly all are declarations of one shape; one was a command line, which is now shared.
