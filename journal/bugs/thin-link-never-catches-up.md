# On a thin link that buffers, a backlog was sent over and over

**Found by** a model testing the mirror over `harbor link`.

**Showed** At 0.5 Mbit/s, six values of 400 kB need 38 s. After 155 s and 9.7 MB, five entries were still unconfirmed. A backlog of 32 logs at 4 Mbit/s, and one 10 MB value at 1 Mbit/s, fared the same. A TCP proxy would do this too; shaping in the kernel did not.

**Cause** Two rules dropped healthy connections in mid-batch.

- Linux applies `TCP_USER_TIMEOUT` to a closed window too, and a slow proxy keeps its window closed for over 3 s. [The first design](../transport.md#telling-silence-from-slowness) knew that, and [a later fix](../full-size.md) set the option all the same.
- A caller allows a second for a sign of life after a ping. The receiver gave one only for each whole TLS record, and 16 KiB take longer when connections share such a link.

**Fix** The channel watches for a stall itself. It drops a connection that has bytes in flight once, for 3 s, none was acknowledged and nothing was heard. A receiver gives its sign of life for part of a record too. Both limits are as long as before, and pass in steps, so a pause of the process itself does not use them up.

**Test** `AVerySlowLink.OutlastsAClosedWindow` and `OutlastsAPing` in `src/core/system/tls_network_test.cc` both failed before. `IsGivenUpOnceItStops` shows that a dead one is still dropped. On real processes the three backlogs now take 41, 62 and 83 s, where the link alone needs 38, 48 and 80.

**Wrong guesses** That the limits must grow after each drop, and the shipper's window shrink. Neither was needed.

**Cost** A timer and a system call every 250 ms for each connection that is sending. A connection that gets less than a packet a second is still dropped.
