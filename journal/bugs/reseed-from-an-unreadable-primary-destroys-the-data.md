# `rejoin --reseed` emptied the only readable copy

**Found by** a model testing the changes of role.

**Showed** The new primary had lost a table. The old one still served those keys, until it was emptied with nothing exported.

**Cause** Cause 2: only the histories were compared.

**Fix** The primary's states must open, and before a reseed it reads every row.

**Test** `Rejoin.IsRefusedByAPrimaryThatCannotReadItsTables`.

**Wrong guesses** None.

**Cost** A reseed reads the primary's data once more, on its own nodes, before it starts.
