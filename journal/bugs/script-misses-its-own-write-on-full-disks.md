# On full disks a script ran on without its own writes

**Found by** a model testing the clients.

**Showed** A script credited an account, read the old balance, and declined. The client got no `OOM`, and the rest of the transaction deleted the deposit.

**Cause** A write to full disks, or past the size of an entry, only marked the entry as spoiled. The script went on over the old rows, and undoing it cleared the mark.

**Fix** A script stops at the command that spoils its entry, and undoing a script keeps the mark.

**Test** `ScriptsTest.AWriteToFullDisksEndsItAndItsTransaction`.

**Wrong guesses** None.

**Cost** None.
