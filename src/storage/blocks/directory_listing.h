#pragma once

#include "storage/blocks/messages.h"

namespace harbor {

// As ListCopies, but only a log's directories. Uses no disk, so that a takeover can wait for it.
struct ListDirectories {
  static constexpr std::string_view kMethod = "blocks.directories";
  using Reply = CopyList;

  LogId log{};
  HARBOR_FIELDS(log);
};

}  // namespace harbor
