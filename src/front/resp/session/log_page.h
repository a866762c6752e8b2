#pragma once

#include <map>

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

// The terms of the entries of a log that a connection was last given at each position.
class ListedTerms {
 public:
  static constexpr size_t kMostRanges = 1024;

  void Note(Position first, Position last, TermId term);
  std::optional<TermId> At(Position position) const;
  // Whether what it was last given there may be of a term other than `term`.
  bool MayDiffer(Position position, TermId term) const;
  // Yields true only the first time.
  bool Warn() { return !std::exchange(is_warned_, true); }

 private:
  using Ranges = std::map<Position, std::optional<TermId>>;
  struct Span {
    Position first;
    Position end;
  };

  void Blur(Ranges::const_iterator range);

  // Each holds up to the next. If there are too many, the outermost are blurred.
  Ranges from_;
  // One span for each term, around all such ranges. No client can add terms.
  std::map<TermId, Span> blurred_;
  bool is_warned_ = false;
};

// Throws a Rejection if the first entry, or with `skip` the first effect, does not fit, or if the
// page goes on from an entry that the log has dropped.
Task<> ReplyLogPage(std::shared_ptr<ServedLog> log, LogPage page, ListedTerms& listed,
                    Reply& reply);

}  // namespace harbor::resp
