# A silent first name server blocked promotion

**Found by** a model testing the reports and hosts.

**Showed** Every name resolved after 5 s. `promote` failed ten times in 90 s, and a restarted node never joined.

**Cause** Cause 12: each connection looked its host up afresh, within a time limit of 1 to 4 s, and threw the late answer away.

**Fix** `HostNames` shares each lookup and keeps its answer. Later connections dial the last addresses while it is refreshed. The `harbor` command
looks up its file's hosts side by side before its first call.

**Test** `test_a_site_is_operated_while_its_first_name_server_is_silent`.

**Wrong guesses** None.

**Cost** After a name moves, one connection may still go to the old address. Each verb looks up every host of its file.
