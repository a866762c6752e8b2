# One long command took a script past its time

**Found by** a model testing rights and limits.

**Showed** A read-only script ran one `ZINTERCARD` for ten times `script_timeout`, and got its answer.

**Cause** Time was counted only in Lua's hooks and allocations.

**Fix** While a script's command runs, the reader of rows checks the script's time.

**Test** `ScriptsTest.OneLongCommandCannotOutlastTheLimit`.

**Cost** A script whose one command waits for many cold rows can now time out, as one with many commands does.
