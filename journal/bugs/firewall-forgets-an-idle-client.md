# A firewall forgot an idle client's connection

**Found by** a model testing everyday operations.

**Showed** Behind a firewall that forgets connections after 350 s, a pooled connection that had been idle for 370 s got no answer.

**Cause** The client port turned keepalive on, but left the first probe at the system's two hours.

**Fix** One function sets the times for clients and nodes alike: a probe after a quiet minute. The connections between nodes, sites and etcd already had that. The HTTP port closes a connection that is idle for 10 s, and the link shaper only listens on loopback.

**Test** `test_a_quiet_connection_is_probed_before_a_firewall_would_forget_it`, which failed before. The story above was also run once behind a real firewall, and passes.

**Wrong guesses** None.

**Cost** An idle connection ends once its client's machine has answered no probe for two minutes.
