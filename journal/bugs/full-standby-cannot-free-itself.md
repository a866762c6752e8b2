# A full standby takes no deletes, and trims what a consistent promotion needs (open)

**Found by** a model reading the limits that the journal listed.

**Showed** In simulations, a standby with only its reserve left took no entry for a minute, not even heartbeats, which stood for deletes. With one log 10 s behind, it trimmed the other, and `promote --consistent` then refused.

**Cause** A full standby refuses every batch, whatever it holds. It trims past the time when all logs were complete, since it could otherwise [never take the entries that move it](../going-back.md#a-checkpoint-on-a-standby).

**Fix** Not tried. Entries come in order, so the deletes are behind the very values that do not fit. Adding space ends the stall, and a plain `promote` needs no old entries.

**Test** The two `OpenBug.AFullStandby*`, expected to fail.

**Wrong guesses** None.

**Cost** None.
