#pragma once

// Writes and compares whole keys of any of a cluster's logs. Both calls yield their results in the
// order given, outlast a log's move, and need a site that has been refreshed.

#include "cli/operate/site.h"
#include "node/messages/key_messages.h"

namespace harbor {

// No key may have two parts in one call, and a key's next part may follow only one that was
// written. Until its last, clients see the key partly written. If this throws, as it does with
// kReadOnly on a standby, any of the parts may have been written.
Task<std::vector<KeyOutcome>> WriteKeys(Site& site, std::vector<KeyWrite> writes);

Task<KeyDigests> DigestKeys(Site& site, std::vector<Bytes> keys);

}  // namespace harbor
