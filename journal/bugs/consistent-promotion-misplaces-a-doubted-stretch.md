# `promote --consistent` cut a log by the lead of a later term

**Found by** a model testing the clocks.

**Showed** The primary booted while the link was down. One log had shipped past the end of the doubt, and another had not. The verb exited 0, and left
166 debits for 57 credits. A standby could also trim the entries that the right cut needed.

**Cause** The moment was turned into a log's time by the lead of its last term. The lead is lower during a doubt, and after a boot with fast clocks.

**Fix** The terms are searched from the last, each by its own lead. The trimmer uses the lead of the checkpoint's term.

**Test** `OneMoment.LiesInADoubtedStretchThatOnlyOneLogHasLeft`, `OneMoment.InADoubtedStretchIsNotTrimmedAway` and `OneMoment.LiesBeforeABootWithFastClocks`.

**Wrong guesses** The first test restarted all nodes to begin new terms. During the clocks' trial that is another boot, so it missed the search.

**Cost** One more call for each term after the cut.
