# A gap that was measured between two heard leads could be too long

**Found by** a model that wrote down [what the logs' time must keep](../gaps.md#what-it-must-keep). It was not seen on real processes.

**Showed** With two gaps, of which the later was measured first, older keys could expire early by the delay of a slow answer.

**Cause** The earlier gap's length was one heard lead less another. Each is a lower bound, so their difference bounds nothing.

**Fix** Every gap is measured against the present spell, whose lead is exact, less the gaps after it.

**Test** `Gaps.ASlowAnswerAboutALaterSpellLengthensNone` and `TimeModel.*`.

**Cost** None.
