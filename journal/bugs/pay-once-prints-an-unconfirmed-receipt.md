# The example printed a receipt that one site held, with no warning

**Found by** a model testing clients.

**Showed** An operator turned confirming off while payments waited for a dead standby. Each printed its receipt without the warning for a user that does not confirm.

**Cause** The example asked only before its script. The library then logged in again, and repeated the script as the changed user.

**Fix** It asks after the script too.

**Test** `test_a_payment_that_is_waiting_when_confirming_ends_gets_the_warning`.

**Cost** One more round trip in the example.
