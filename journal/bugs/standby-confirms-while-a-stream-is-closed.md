# A standby confirmed writes while one of its landing streams could not be opened

**Found by** a model that tested confirming users.

**Showed** m+1 holders of one stream died, its lander among them. Reads on DR failed and so did `promote`, but writes were still confirmed, and `status` said that the copy was current and that a promotion would serve at once.

**Cause** A receipt needs one stream of the grant, while a read, a promotion and a takeover need both. The sink and `status` looked only at the log's own stripes.

**Fix** A granted stream that has not answered for 3 s counts as a stripe that is out of reach, so nothing new is confirmed. `status` calls no standby current, or ready for promotion, while one of its streams is not open.

**Test** `UsableCopy.NothingNewIsConfirmedWhileOneGrantedStreamCannotBeOpened` and `ReportTest.ACopyWithAStreamThatIsNotOpenIsNotCurrentNorReadyForPromotion`.
