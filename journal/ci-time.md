# A shorter CI

## The problem

The full CI took 23 minutes on 32 cores, and there was no smaller check for daily work. A model's review of 0.4.1 measured its parts, mostly as CPU time on a crowded machine.

| Part | Cost |
| --- | --- |
| A cold build of `harbor` | 49 core-minutes |
| clang-tidy, never cached | 3 to 19 s a file, so about 170 core-minutes |
| 1,000 seeds on 8 jobs | At least 2 minutes |
| 248 tests of Spin models | 273 s |
| 28 of the other 728 Python tests | 994 s, of which about 550 on a core |

It inferred that pytest took 16 of the 23 minutes, on 8 workers. pytest also waited for every test program to be built, and for CTest.

## What was done

- **pytest starts once its own programs have linked.** The other builds, CTest and the sanitizers run beside it. Whatever uses real time has the usual priority, and the rest is niced.
- **16 workers, with the longest files first.** The review proposed 20. But a test may hold three of the 55 ranges of ports, and all workers sync to one disk. A worker now waits for a range instead of failing.
- **clang-tidy's passes are cached** by a hash of the input, the flags, the settings and the version, without the checkout's path. Plain preprocessed text would not do, since it drops `NOLINT` comments, macros and indentation, which checks read. `-frewrite-includes` keeps them. Failures are never cached.
- **`make check`** runs the unit tests, 100 seeds, the tutorial and the checks of docs and formats, and lints changed files.

No test was dropped, and no limit changed.

## The flaky test of overhead

`test_overhead.py` had seen 1.63, 1.66 and 1.78 times the data, where it allows 1.5. [An earlier fix](bugs/checkpoint-gives-up-on-slow-work.md) lengthened two waits, but left a third.
A standby keeps its entries until its logs are complete beyond the checkpoint, which takes the source's next heartbeat. If none comes in 3 s, `checkpoint` takes the source to be gone, and returns without that trim. A primary on a saturated disk can be so late.

With 700 MB of data, and the primary paused during `checkpoint`, DR held 2.78 times the data when the command returned. One second after the primary had resumed it held 1.526, exactly as in a run with no pause. (The journals' 72 MiB weigh more at that size.)
The failed runs left no logs, so this is a cause that we could reproduce, and not proof that it was theirs.

Keeping those entries is right, since a consistent promotion needs them. So the test now waits until `status` shows the trim, and until history is gone, before it measures once. Its bounds are the same.
It no longer shows that one `checkpoint` is enough, which `RequestedCheckpoint.*` does in simulated time. The command still does not say that it left entries.

## The flaky test of full disks

The first `make check` failed in `OpenBugOfFullDisks.NothingIsFreedOnceNoMergeFits`, whose expected failure did not happen. It passed 400 runs on free cores, and failed 3 of 180 when six copies shared one core.
The test takes the store's size after `Reclaim` as the size of the disk. That was 1.74 MB in nearly all good runs, and 1.92 MB in all three bad ones: replaced tables were still held, most likely by a probe, and their room later let a merge fit.
It now lets the engine settle first. All of 600 crowded runs then measured 1.74 MB, and passed.
A second test of that file failed once, by [a bug of the engine](bugs/probe-holds-the-room-for-merges.md).

## The first full run

It shared the machine with eight other builds, at a load of 90 to 210, so its times are upper bounds. `harbor` was built in 193 s, and the 1,050 Python tests then took 709 s on 16 workers.
Two failed, both by messages and neither by a timeout. The table of times by file was missing, since pytest's controller loads a `conftest.py` only from a path on its command line. The Makefile now gives that path.
The order of the files is still partly a guess: only its first eight come from that run's slowest tests.
