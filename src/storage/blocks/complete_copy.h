#pragma once

#include "storage/blocks/messages.h"

namespace harbor {

// Gives a copy of an earlier epoch blocks that its writer meant it to have, and answers once they
// are synced. They replace what a torn append left. Fences the log as FenceLog does.
// kNotFound: there is no such copy. kRefused: it ends before `offset`.
struct CompleteCopy {
  static constexpr std::string_view kMethod = "blocks.complete";
  using Reply = Empty;

  Epoch epoch{};
  CopyId copy;
  uint64_t offset = 0;
  Bytes bytes;
  HARBOR_FIELDS(epoch, copy, offset, bytes);
};

}  // namespace harbor
