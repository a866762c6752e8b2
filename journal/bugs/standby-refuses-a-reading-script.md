# A standby refused a script that only read

**Found by** a model testing the clients.

**Showed** `EVAL` got `READONLY` from a standby if its log was between owners.

**Cause** Cause 12: with no open log to ask for the role, the script was sent as a write.

**Fix** The cluster's view gives the role then.

**Test** `ScriptsTest.AStandbyRunsOneThatWasHeldThroughAHandoff`.

**Wrong guesses** None.

**Cost** None.
