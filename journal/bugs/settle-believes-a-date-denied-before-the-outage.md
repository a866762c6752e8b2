# settle-outage believed a date that was denied before the outage

**Found by** a model testing the fixes.

**Showed** Clocks that were 2 h behind were mended 10 s before a boot. An outage of a second was settled as 2 h.

**Cause** Only the date at the gap's end was checked.

**Fix** A term records whether its date is denied, and a gap that begins so cannot be settled by dates. An idle log records that with its next heartbeat.

Another model found that `--outage` was still checked against such dates. After a primary whose clocks were an hour slow, `--outage 1h` passed for an outage of seconds, and a lease was gone. Any length but 0 now needs `--force` there.

**Test** `Gap.IsNotSettledByADateThatTheMachinesDeniedBeforeIt`, and `test_a_length_from_a_date_that_a_peer_had_denied_needs_force`, which failed before.
