# A handoff bounced clients between two nodes

**Found by** a model, when `test_added_nodes_take_their_share_of_the_logs` failed once on a busy machine.

**Showed** A client gave up after 200 `MOVED` replies in a row.

**Cause** The former owner redirected as soon as it knew of the handoff. The heir heard of it only from its own watch, and redirected back until then. That is read from the code; the run's logs do not show it.

**Fix** The former owner sends the heir the new record as soon as it has it.

**Test** `HandoffNews.ReachesAnHeirWhoseWatchIsLate`, which failed before.

**Cost** One message for each handoff.
