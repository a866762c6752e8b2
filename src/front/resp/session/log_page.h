#pragma once

#include "front/resp/protocol/reply.h"
#include "log/owner/served_log.h"

namespace harbor::resp {

// What a call of HARBOR.LOG asks for.
struct LogPage {
  Position from;
  uint64_t count;
  std::optional<uint64_t> skip;  // If set, one entry's effects after so many.
  size_t most_bytes;
  // If set, the term that the reader's last page ended with, or 0. The reply has this page's.
  std::optional<TermId> after;
};

// Throws a Rejection if the first entry, or with `skip` the first effect, does not fit, or if the
// page may go on from an entry that the log has dropped.
Task<> ReplyLogPage(std::shared_ptr<ServedLog> log, LogPage page, Reply& reply);

}  // namespace harbor::resp
