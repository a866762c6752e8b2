# A trial of the manual

The manual was rewritten for 0.4.0 by models that knew the code. To find what it takes for granted, another model played a new operator, with only the manual and the release's bundle. It read no source until the tasks were done.

Loopback addresses stood for machines, and the processes were started by hand, on three cores. So the steps with apt, SSH, systemd, `tc` and S3 were not tried. The client used redis-py 4.3.4.

## The tasks

Each ran once, and each succeeded.

| Task | How the data was checked |
| --- | --- |
| The tutorial | Every value was as the page says. |
| Deploy 5 and 18 nodes with TLS and users; pay exactly once | 100 payments, each sent twice, were charged once. |
| A drill | 50 more payments were on the branch, and the primary's balances did not change. |
| Undo a bad deploy | Three damaged keys were restored, and all balances were right. |
| Back up to a folder, and restore to a new cluster | All 100 receipts and their balances, a list and a deadline came back. |
| Rebuild that cluster's standby empty | As the page says, it got nothing and confirmed nothing until `peer add`. Then `verify` passed. |
| Upgrade a pair from 0.3.0 | 500 strings read back, and `verify` matched 1,009 rows. |
| Restart its 23 nodes in turn | A counter equalled its 732 answered increments. |
| Under payments: replace a disk and a node, lose the primary, promote, rejoin, replay, switch back, and lose each site's etcd | All 8,774 receipts and their balances were right. Of four lost writes, two were replayed. The others were true conflicts, one with the client's own repeat. |

## What was mended

Most gaps were states that are expected but look like faults, and that the task's page did not mention.

- Halfway through an upgrade, DR reports a silent primary and mentions `promote`. The new command cannot show the old primary's status, and the page had just replaced the old command.
- A restored backup refuses even the reads of a confirming user, until it has a standby.
- A small primary's first `status` ends with a note about power cuts, and etcd warns of an invalid file.
- The page on history implied that `--keep 0` needs `--yes`. Without a floor it does not, and the trial dropped its history so.
- On loopback, `init` needs `--secure`, and made five nodes for four hosts.
- Adding a peer left out its users. The tutorial offered only a build from source. The README's link to it led to another page.
- In the program: [the exit code without `--yes`](bugs/missing-yes-exits-with-1.md), and [`link` without its process](bugs/link-heals-without-its-process.md).

## What was left

- `status` overstates the lag of a peer whose position it does not know. It gave 2 minutes for a standby that had been emptied some 15 s before, and 4 minutes on a deposed primary 30 s after the disaster.
- With all nodes down, `status` says `0 of 4 served`, but `6 logs not surveyed`. The other two are presumably landing streams.
- `promote` advises pausing a peer "to go on with the others" when there are no others.

## A wrong guess

An absolute `--data-dir` below the cluster's file was written as a relative path, so the data followed each machine's copy of the file. That looked like a way to put data in `/etc/harbor`. The source showed that it happens only when all hosts are loopback addresses.
