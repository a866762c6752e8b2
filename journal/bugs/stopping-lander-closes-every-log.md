# Stopping a standby's lander closed every log of its stream

**Found by** a model restarting nodes under load on crowded cores.

**Showed** In 6 of 16 restarts, all 30 logs of the other nodes were taken over again. Reads stopped for 1.7 to 2.7 s.

**Cause** The lander recorded its ends while a stripe was under way. The holders had that stripe, so none could say that nothing follows the end. The heir recorded a doubt, and each log that hears of one closes to ask its source.

**Fix** A lander that stops first finishes its commit, and any edit of its directory. It waits 3 s at most, and after that the doubt is raised as before. Takeover is unchanged.

**Not taken** One line would count every recorded end as vouched for, and it ended the symptom in 12 of 12 restarts. But two kinds of recorded end deserve no such trust.
A takeover below full width records the end that it found, which may be short if more than m disks lost data. And a restored etcd may hold the ends of an earlier stop.
In both cases, being unsure is what makes the heir ask its peers, who may be the only ones to know of the loss.

**Test** `RoutineRestart.OfALanderInTheMiddleOfACommitClosesNoOtherLog` delays the holders' receipts, so that a stripe is nearly always under way. It failed before.
