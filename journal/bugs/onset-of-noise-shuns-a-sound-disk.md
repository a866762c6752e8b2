# A sound disk was shunned when all disks turned noisy

**Found by** `NoisyDisks.OnlyTheSlowOneIsMarked`, once another change had shifted its random numbers. One seed in 100 showed it.

**Showed** In the first seconds of noise on every disk, the unluckiest node was shunned for 11 s.

**Cause** Fellows are [also judged over a longer time](a-lull-among-noisy-disks-shuns-a-sound-one.md), which was still quiet.

**Fix** A fellow whose disk has just had its first late period is no yardstick.

**Test** `Symptoms.NoiseThatHasJustBegunOnFellowsTooMakesNoDiskStandOut`, which failed before.

**Wrong guesses** None.

**Cost** A disk that turns slow just as most others have a hiccup is shunned up to 2 s later.
