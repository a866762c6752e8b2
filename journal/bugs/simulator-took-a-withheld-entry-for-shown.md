# The simulator took a withheld entry for one that was shown

**Found by** a model testing the planted bugs, whose run with none planted failed on seed 2169.

**Showed** A heartbeat reached two disks of three, and its heir opened for reads only. Those two disks and etcd were lost, and another entry took that position. The simulator said that it differed from what had been shown.

**Cause** The ledger counted every entry that an engine applied. An heir applies an unsure entry, and [withholds it](entry-shown-below-full-width-vanishes.md) for just this reason.

**Fix** An engine reports an entry only once it is sure. What readers and peers get is recorded as before.

**Test** Seed 2169 on 02a9bb0 failed before, and passes after the same takeovers.

**Wrong guesses** That the holders' new note of the last commit had vouched for the torn stripe. The heir had it as unsure.
The first fix looked again only at the next entry. On seed 2019390 a promotion came first, so the ledger forked one entry early, and called a write dropped that DR had kept and shipped on.

**Cost** The bytes of an entry that stays withheld are not compared.
