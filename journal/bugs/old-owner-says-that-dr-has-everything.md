# A log's old owner said that DR had everything

**Found by** a model that tested 0.4.0.

**Showed** After a planned move, `HARBOR.WATERMARK` on the old owner gave a position below one that the heir had acknowledged, with an equal watermark. That reads as no lag. It happened 25 to 40 times a run.

**Cause** A log that had been handed over still took new calls, and the command proved no ownership.

**Fix** It proves ownership as `HARBOR.POSITION` does, which also covers an owner that was paused. An old owner only finishes the calls that it had begun.

**Test** `ConfirmingUser.AFormerOwnerDoesNotSayThatThePeerHasEverything`.

**Cost** A round among the log's holders, which calls share. `bench` learns of a moving log's last entries only from the heir, so its lag across a move can be too high, and never too low.
