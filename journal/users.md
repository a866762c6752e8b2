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
