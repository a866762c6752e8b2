# A transaction of very many commands with no key stalled its node

**Found by** a model looking for requests that still hold up others.

**Showed** A transaction had 400,000 commands. At its `EXEC`, another client's `PING` waited 0.1 s if they were `PING`, 0.8 s for `SCRIPT LOAD`, and 1.2 s for `INFO`. Each ran once, on a crowded machine.

**Cause** Commands with no key run on the loop, and `EXEC` ran all of them in one turn.

**Tried** By reasoning only. A limit on their number would refuse what works today. Pausing after `EXEC` has ended the watches could lose them, if the connection broke just then.

**Fix** Above 4,096 commands, those with no key are answered that many in a turn, while the transaction is still open. The longest wait among thirteen kinds of command was then 0.12 s.

**Cost** Such an `EXEC` waits for its connection's earlier requests. Other clients can see a `CLIENT SETNAME` of it before its end.

**Test** `LongTurns.TheLoopGoesOnAmidATransactionsManyCommandsWithoutKeys` and `LongTurns.ATransactionWithManyCommandsWithoutKeysKeepsItsWatchAndOrder`.
