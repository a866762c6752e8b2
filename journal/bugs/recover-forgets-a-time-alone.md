# `recover` could forget a time alone

**Found by** a model, by reading.

**Showed** In the simulator, `recover` found nothing of one log, and the others were from before the [time alone](../answering-alone.md). The primary then made a pact, and let its witness be removed.
That log's writes would be lost if it came back, and the primary was lost before it had shipped them. The test stops short of that, and the model shows it (`PRESUMES_NONE`).

**Cause** `recover` takes the latest settings that it can read, and any one log may be alone in having bound the time.

**Invariant** While a log may hold a reply that was given alone and not shipped, the settings have a time alone, also after `recover`.

**Fix** Unless `recover` reads every log to its end and finds no such time, a primary with a witness gets one that is ending. The usual rule drops it, once every log is open and shipped. Nothing new is stored.
A pact in those settings stays, since it may never have ended. If it has, the witness or the heir knows, and no new one is made.

Two more holes of the kind were closed with it. Each has a weakening in `alone.pml`, and no simulated fault.

- `recover` could forget that the witness was removed, and so take a peer to be aware of it. The peers are now asked again (`KEEPS_AWARE`).
- It could forget the witness itself, and then presume nothing. A peer is now noted as aware only once every log has bound the witness (`AWARE_UNBOUND`). A fenced promotion still notes the old primary without asking the logs that it did not see.

| Option | Why not |
| --- | --- |
| No log answers alone until all have bound the time. | One closed log would stop the payments of all others whenever DR was away. |
| A pact is armed only once the heir has caught up. | The witness could still be removed, after which `promote` needs no flag. |
| The log that comes back puts the time back. | A pact may have been made meanwhile, and a takeover would have to end it. |

**Cost** After a `recover` that leaves a log closed, `status` warns of a time alone even if there was none. Until that log is open or given up, the primary does not begin to answer alone, switch over, or remove its witness without `--force`.

**What no server can do** If every disk is put back to before the time, and nothing later is in reach, this is [a site that is put back](../proofs-0.5.0.md). The primary has then lost those writes itself.

**Tests** `Alone.IsPresumedByARecoverThatCannotReadALog` failed before. `alone.pml` holds with `UNREAD` in 361,763 states.
