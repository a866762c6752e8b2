#pragma once

#include "cli/migrate/bystanders.h"

namespace harbor::migrate {

// The Sentinels that watch a source. Any of its clients could pose as one, so they get no password.
class Sentinels {
 public:
  enum class Hearsay : uint8_t {
    kUnwatched,
    kNamed,     // As the primary.
    kNotNamed,  // They announce another address, or the import's user may not listen.
    kSilence,
    kGone,  // None is connected, but the server has traces of one, and has lost a replica.
  };

  struct Verdict {
    std::string address;
    std::set<std::string> run_ids;  // Several if some have not yet seen a restart.
    bool is_failing_over = false;
  };

  explicit Sentinels(const load::Credentials& source)
      : source_(source), sentinels_({.tls = source.tls}) {}

  // If any watch the server, waits a few seconds for them to announce themselves there.
  void Discover(const std::string& server);
  // Whom those with the latest news take for the primary. Nothing if none answers.
  std::optional<Verdict> Ask();
  // What Discover has learnt of that server, which needs no answer from them.
  Hearsay hearsay() const { return hearsay_; }
  // The address that they announce as the primary's, if any was heard.
  const std::string& announced() const { return announced_; }
  // The replicas that they know of, running or not.
  std::set<std::string> ListReplicas();
  void ForgetSilence() { sentinels_.ForgetSilence(); }

 private:
  const load::Credentials source_;
  Bystanders sentinels_;
  Hearsay hearsay_ = Hearsay::kUnwatched;
  std::string announced_;
  std::map<std::string, load::Command> questions_;  // By address.
};

}  // namespace harbor::migrate
