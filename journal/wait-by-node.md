# `WAIT` asks nodes, and not logs

## The problem

`WAIT` names no key, so it needs every log's owner to say that the peer has caught up. A round made one call for each log, and each call made the owner prove its ownership to the log's holders: about 7L calls for L logs.
To keep a node under 2,000 calls a second, its rounds were L/2 ms apart. With 4,096 logs that is two seconds for one `WAIT`.

## The decision

A round makes one call to each owner, for all of its logs, and rounds are N/2 ms apart for N nodes.

That alone would be worse for the owners. With ten logs a node, rounds come ten times as often, and each still needs a proof of every log. So an owner shares its proofs: all who have asked by then get the next one, and it proves at most 2,000 logs a second.
A proof still begins after the question arrived, so the evidence is as fresh as before.

`PeerCatchUpOfManyLogs.*` counts the calls with 40 logs: at most one for each node, and for eight questions from every node at most three times the proofs of one.

## What was not done

The proofs themselves still go by log, since each asks the holders of that log's open extent. Dropping them would let a former owner name an end that is too early.
A [confirming user](confirming-users.md) needs neither rounds nor proofs of other logs, and is the better way to pay.
