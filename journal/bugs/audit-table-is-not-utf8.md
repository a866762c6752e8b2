# `harbor audit` printed invalid UTF-8

**Found by** a model testing the runbooks.

**Showed** One long command made the whole table unreadable to a strict decoder.

**Cause** A command was cut at a fixed byte.

**Fix** It is cut between characters.

**Test** `AuditTrailTest.ALongCommandIsCutBetweenCharacters`.

**Cost** None.
