# An import that was killed during its pause left the source closed

**Found by** the model that bounded [the pause](cutover-outlasts-its-pause.md), which left it as a limit.

**Showed** After `kill -9` or `SIGSTOP` between the closing and the proof, every write got `NOREPLICAS` until an operator reopened the source.

**Cause** The timer that reopens it was a thread of the import, and Redis has no setting that undoes itself.

**Fix** Each pause has a watchdog, which is a second process. It reopens the source if the import dies, or is silent for a second after the pause. The import ends its watchdog before it declares success, and only counts that if the pause has not run out. So no reopening can follow a success.

If the import's whole machine fails, nothing is left to act, so the import still prints how to reopen. Closing only after the proof was considered. It would rest on a pause that any client can lift, and a failure among several servers' closings would still leave some closed.

**Test** `test_an_import_that_halts_in_its_pause_keeps_no_source_closed`.

**Cost** One more process for each try.
