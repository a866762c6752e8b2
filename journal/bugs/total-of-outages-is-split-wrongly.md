# The total of two outages was split wrongly

**Found by** a model testing expiry.

**Showed** A key that was set between two outages expired early if they were settled by dates, and was served late if they were settled by a total. A peer that knew the total measured neither.

**Cause** Only the total is known. The dates between the outages may have been wrong, and a length of 0 for the second was taken as exact.

**Fix** A total counts in full for older keys. For a key from between, it is only an upper bound, so that key may get an error. A peer's total is recorded in the same way.

**Test** `Gaps.DatesThatWereBehindBetweenTwoExpireNothingEarly`, `Gaps.ATotalServesNoDeadKeyThatWasSetBetweenThem`, `Gap.TwoInARowAreMeasuredTogetherByAPeerThatHeardNeither`.
