# Scripts answered unlike Redis's

**Found by** a model testing the clients.

**Showed** `string.find(s, ')')` raised an error, `big_number` and `verbatim_string` results became empty arrays, and `PING x`, `pairs(math)` and
`rawget(_G, name)` were refused.

**Cause** Cause 12: each was left out. The libraries are read-only stand-ins, which Lua's own `pairs`, `next`, `rawget` and `type` do not take for
tables.

**Fix** Each is added. Those four functions look through a stand-in, but never yield the table behind it, which a script could change for later runs.

**Test** `ScriptsTest.AnswersAreThoseOfRedis`.

**Wrong guesses** None.

**Cost** A second C call for each use of those four functions.
