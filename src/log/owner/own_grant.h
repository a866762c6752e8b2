#pragma once

#include "log/commit/stream_sender.h"
#include "log/owner/grant_requests.h"

namespace harbor {

// Lets a log that takes writes commit its small batches in landing streams. It keeps a grant open
// at the streams that the node wants. Whenever it cannot, the log commits in its own stripes, so
// making or ending a grant pauses no write. testkit/model/own_grant.pml checks these rules:
//
//  - A receipt counts only if its grant is in use, and so in the directory, when its batch is
//  shown.
//  - A batch claims no more to be committed than was when it left.
//  - A grant leaves the directory only once all that was shown under it is stored.
//  - A stream is told to free only what is stored.
//  - A grant is not used again at a stream that may have lost data since it was made.
class OwnGrant final : private LandingPath {
 public:
  // `turn` is held by whoever is adding to the log or changing who may. It is the landing path of
  // `entries` for as long as it lives, if the log is writable and the node has a sender.
  OwnGrant(LogContext& context, Directory& directory, LogEntries& entries, GrantRequests& requests,
           Mutex& turn);
  ~OwnGrant();

  // Returns once the log relies on no stream, and asks none for that. It makes no other grant
  // while the caller has the turn.
  Task<> End();
  // Ends the grant soon, and makes no other.
  void Retire();
  // That stream holds batches of the log, or has refused one.
  void Remind(LogId stream);

 private:
  using Answers = std::map<LogId, Collected>;

  const Grant& grant() const { return directory_.state().grant; }
  bool TakesBatchesAhead() const override;
  std::optional<Sent> Offer(std::span<const Unpacked> batch, size_t bytes_before) override;
  bool Counts(GrantId under) const override;
  bool SuitsAStream(std::span<const Unpacked> batch, size_t bytes_before) const;
  bool NeedsCompany() const;
  std::span<const LogId> Wanted() const;
  void Wake();
  Task<> FollowSender();
  Task<> Run();
  // Yields whether the grant is open at just the wanted streams.
  Task<bool> Review();
  Task<Answers> Ask(std::set<LogId> streams);
  void Hear(LogId stream, const Collected& answer);
  bool IsOutdated(const Answers& answers) const;
  Task<> Make(const Answers& answers);
  void StopUsing();
  Task<> Drop();

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  GrantRequests& requests_;
  Mutex& turn_;
  std::optional<GrantId> in_use_;          // If set, it is the directory's grant.
  std::vector<LogId> open_;                // Where that was open when last asked.
  std::map<LogId, Instant> silent_since_;  // Of the streams that took no batches when last asked.
  std::set<LogId> reminders_;
  bool retired_ = false;
  bool settled_ = true;  // No review is under way or planned.
  bool due_ = false;
  Mutex changing_;  // Held while the directory's grant changes.
  Signal work_;
  Scope scope_;
};

}  // namespace harbor
