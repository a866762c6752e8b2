# One closed log with no mark blocked the promotion of all

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a standby's log could not be taken over, and its mark in etcd was set to 0. `promote` promoted no log. With a mark of 1 it promoted the other.

**Cause** Only the mark said that a closed log was ever filled, and as a primary an unfilled log would answer nil. A mark is 0 until seconds after a log is first whole, and after `recover`.

**Fix** `promote` lists the logs that did not answer in the settings that make the cluster a primary, and reads no marks. Such a log checks itself before it binds them. If it is empty or half seeded it stays closed, and says so, until `harbor accept-loss --empty`.

**Test** `UnseenLog.*`; all three failed before.

**Wrong guesses** Writing a mark of 1 into the closed log's pointer would need no new field. But an owner that is only out of reach overwrites it, so that was not built.

**Cost** `Settings` has one more field. Its absence means that every log answered.
