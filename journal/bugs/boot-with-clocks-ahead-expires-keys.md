# A boot with clocks ahead expired confirmed keys on both sites

**Found by** a model testing seeds and clocks; the documents had excused it.

**Showed** A site booted with its clocks two hours ahead, and they were corrected 3 s later. Keys with an hour to live read nil on both sites, for
good.

**Cause** After a boot, steady time starts from the wall clocks, and the first heartbeat committed it as the log's time.

**Fix** A log's time does not jump on the word of a site that has just booted. Its term records the gap as doubted. Entries keep the earlier time, so
nothing is dropped; new deadlines count from the later one, so they stay right if it is confirmed; and a key that expires in between gives an error. A
peer's date settles it, or else the site's own after two minutes. A promoted standby does the same. What is left has no cure: with no peer in reach
and clocks that stay wrong, nothing tells the error from a long outage. Gaps of up to 5 s [were believed](short-gap-at-a-boot-is-believed.md).

**Test** `BootWithClocksAhead.*` and `BootWithRightClocks.*`.

**Wrong guesses** Letting the log's time run on, and jumping once the date is confirmed, was the first idea. It shows keys that expired in a real
outage, and the jump cuts short every key written meanwhile. Asking the peer before the first write would make writes wait on DR.

The first form heard the peer's date only from a receipt, so a key that was set in the first 100 ms lived a day too long, and
`test_logs_written_a_day_ahead_work_once_the_clocks_are_corrected` failed. The answer that a takeover already awaits now carries the date.
It also took a cluster whose etcd had been rebuilt for a new one, with no past to misjudge, which a second tester found.

**Cost** After a boot with no peer in reach, reads of [older keys](new-keys-are-in-doubt-after-a-boot.md) that may have expired get `CLUSTERDOWN` for two minutes. Keys written
while the clocks were ahead live longer by the error. `Term` gains a stored field.
