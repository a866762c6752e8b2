# Clocks that fall behind in an unwatched outage serve keys late (no fix exists if they claim to be right)

**Found by** a model, when [gaps](../gaps.md) were designed.

**Showed** A site was off for ten minutes, and booted with its clocks eight minutes behind. It served a key that had had five minutes to live.

**Cause** The site's date bounds an outage that nothing has measured. It did so even where other clocks denied it.

**Fix** The bound is the latest of the date, most of the machines' clocks, and each peer's clocks. At first only the last peer that was heard counted, which an attacking model found. A date that the machines denied when the outage began bounds nothing.

**Test** `Gap.MayBeAsLongAs*` and `Gap.IsNotShortenedByADateThatTheMachinesHadLeftBeforeIt`.

**Cost** Beside a peer whose clocks are ahead, more keys give errors around their deadlines.

## What is left, and why

`Gap.SeemsShorterIfAllClocksFellBehind...` shows the limit, and that an operator who knows better can end it.

Take two runs. In one the site is off for two minutes, with right clocks. In the other it is off for ten, and all clocks lose eight. Every disk, clock and message is the same in both, so Harbor gives the same answer for a key with five minutes to live.
Nil is wrong in the first, and the value in the second. An error is safe in both, but the same holds for any life and any outage. So every key with a deadline would fail after every unwatched power cut, restore and move to other machines, until an operator came.
That breaks the promises that a site comes back by itself, and that earlier releases' data opens whole. Half or fewer of the machines are not heeded either, since their clocks are promised to change nothing.
The same holds until a peer has answered, since a silent peer may be gone for good.

Since [0.5.0](../nobody-settles-an-outage.md) the kernel's NTP status is one more witness. That covers the common case, of machines that boot from their last saved date: see `Gap.HasNoBoundUntilNtp...` and `ExpiryStories.WithBootsThatAwaitNtp`. It says nothing on machines whose host keeps their time, and it vouches for a wrong server too.
