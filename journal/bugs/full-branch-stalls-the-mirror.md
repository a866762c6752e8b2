# A branch that is written until OOM can stall the mirror on tiny disks (open)

**Found by** a model that tested branches.

**Showed** With disks of 256 MiB, a branch took 93 MB. Overwrites at 2.5 MB/s then filled the rest, and DR confirmed nothing for 24 s. With 512 MiB there was no stall.

**Cause** The room that a branch leaves does not follow the mirror's rate. Probably it was less than the entries that a full standby keeps for 15 s.

**Tried** Stopping the branch a whole reserve sooner, which stays. The stall was then 18 s.

**Test** `OpenBug.ABranchThatIsWrittenUntilItIsFullStallsTheMirror` is an expected failure. There a write waits up to 1.8 s beside a full branch, and 0.08 s without. The simulator did not show a stall as long as the real one.
`Branches.GetNoSpaceWhileTheMirrorStillHasSome` checks the room that is left.

**It can be worse than that.** In `OpenBug.ABranchThatIsWrittenUntilItIsFullStallsTheMirror` at 34c2442, DR stopped confirming at the 31st of 150 writes. Each of the four writes that we watched then waited its full 10 s, and the test's length fits a stall that never ends. That is not traced.
