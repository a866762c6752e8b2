# Asking every address of a peer asked the same dead ones

**Found by** a directed simulation, once an unrelated change had shifted its random choices.

**Showed** A primary had lost entries that only its standby remembered, and most of the standby's addresses were silent. The takeover did not hear the one live address in time, and the log opened short. No release had this.

**Cause** The questions to each address shared one link, and a link had just been taught to keep to the addresses that it chose before.

**Fix** Each of those questions has a link of its own.

**Test** `LostTail.APeerIsHeardThoughMostOfItsAddressesAreDead`, which failed before.

**Wrong guesses** None.

**Cost** None.
