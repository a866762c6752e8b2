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

// The last entry of a log that a connection was given.
struct LastListed {
  Position position = 0;
  TermId term{};
};

// Throws a Rejection if the first entry, or with `skip` the first effect, does not fit, or if the
// page goes on from an entry that the log has dropped.
Task<> ReplyLogPage(std::shared_ptr<ServedLog> log, LogPage page, LastListed& listed, Reply& reply);

}  // namespace harbor::resp
