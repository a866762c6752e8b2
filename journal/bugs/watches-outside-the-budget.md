# Watches took memory outside of the clients' budget

**Found by** a model testing the clients.

**Showed** 800 connections that each watched 3,000 keys took a node to 735 MiB, with a limit of 256.

**Cause** Cause 11: watches were not charged.

**Fix** They are charged at about their real size, and a large `WATCH` is refused once half of the buffer is in use.

**Test** `SessionTest.WatchesShareTheNodesBuffer`.

**Wrong guesses** None.

**Cost** None.
