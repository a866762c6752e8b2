# After a power cut, logs took no write for as long again as it had lasted

**Found by** a model that tested real processes.

**Showed** The primary was off for 20 s while its standby stayed up, and clients read as it returned. Then 10 to 30 of 30 logs committed nothing for another 20 s. 0.3.0 was not affected.

**Cause** The owner was committing a term that left the outage out, as a gap. The peer's answer came meanwhile, and a read took a time that included the outage. A log's time never goes back, so the first batch took that time too, and waited for it by the new term's clock.

**Fix** What peers say of the time is put aside while a term is being committed. It then measures the gap.

**Test** `Gap.HoldsUpNoWriteIfClientsReadWhileItIsMeasured`, which failed before. The power cuts on separate machines had missed it, since their load only wrote.
