# A cutover that met a stalled Harbor refused the source's writes for 35 s

**Found by** a model that tested 0.4.0.

**Showed** Harbor stalled just after the source was closed. Every write got `NOREPLICAS` until the import's calls timed out, against a promise of 800 ms.

**Cause** The time was checked only before closing, by the thread that then waited for Harbor.

**Fix** A timer reopens the source unless the cutover has been proved by then. Each server has its own thread and connection, so a reopening never overtakes its closing. The import prints how to reopen before it closes, in case it is killed.

A model that tested this fix cut the link for 7 s, and the source stayed closed. A reopening that fails is now owed, and sent before each new scan and at the end.

**Test** `test_a_source_that_could_not_be_reopened_is_reopened_later`, `test_a_stalled_harbor_keeps_no_source_closed`.

**Cost** A last round that overruns the pause now fails that try.
