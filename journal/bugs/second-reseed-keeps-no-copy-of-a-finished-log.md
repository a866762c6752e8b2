# A second reseed kept no copy of a log that the first had finished

**Found by** a model that attacked the fixes of reseeds.

**Showed** One log finished its seed and confirmed five writes while another was still seeding. The reseed was run again, and the source was then lost. The site had none of the five.

**Cause** There is one old copy. The unfinished log needs the earlier one, so that stayed, and the finished log was emptied with no copy.

**Fix** While another log still needs the earlier copy, a log that has more than that copy is not emptied. It goes back to the fork, as in a plain rejoin. If it cannot catch up from there, or its filter has changed, the reseed is refused until the operator drops the branch.
The same rule now remakes a branch that a killed run left half made beside an empty log.

**Tried** At first every such reseed was refused. But a finished log always has new heartbeats, so that refused the plain rerun of a killed command, and an existing test failed.

**Test** `UnfinishedReseed.*`, which replace the expected failure.

**Cost** Such a run does not copy the finished logs again, and says so. Their newer keys are in the cluster, and not in `export --before-reseed`.
