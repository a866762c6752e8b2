#pragma once

#include "cli/backup/drills.h"
#include "cli/backup/settling.h"
#include "cli/backup/transfer.h"
#include "cli/operate/site.h"
#include "core/runtime/pace.h"

namespace harbor {

// Copies rows and entries from a site's logs to their chains. A call may be cancelled, and any
// number may run at once, even for one log.
class ChainCopier {
 public:
  // A rate of 0 is no limit.
  ChainCopier(Site& site, RoundWriter& writer, DrillGuard& drills, uint64_t hold,
              uint64_t bytes_per_second, Transfer& progress)
      : site_(site),
        writer_(writer),
        drills_(drills),
        hold_(hold),
        rate_(bytes_per_second),
        progress_(progress) {}

  Settling& settling() { return settling_; }
  // The log's newest chain that has not ended, or null.
  const Chain* Newest(LogId log) const;
  // Finishes that chain's base, or else copies a new one.
  Task<> CopyBase(LogId log);
  // Brings the log's growing chains up to its present end. Ends those that cannot go on, and those
  // that a newer one has taken over from.
  Task<> CopyEntries(LogId log);
  // Lets the site drop what these chains, which are stored, do not need. A log that does not answer
  // merely keeps more.
  Task<> MoveHolds(Chains saved);

 private:
  template <class Request>
  Task<Result<typename Request::Reply>> Read(Request request);
  Task<> RequireNotOutranked(LogId log);
  // With a dating, unless it has none and is damaged.
  Task<Chain> Dated(LogId log, Chain chain);
  // Ends the chain if its last entries were given up. Throws if this copy's were.
  Task<bool> EndIfGivenUp(LogId log, Chain chain);
  // Records whether the chain went on from a filtered copy, if this copy can tell. True if it did.
  Task<bool> Judge(LogId log, Chain chain, const LogDescription& copy);
  Task<> EndWidened(LogId log);
  Task<> Grow(LogId log, RoundId began);
  // False if another task or agent has moved it on.
  bool IsAsItWas(LogId log, const Chain& chain) const;
  void End(LogId log, Chain chain, const Error& why);
  void DoubtStillness();
  void NoteNothingNew(LogId log, Chain chain, Instant asked_at);
  template <class T>
  Task<NewPart> Prepare(T contents, Applied last);

  Site& site_;
  RoundWriter& writer_;
  DrillGuard& drills_;
  const uint64_t hold_;
  const uint64_t rate_;
  Transfer& progress_;
  Settling settling_;
  Pace pace_;
  std::optional<RoundId> doubted_in_;  // Unless a log has been found still since.
  Instant impatient_until_ = Instant::min();
  std::map<LogId, std::pair<LogPoint, Instant>> ends_;  // Where a log was seen to end, and since.
  std::map<LogId, Reign> checked_;  // That of its chains when EndWidened last asked.
  std::map<LogId, Bytes> holds_;    // The last request that each log has carried out.
};

}  // namespace harbor
