# A shunned node handed its stream to a node of the same slow machine

**Found by** a run on separate machines.

**Showed** The stream took 891 ms to open there, and logs moved twice.

**Cause** A machine's nodes are shunned or marked down one by one, and the plan knew nothing of that. The machine that had lost a stream even had the fewest, so it was the first choice.

**Fix** A node is a suspect if another on its host is down, stopping or shunned. Streams pass suspects over, and logs do so among equally loaded nodes. If a third of the nodes would be suspects, none is.

**Test** `LandingStreams.LeaveTheMachineOfAShunnedNode` and `Planning.PassesOverTheNeighboursOfANodeInTrouble`, which both fail without the fix.
