# A killed `recover` left every log closed

**Found by** a model fixing [overlapping commands](overlapping-recovers-stop-the-site.md).

**Showed** After the command was killed, no log was served until it was run again.

**Cause** It raises the nodes' generation first, and etcd's last. In between, the nodes refuse every owner.

**Fix** Before that, the command names three nodes as its deputies, and repeats it every 2 s. After 16 s of silence, the first runs the recovery itself, without `--force`. The others wait for 32 and 48 s.
That is as safe as two overlapping commands. A command that fails dismisses its deputies, since its operator has been told.
The first version let a deputy use its own file. That may be from before the nodes with the latest writes were added, so the command now hands over its list. `KilledRecover.IsFinishedWithTheNodesThatItsFileListed` failed before.
It also took the file's first three nodes. A model that attacked it found that those can share a machine with each other and with the command. They are now on different machines, and spread over failure domains. `Machines.ARecoverIsFinishedThoughTwoRestartAsItIsKilled` failed before.

**Options** Lowering the generation again is unsafe, since the command may only be paused. A node cannot act on its stored generation alone, which is also ahead of an etcd that was restored.

**Test** `KilledRecover.LeavesNoLogClosedWhateverItsLastStep`, which fails without the fix. On real processes, the command was killed once it had raised a node's generation. A key was read 19 s later. Before, the logs were still closed after 45 s.

**Cost** Interrupting the command no longer stops the recovery. Deputies keep their task in memory, so the command must still be run again if all three restart, or if the recovery fails.
