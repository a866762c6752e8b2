# A standby's earlier change brought a removed user back

**Found by** a model testing users across a cut link.

**Showed** In a cut, `user set app --no-confirm` ran at the standby. Later the primary gave `app` a new password and removed it. After the cut both sites
admitted the first password again.

**Cause** There were two. A record took its reign from `followed`, which is empty at a first primary and era 1 at its standby, so the standby always won.
And all changes counted alike, so within one reign a flag's change could beat a removal, and bring its whole account along.

**Fix** A first primary records its own reign. A change now adds a weight to the record's count: most for a removal, then for a new password, then for being
made at the primary. The order is still total, and a change still outranks all that its site knew of. No stored field changed.

**Test** `UserRulesInACut`. Four of its eight cases failed before; the others keep the primary from simply winning always.

**Wrong guesses** None. Dates were not tried, since they trust clocks.

**Cost** A removal also beats a new password that the other site set later in the same cut. Add the user again.

**Replaced** One whole account still won, so the weights gave way to [a merge of each field](rival-change-undoes-a-whole-user.md).
