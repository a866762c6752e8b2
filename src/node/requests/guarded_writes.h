#pragma once

// Writes that an operator's command planned earlier, and that must not undo what clients have
// written since.
//
// Invariant: a write is made only if no entry after `since`, but for those of the same call, has
// written any of its keys, even to no effect. So a call that is repeated or delayed makes no write
// twice.

#include "log/collections/reapply.h"
#include "node/requests/key_reads.h"

namespace harbor {

struct WriteOutcomes {
  enum class Outcome : uint8_t {
    kWritten,
    kChanged,  // One of its keys has been written since.
    kUnfit,    // It does not fit what its keys hold.
    kBlocked,  // An earlier write of the call to one of its keys was not made.
  };

  std::vector<Outcome> outcomes;  // Of the first writes, and at least one. The rest were not tried.
  Position before = 0;            // The call's entries are all that lie between these two.
  LogPoint after;
  HARBOR_FIELDS(outcomes, before, after);
};

// Stores each part as one entry. A key whose deadline has passed is deleted.
struct RestoreParts {
  static constexpr std::string_view kMethod = "keys.restore";
  using Reply = WriteOutcomes;

  LogId log{};
  LogPoint since;
  std::vector<HeldPart> writes;
  HARBOR_FIELDS(log, since, writes);
};

struct MarkedWrite {
  ExportedEffects effects;
  Bytes mark;
  HARBOR_FIELDS(effects, mark);
};

// Makes each exported write again, as one entry with a note of its mark.
struct ReplayWrites {
  static constexpr std::string_view kMethod = "keys.replay";
  using Reply = WriteOutcomes;

  LogId log{};
  LogPoint since;
  std::vector<MarkedWrite> writes;
  Dating dating;  // Of the fork.
  HARBOR_FIELDS(log, since, writes, dating);
};

// These throw kNotFound, with nothing done, unless the log has `since` and keeps the entries after
// it.
Task<WriteOutcomes> AnswerRestoreParts(OpenLog& open_log, RestoreParts request);
Task<WriteOutcomes> AnswerReplayWrites(OpenLog& open_log, ReplayWrites request);

}  // namespace harbor
