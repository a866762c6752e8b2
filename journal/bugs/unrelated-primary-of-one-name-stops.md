# An unrelated primary with the same name and peer stops

**Found by** a model reading the limits that the journal listed.

**Showed** In a simulation, a second primary was given the first one's name and standby. It stopped being a primary; under another name it went on. The first went on shipping.

**Cause** A primary that was rebuilt on empty disks looks the same, and must stop, or it would answer nil for keys that its peer holds.

**Fix** None can exist. Take a site that is rebuilt on new machines while the old ones run on, and an unrelated site with a copy of the same file. Each has
that name, that peer, empty disks and a new id, and in each case the first primary goes on shipping. Every disk and message is the same, and only the
keys that clients expect differ. So any rule that lets the second go on lets the first answer nil for confirmed keys.

The harm is small. The file is wrong anyway, since that peer would never take the second primary's data. A new cluster that reaches the peer becomes a
standby before its first write, and logs why. A running one is refused by `peer add`, and goes on.

**Test** `Namesake.*` holds both answers in place.

**Wrong guesses** Going on while the first primary is alive, for the reason above.

**Cost** None.
