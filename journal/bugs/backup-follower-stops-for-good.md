# `backup run --follow` stopped for good, or stored rounds under a bare mount point

**Found by** a model testing the operator's tools on real processes.

| Showed | Cause | Fix |
| --- | --- | --- |
| After its site was off for 40 s, a follower never stored anything again. | After one failure its calls have no patience, and those never read the view. | It reads the view after each pass that fails. |
| A follower of the release before stopped at the first restart after `upgrade finalize`, and did not say why. | The view's refusal was swallowed. | It exits with that error. 0.4.0 cannot, so the runbook says to restart agents. |
| A folder that was unmounted for a few rounds lost all earlier times. | The agent made it anew, and later rounds linked to those that the mount then hid. | A command that has written to a folder refuses it once all that it wrote to is gone. |
| With the furthest chain broken and only a stopped standby left, nothing could be restored. | The standby's new base never overtook that chain. | `--ends` passes over a broken chain that has a successor. The default still refuses, since it would lack covered writes. |

A log whose last entries are on too few disks now fails a run too, where it passed for one that stood still.

**Test** `CoveredWrites.AFollowerGoesOnAfterItsSiteWasOffForLong`, `test_a_follower_stores_nothing_while_its_folder_is_away` and `CoveredWrites.TheEndsOfAStoppedStandbyStandInForAFurtherChainThatIsBroken`.

**Cost** A follower whose folder is deleted on purpose must be restarted.
