# Folders that say what they hold, and a CI with sanitizers

**Problem.** `src/log/owner` had 91 files, and small files hid how they depend on each other. Three headers were edited for every feature: the view reached 370 of 622
compiled files, the directory's state 212, and the node's messages 147. `tests` stood beside `testing`, and `sim` beside `simulate`.

**The log** is now six libraries, each of which uses only the one before: `format`, `directory`, `commit`, `takeover`, `execute` and `owner`.
Only one include pointed upward, for `IsWhole`, which moved to the directory's state. The three headers have a file for each feature.
That lets several changes go on at once, but saves little compiling: most files still reach the view through `Cluster`.

**Tests.** `testkit` is machinery, and `tests` is tests. The directed simulations have a folder and a program for each group of promises.
They were one serial job. As four shards a group, the longest took 35 s, and all of CTest 87 s on 32 cores, which is the time of the engine's tests.

**CI** spent its later minutes on tests that mostly wait, and then ran clang-tidy alone. The linters and a build under ASan and UBSan now run beside the tests,
in the idle scheduling class, so that they take no core that a test wants. The sanitized run has 100 seeds and the unit tests of the data path, and no real processes.

**What hurt.** A change of timing anywhere gives every seed another story. That found real bugs within minutes, such as a join that waited two minutes for a lost request.
It also broke about ten directed tests whose set-ups held only for their seed. [Test changes](test-changes.md) has the review of each.

**Not done.** `LogContext` is still a bag of public fields, and its `problem` still steers the sink and the log's host. Both belong to the rewriting of takeover as explicit states.
