#pragma once

#include "cli/migrate/bystanders.h"

namespace harbor::migrate {

// The Sentinels that watch a source. Any of its clients could pose as one, so they get no password.
class Sentinels {
 public:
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
  // The primary's address in the last announcement, or empty. This needs no answer from them.
  const std::string& announced() const { return announced_; }
  void ForgetSilence() { sentinels_.ForgetSilence(); }

 private:
  const load::Credentials source_;
  Bystanders sentinels_;
  std::string announced_;
  std::map<std::string, load::Command> questions_;  // By address.
};

}  // namespace harbor::migrate
