#pragma once

#include "cli/operate/site.h"
#include "testkit/simulator/deployment.h"

namespace harbor::simulate {

// One run of a verb, as a process that can be suspended between any two of its steps. A step is the
// start of a call, or the answer from etcd. Destroying it kills it.
class Command {
 public:
  using Verb = std::function<Task<>(Command&)>;
  static constexpr size_t kNeverSuspended = SIZE_MAX;

  Command(Verb verb, size_t steps_before_suspension);
  ~Command();

  // For the verb: its way into a cluster.
  harbor::Site& Open(Site& site);

  bool suspended() const { return steps_left_ == 0 && !ended(); }
  bool ended() const { return outcome_.has_value(); }
  const Result<>& outcome() const { return *outcome_; }
  void Resume(size_t steps_before_suspension = kNeverSuspended);

 private:
  class Connection;

  Task<> Step();
  Task<> Run();

  Verb verb_;
  size_t steps_left_;
  Signal resumed_;
  std::optional<Result<>> outcome_;
  std::vector<std::unique_ptr<Connection>> connections_;
  Scope scope_;
};

}  // namespace harbor::simulate
