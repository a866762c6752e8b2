#pragma once

// What holds back the replies of a confirming user.
//
// Invariant: such a user gets a reply that shows anything of a log only once a peer which keeps the
// reply's keys holds that log through an entry that
//   - is at or after all that the reply shows or changed,
//   - was committed after the command reached the log, and
//   - was written by the same owner in the same tenure, so its position names one entry.
// The peer took that entry as this cluster's standby, after the command was sent. So it had not
// been promoted before the command, and a later promotion of it starts from a state that has the
// reply's. A watermark from before the command proves neither.
//
// Every other peer that is awaited, and may keep any of those keys, holds that entry too, or is
// being seeded and cannot be promoted without it. See cluster/members/records/awaited.h.
//
// A user that `may_be_alone` needs none of that while its log answers alone. See alone_rules.h.

#include "front/resp/jobs/keepers.h"
#include "front/resp/session/node.h"

namespace harbor::resp {

// The one error after which a write may stand.
constexpr std::string_view kUnconfirmed =
    "UNCONFIRMED no peer has confirmed this command; it may or may not have taken effect";

// The error for a confirming user if this log can confirm nothing, or else empty.
std::string WhyNothingIsConfirmed(const ServedLog& log, bool may_be_alone);

using Receipts = Keepers::Receipts;

// For the replies of one job.
class Confirmation {
 public:
  // To be made before the log gets the job.
  Confirmation(std::shared_ptr<ServedLog> log, bool may_be_alone);

  const std::shared_ptr<const Keepers>& keepers() const { return keepers_; }

  // Has the log commit an entry, if it has none since. For a read that can be done while it runs.
  void AskForEntry();
  // To be called once the job has finished.
  void Request(Duration timeout);
  // Ends once all of `needs` are met, the timeout is over, or no more receipts can come.
  Task<Receipts> Await(std::span<const Keepers::Need> needs) const;
  // The UNCONFIRMED error for a need that they do not meet.
  std::string ErrorFor(const Keepers::Need& need, const Receipts& receipts) const;

 private:
  bool IsAlone() const { return may_be_alone_ && log_->AnswersAlone(); }

  std::shared_ptr<ServedLog> log_;
  bool may_be_alone_;
  bool was_alone_ = false;  // When the job had finished.
  std::shared_ptr<const Keepers> keepers_;
  Tenure tenure_;
  Position goal_;
  bool entry_comes_ = false;
  std::optional<Instant> deadline_;  // Once it is requested.
};

// A log that a command which runs by itself has shown to a confirming user.
struct Shown {
  Confirmation confirmation;
  Keepers::Need keepers;

  // Runs `work`, whose reply may name any of the log's keys. Throws a Rejection if no peer could
  // confirm that.
  static Task<Shown> By(std::function<Task<>()> work, std::shared_ptr<ServedLog> log,
                        Duration timeout, bool may_be_alone);
  // Yields the error that replaces the reply, or an empty text once it is confirmed.
  Task<std::string> AwaitError() const;
};

}  // namespace harbor::resp
