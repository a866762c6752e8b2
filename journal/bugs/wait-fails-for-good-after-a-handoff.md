# After one handoff, a connection's WAIT failed for good

**Found by** a model testing the clients.

**Showed** A log left its node while DR was behind. Long after DR had caught up, each `WAIT` on a connection that had used the log answered `UNBLOCKED`.

**Cause** The connection's last position in that log was compared with the closed log's watermark, which stands still.

**Fix** On a primary, a log that has left before the call is judged by its present owner alone. A deposed cluster keeps the old rule, since its logs may go back.
The owner's word counts only once the asking node has settings as new as the owner's, so that it knows of any rejoin, promotion or accepted loss.

**Test** `WaitAfterHandoff`, `PeerCatchUp.IsNotBelievedByANodeThatHasYetToHearOfALoss`.

**Wrong guesses** That the check of the role is guard enough. It reads the node's own view, which may be old, and passes a deposed cluster.

**Cost** One more field in a message. A node that has missed a change of settings counts no peer in `WAIT` until it has caught up.
