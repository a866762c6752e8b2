# A wait counted a receipt that the peer had sent before the call

**Found by** a model that checked clients' records against the guarantees.

**Showed** A primary was paused with a receipt in its socket. On waking it answered 1 to waits that were sent after every DR node had died, or after DR had been promoted. The peer had held those writes, and none was lost.

**Cause** Receipts were numbered as they arrived. So "after the call" said when the primary had heard the peer, and not when the peer had spoken.

**Fix** Invariant: a receipt with a higher number than a wait's was made by the peer after that call. A batch or a probe draws its number before it is sent, and a wait draws one from the same counter (`log/owner/receipt_numbers.h`). Nothing stored or sent has changed. Check-ins move no watermark, and no wait reads a relay's. Three things follow:

- A batch that is under way no longer serves a wait, so every wait asks for an entry.
- A log that cannot commit probes again if a wait has come since its last request.
- Nodes renew the question of a `WAIT` each second, with a new number, so on a slower link no receipt would ever count. There a primary's watermark beyond the goal counts too, since that entry was committed after the call.

**Test** `LateReceipts.*`. The three that hold back the answer of a lander, the sink and a probe failed before, each for all four forms of wait. Two unit tests that count a log's entries now expect the wait's own. No Spin model covers the order of calls and receipts.

**Wrong guesses** That a log which cannot commit would answer within two round trips. Behind another probe it takes 200 ms more.

**Cost** A wait that is sent after its write's reply takes one commit more, and an idle log gets one more empty entry. Means of 20 in the simulator, with a round trip of 80 ms:

| | Before | After |
| --- | --- | --- |
| A confirming user's `SET` | 84.7 ms | 84.7 ms |
| `SET` and `HARBOR.WAIT` in one pipeline | 84.6 ms | 84.3 ms |
| `HARBOR.WAIT` after the write's reply | 83.1 ms | 88.0 ms |
| `WAIT` after the write's reply | 83.5 ms | 88.3 ms |

Repeating a wait whose timeout is below the round trip no longer succeeds by chance. By reading, `WAIT` times out on a log that commits nothing if a round trip takes over about 0.8 s. `HARBOR.WAIT` does not.
