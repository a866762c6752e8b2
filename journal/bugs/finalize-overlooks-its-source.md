# `upgrade finalize` on a standby overlooked its source

**Found by** a model that tested 0.4.0.

**Showed** DR was finalized while all of the primary ran the earlier release. It could then not go back, and `switchover` was refused.

**Cause** The command asked only the cluster's peers. A standby that has never changed roles does not list its source.

**Fix** It also asks the sources that the standby's logs name. If no log answers, that is an obstacle too.

**Test** `Levels.AStandbyAsksASourceThatIsNotItsPeer`.

**Cost** Finalizing a standby whose source is out of reach needs `--force`.
