#pragma once

#include "front/resp/reply.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

// What a call of HARBOR.LOG asks for.
struct LogPage {
  Position from;
  uint64_t count;
  std::optional<uint64_t> skip;  // If set, one entry's effects after so many.
  size_t most_bytes;
};

// Throws a Rejection if the first entry, or with `skip` the first effect, does not fit.
Task<> ReplyLogPage(std::shared_ptr<ServedLog> log, LogPage page, Reply& reply);

}  // namespace harbor::resp
