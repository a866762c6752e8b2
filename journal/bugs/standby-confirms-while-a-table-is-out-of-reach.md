# A standby confirmed writes while too many holders of a table were down

**Found by** a model testing the fix for [confirmations beside a known loss](standby-confirms-beside-a-known-loss.md).

**Showed** DR's reads failed and its `status` said UNREADABLE, while the primary called it current and a confirming user got OK.

**Cause** That fix left out nodes that are merely down, since their disks may return. But dead machines are the usual way to lose disks.

**Fix** The sink takes nothing new while a needed extent lacks more than m blocks, which is the measure that `status` uses. The watermark stays, since nothing is known to be lost.

**Cost** The copy falls behind meanwhile, though it could store new entries. That shows as lag on the primary, where the earlier behaviour showed nothing.

**Test** `UsableCopy.NothingNewIsConfirmedWhileTooManyHoldersOfATableAreDown`.

**Wrong guesses** That only a loss mattered, and not whether a promotion could serve.
