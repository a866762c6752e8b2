# A filtered standby's own `status` named no filter

**Found by** a model that tested the operator's tools on real processes.

**Showed** A standby with 1 of 100 keys said that it would lose only the writes after a recent time.

**Cause** [An earlier fix](status-says-a-filtered-copy-would-lose-nothing.md) covered only the source's report.

**Fix** Each log reports its prefixes. The screen, the JSON and the dashboard show them. `export` and `backup restore` name the filter too.

**Test** `ReportTest.AFilteredStandbySaysWhichKeysItLacks`. Only the tester's script was seen to fail.

**Cost** One more field in a message. Logs on nodes of 0.4.0 report none.
