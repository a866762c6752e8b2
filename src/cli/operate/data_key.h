#pragma once

// Taking a data key into use, and out of it. Each step may be run again after any failure.
//
// 1. A key comes into use only once every node that is up has it in its ring file.
// 2. A key is retired only once no node can write with it, and then nothing stored is found to use
//    it or any key before it. No step makes a new use of an old table except under a pin, which
//    counts as a use itself.

#include "cli/operate/key_uses.h"
#include "node/messages/keyring_messages.h"

namespace harbor {

// Has each node that is not evicted read its ring again. By name.
Task<std::map<std::string, Result<HeldKeys>>> AskNodesForKeys(Site& site);

// Returns once every log has recorded the key, and every node that is up writes with it. Throws
// kRefused, with nothing changed, if such a node lacks it. Yields the nodes that are down.
Task<std::vector<std::string>> UseDataKey(Site& site, KeyId key);

// Has the logs and landing streams store their present data again. What that replaces goes with the
// next trim, or when history has passed it.
Task<> RewriteLogs(Site& site, std::function<void(size_t done, size_t all)> progress = {});

// Throws kRefused, saying why, unless the key may be retired. The site must have its keys.
Task<> RequireUnused(Site& site, KeyId key);

}  // namespace harbor
