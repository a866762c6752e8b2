# A receiver that rejoined never trimmed its log

**Found by** a model that attacked the fixes, on real processes.

**Showed** A peer that had all keys but could only receive was promoted, and rejoined. It then kept every entry, with no warning.

**Cause** A promotion makes the former source a peer. That primary takes nothing from a receiver, so the peer's watermark stayed unknown.

**Fix** A receiver's `rejoin` removes the primary from its peers.

**Test** `test_a_receiver_that_rejoins_keeps_no_log_for_the_primary`, which failed before.

**Left** If another standby had fed the receiver, that one stays its peer until `peer remove`.

**Cost** None.
