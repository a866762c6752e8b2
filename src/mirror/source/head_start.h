#pragma once

#include "log/owner/open_log.h"
#include "mirror/link/peer_link.h"
#include "mirror/wire/options.h"

namespace harbor {

// Lands a log's newest entries while the probe that was sent at `probed_at` is late, under the
// grant that the log last used. So an heir needs nothing of the log's owner at the peer to make
// them safe. It moves no watermark: the probe's answer does, once the peer has collected them.
//
// It guesses where its predecessor had come to. Too early, it repeats some entries. Too late, what
// it lands waits beyond a gap for the usual shipping. It ends after some seconds.
// See journal/heirs-and-the-sink.md.
Task<> LandAhead(OpenLog& open_log, const Peer& peer, PeerLink& link, const MirrorOptions& options,
                 Instant probed_at);

}  // namespace harbor
