# `cjson.decode` refused 1.5 MB of JSON for want of memory

**Found by** a model testing commands.

**Showed** A text with 700,000 commas stopped its script, even if they were all in one string.

**Cause** The room that is checked beforehand counted each comma as a table.

**Fix** The estimate skips strings, and counts each kind of item at its own size.

**Test** `Sandbox.JsonThatFitsIsDecoded`.

**Cost** None.
