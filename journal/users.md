# Changing users while nodes run

A new user, a removed one or a new password needed a restart of every node: 600 restarts to revoke a leaked password.
The choices below are about behaviour, so nothing was measured.

| Where a node learns of users | For | Against |
| --- | --- | --- |
| Its own copy of the file, checked twice a second (chosen) | The same step as for certificates. Works while etcd is down or lost. | Nodes disagree until each has the copy. |
| The same, on SIGHUP | No polling. | One more step on each machine, and forgetting it leaves a user in. |
| etcd | One command for the whole cluster. | `harbor recover` would need users in the blocks too, and the HTTP port opens before etcd answers. |

A file that is half copied can parse and lack its last users, since `user add` appends. So a node takes a file only once it
has stood unchanged for half a second.

**Open connections close** on any change to their user. Keeping them would let a leaked password stay in use for as long as
its connection lives. The cost is that changing a password interrupts its application; two users avoid that.

**An empty list locks everyone out.** At a start it means "no password", which only loopback allows. Applying that meaning
to a running node would open it to the network, and ignoring the change would leave the last user in.

## The same users at both sites

Files made a failover depend on a person: a user had to be added twice and copied to 600 machines, and a removal that missed one site came back with its promotion.
So etcd won after all. Its two drawbacks above are met by the settings, which every log stores for `recover`, and by a small file in which each node keeps the records for its HTTP port.

| Question | Chosen | What lost |
| --- | --- | --- |
| How do users cross the link? | A call of their own, between sites that may lead. | The primary's word is passed on to peers that only receive. Entries of a log would be filtered, rewound and exported, and shown to readers. |
| One list, or a record for each name? | Records, merged by name, with removals kept. | With one list, a new primary's first change would drop a removal that the old one made while cut off. |
| Which change is later? | The one that knew of the other. [Rivals are merged field by field](bugs/rival-change-undoes-a-whole-user.md). | Dates trust clocks. A total order of whole accounts, by reigns and [weighted counts](bugs/earlier-change-undoes-a-removal.md), undid changes silently. |
| Where may the command run? | At any site that is not frozen. | Only at the primary would leave no way to revoke a password at a standby whose primary is down. |
| What if etcd does not answer? | An error, which names `--file`. | Falling back to the file would report a removal that a record overrides. |
| What if the other site does not confirm? | It succeeds, and warns. | Failing would make the runbook's step after a disaster always fail. |
| Are the files' users merged? | No. They are compared. | A site may have an `admin` of its own, though [a new pair shares one](bugs/new-pair-has-two-admin-passwords.md). Hashes are salted, so one password that was set twice looks like two, and is only a note. |

The call carries the news of promotions too, and a deposed site stores no users. Otherwise an old primary could learn that a user no longer confirms before it learned that it was replaced.

`users.pml` checks the merge, in 1.3 million states with four changes. The simulator changes one user at two or three sites under all faults, and demands that they agree and undo no confirmed change.
