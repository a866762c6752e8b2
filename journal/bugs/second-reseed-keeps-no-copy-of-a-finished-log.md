# A second reseed keeps no copy of a log that the first had finished (open)

**Found by** a model that attacked the fixes of reseeds.

**Showed** One log finished its seed and confirmed five writes while another was still seeding. The reseed was run again, and the source was then lost. The old copy had none of the five.

**Cause** There is one old copy. The unfinished log needs the earlier one, so that stays.

**Left** Nothing was tried. The second run could leave finished logs alone if they follow the same source.

**Test** `OpenBug.ASecondReseedKeepsNoCopyOfWhatAFinishedLogGotSinceTheFirst`.
