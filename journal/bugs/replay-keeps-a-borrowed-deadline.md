# A replayed key kept the deadline of a write that was left out

**Found by** a model reading the code, and then shown in the simulator.

**Showed** One lost write set a hold with a deadline, and a later transaction made it permanent. The transaction was listed as left out, but the hold never expired.

**Cause** A write [borrows a later one's deadline](replay-expires-a-key-that-both-sites-kept.md), and is withheld if that one is. But a write that is unfit, or that a client's write overtakes during the run, is found out only after the borrower was made.

**Fix** The run ends by giving such keys their own deadlines, unless a client has written them. A run that was killed before that step leaves it to the next.

**Test** `Replays.LeaveNoKeyWithTheDeadlineOfAWriteThatIsLeftOut`, which failed before.

A key can still have its first lines applied and its last ones listed as conflicts, if a client writes it during the run. Each line is then whole and rightly listed, and to undo the first would overwrite the client's write.
