# A watermark outlived its peer's loss

**Found by** a model that read 0.4.0's known issues.

**Showed** After a standby had lost more than m blocks, its source showed the old watermark until its next call there, even after `accept-loss`. Until the next heartbeat, `HARBOR.WAIT` answered 1 by it.

**Cause** `HARBOR.WAIT` took a watermark of any age, unlike `WAIT` and confirmed replies. And a standby only ever answered its source.

**Fix** `HARBOR.WAIT` needs a receipt that arrives after the call, and has an entry committed if none is due. A standby tells every site in reach before it accepts a loss or goes back for a consistent promotion, and they withdraw the watermark.
A source that is cut off still shows what it last heard. It can learn nothing else, and no wait succeeds by that.

A model then found that a plain `WAIT` gets a new receipt for only one log, so it went on counting such a peer for seconds. The notice is now also given when the loss is found. A `WAIT` could still succeed before that arrived, or if it was lost. So it now needs a new receipt for every log, as `HARBOR.WAIT` does for one.
It also needed one new entry, so it answered 0 for the 10 s in which a primary below full width still tries to commit. A receipt now does instead.

**Test** `PlainWait.*`, `ConfirmingUser.APlainWaitCounts*`, `Confirmation.NoneIsShownOnceTheLossIsFound`, `WaitTest.NoWaitRestsOnAReceiptFromBeforeItsCall`, `Confirmation.NoneIsShownOnceTheLossIsAccepted` and `IdleRelay.*`.

**Wrong guess** That an entry could always be had. A model that attacked the fix saw waits take 5 s on a primary below full width. The shipper now probes if none comes: see `ConfirmingUser.AWaitGetsItsReceiptEvenIfThePrimaryCannotCommit`.

**Cost** A wait for a write that the peer already holds takes a round trip between the sites, so one with a shorter timeout answers 0. A plain `WAIT` makes every idle log commit an empty entry. `accept-loss` waits up to a second for a silent site.
