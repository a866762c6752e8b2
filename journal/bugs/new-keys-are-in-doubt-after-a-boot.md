# After a boot with no peer, new locks were refused for two minutes

**Found by** a model testing the fix of clocks at a boot.

**Showed** A site booted with right clocks while DR was down. A lock that was taken after that, and had expired, could not be taken again:
`CLUSTERDOWN`. `status` and `promote` also dated the entries of those minutes before the outage.

**Cause** [That fix](boot-with-clocks-ahead-expires-keys.md). A deadline did not say whether it was set before the boot. Entries were translated to
dates as deadlines are, though they leave out the doubted time.

**Fix** While the time is doubted, a deadline that is counted from now gets a row with the life that was asked for. If the site has been up for that
long, the key has expired whatever the outage was, even across a second boot. It is then deleted in the log before any reply shows it missing.
Compaction drops the row. Entries are dated without the doubt.

Reading the code showed two more faults. `EXPIREAT` deleted a key on the word of the doubted clocks, and is now refused for such a date. A pause of over 5 s
after the boot was added to the doubt, though steady time had measured it.

What is left has no cure. For a deadline from before the outage, or one given as a date, right clocks after a long outage and wrong ones after a short
outage look the same, and demand opposite answers.

**Test** `tests/processes/test_expiry_after_boot.py`, `BootWithClocksAhead.ExpiresNewKeysOnTimeAndForGood`,
`BootWithClocksAhead.ExpiresNothingEarlyThatWasSetAfterAnEarlierBoot` and `BootWithRightClocks.DatesNewEntriesAfterTheOutage`.

**Wrong guesses** Counting short lives from the earlier time puts their deadlines in the doubted gap while they are still alive. A list in the owner's
memory would not survive the handoffs that follow a boot. `EXPIREAT` first stored a doubted date, which left the key unreadable, as a model testing
the fix found. Believing a date that is only just past would lose keys whose life happens to equal the clocks' error, such as a whole hour.

**Cost** A new kind of effect and of row. During the doubt, a short life costs a second row, and the first read of such a key after its expiry costs
a commit. An `EXEC` may answer nil once if it watches a key that is deleted in this way.
