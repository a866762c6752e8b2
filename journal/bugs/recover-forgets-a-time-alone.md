# `recover` can forget a time alone (open)

**Found by** a model, by reading. It has no test.

**Cause** `recover` takes the latest settings that it can read. If only logs that it cannot read had bound the [time alone](../answering-alone.md), the time is forgotten, and with it the wait for the heir to hold those writes.

No pact is armed until every log has bound it. So a write is lost only if such a log comes back, and the primary is lost after the next pact but before that log has shipped it.
