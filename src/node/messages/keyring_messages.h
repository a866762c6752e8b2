#pragma once

// What `harbor keys` asks of nodes. No key is ever sent.

#include "core/cipher/key_id.h"

namespace harbor {

struct HeldKeys {
  std::vector<KeyId> in_ring;  // The live keys of its ring file, so those that a restart keeps.
  KeyId in_use{};
  KeyId oldest_in_use{};  // Also by the tables that it is still writing.
  HARBOR_FIELDS(in_ring, in_use, oldest_in_use);
};

// The node reads its ring again.
struct ReloadKeys {
  static constexpr std::string_view kMethod = "node.reload_keys";
  using Reply = HeldKeys;
  HARBOR_FIELDS();
};

// The owner of a log or landing stream stores again all that it can, with the key that it uses.
struct RewriteLog {
  static constexpr std::string_view kMethod = "log.rewrite";
  using Reply = Empty;
  LogId log{};
  HARBOR_FIELDS(log);
};

}  // namespace harbor
