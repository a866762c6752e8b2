# A source told a booted sink its old offset, and a promotion expired keys

**Found by** a model testing clocks.

**Showed** A standby booted two hours ahead, caught up in one batch, and had its clocks corrected. Its promotion expired keys with an hour to live.

**Cause** The first batch carried a lead that was measured before the boot, and the sink took it as beyond doubt.

**Fix** A measurement names the base of the sink's time, and the sink ignores one of another base. A sink that can only guess its time takes no relay's guess either.

**Test** `BootOfAStandby.VoidsWhatItsSourceHadMeasured`.

**Wrong guesses** None.

**Cost** A field in two messages.
