# `status` added the sites' difference in clocks to history's reach

**Found by** a model that checked a record under wrong clocks.

**Showed** The primary's clocks were an hour behind. A standby that was 14 s old said that history reached back 60 minutes.

**Cause** It subtracted the primary's date from its own.

**Fix** A standby's log counts from its last entry's date and that entry's age.

**Test** `ReportTest.HistoryReachesNoFurtherForTheSourcesSlowClocks`. Only the tester's script was seen to fail.

**Cost** None.
