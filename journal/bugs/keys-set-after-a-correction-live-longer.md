# Keys that were set just after a fast boot's correction lived longer

**Found by** a model testing clocks, once, and then by `ExpiryStories`.

**Showed** A site booted two hours ahead, and its clocks were put right. Keys that were set in the next 30 s lived two hours too long. With etcd down, so did later ones.

**Cause** New deadlines include the doubt, which shrank only when the cluster's date had followed the step.

**Fix** The doubt follows most machines' clocks back at once, and the term records that date. An owner whose own clock has just stepped first waits for the others to be read.

**Test** `BootWithClocksAhead.ExpiresKeysOnTimeThatAreSetOnceTheyAreCorrected` and `ExpiryStories.ACorrectionWhileTheClocksAreReadIsNoticed`.

**Wrong guesses** Letting the date follow sooner would still need etcd.

**Cost** In a doubt, writes wait up to a second after a step of their owner's clock. An owner whose clock is corrected before most others learns of theirs up to a second late.
