#pragma once

// When a peer counts as holding a client's writes. These waits run beside a connection's later
// commands, and first let its earlier ones finish.

#include "front/resp/session/client.h"

namespace harbor::resp {

// For WAIT: how many peers hold all that the connection has seen and all that the cluster's
// logs hold, once `wanted` do or at the deadline.
Task<int64_t> AwaitPeers(Client& client, int64_t wanted, Instant deadline);

// For HARBOR.WAIT: whether by the deadline the peer, or with no name any that keeps the key, says
// anew that it holds all that the key's log does. With an `era`, it is an error unless that is
// still the cluster's, and all the peers that a confirming user would wait for must say so too.
Task<bool> AwaitKeyAtPeer(Client& client, BytesView key, std::optional<std::string> name,
                          std::optional<BytesView> era, Instant deadline);

// The same for one entry, which may have been written on any connection or site. It needs the peers
// that a wait with an era does, and is an error unless the primary has that entry.
Task<bool> AwaitEntryAtPeers(Client& client, BytesView key, std::optional<std::string> name,
                             EntryId entry, Instant deadline);

// Whether `done`, which may depend on watermarks, holds by the deadline. Throws kNotOwner if the
// log closes first.
Task<bool> AwaitLog(ServedLog& log, Instant deadline, std::function<bool()> done);

}  // namespace harbor::resp
