# A replaced primary still confirms in two ways through another peer (open)

**Found by** a model that attacked the [fix for waits through a third site](wait-confirms-an-ended-era-through-a-third-site.md). 0.4.0 has both.

**Showed** One of two standbys is cut off and promoted, and the primary does not hear of it.

1. A wait that names the era and the other standby answers 1. `rejoin` then drops the write.
2. If the promoted site has a filter, replies and waits on other keys are still confirmed. A lock was granted at both sites.

**Cause** Only a receipt from the promoted peer could show that the era stands, and neither request asks for one.

**Fix** None was tried. A wait that names a peer is meant to speak of that peer alone, and to work while another is down. Asking `Keepers` too would end that, and is one condition in `AwaitKeyInLog`.
Waiting for a filtered peer would make it delay all keys. Instead, `promote` could need `--force` on a filtered copy whose primary awaits another peer. A peer that was added with `--prefix` no longer deposes its source by default, so in a rerun the writes stayed there.

**Test** `OpenBug.AWaitThatNamesAPeerSucceedsInAnEraThatAnotherHasEnded` and `OpenBug.APrimaryConfirmsOtherKeysAfterAFilteredPeerIsPromoted` are expected to fail. `ReplacedPrimary.*` is their control.

**Cost** None.
