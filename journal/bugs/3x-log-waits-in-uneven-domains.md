# A 3x log waits after a power cut of six nodes in uneven domains (open)

**Found by** a model testing [commits on five of six holders](3x-log-waits-after-a-power-cut.md).

**Showed** Six nodes in failure domains of 3, 2 and 1 lost power, and two stayed off. Every log waited for them, and `status` had given no warning. No data was lost.

**Cause** The limit of two holders in a domain applies to extra holders too. An open extent gets five there, and four in domains of 4, 1 and 1.

**Fix** None. `docs/guarantees.md` now counts at most two nodes in each domain. Starting or evicting the absent nodes ends the wait.

**Test** `OpenBug.ALogWaitsAfterAPowerCutOfUnevenDomains` is expected to fail. `PowerCutOfSix.AtOnceInEvenDomainsLeavesTheLogWritable` is its control.

**Wrong guesses** That one line would do. Letting extra holders exceed the limit made the test's logs open, but was taken back for what the code shows. `ExtentWriter::Sealed` keeps the first three fit holders whatever their domains, and four of five holders could commit within one domain. Losing that domain would then lose acknowledged writes, which is worse than a wait. A fix needs commits, seals and takeovers that count domains.

**Cost** None.
