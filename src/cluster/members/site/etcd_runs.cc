#include "cluster/members/site/etcd_runs.h"

namespace harbor {
namespace {

constexpr Duration kFollowInterval = 1min;
// For the remaining members, once most have answered.
constexpr Duration kPatience = 50ms;

}  // namespace

Task<> EtcdRuns::Refresh() {
  if (!rounds_) rounds_.emplace([this] { return AskMembers(); });
  return rounds_->Join();
}

Task<> EtcdRuns::AskMembers() {
  Gather<std::string> asking;
  for (Task<std::string>& question : meta_.AskEachForItsRun()) {
    asking.Add(asking.pending(), std::move(question));
  }
  Runs runs(asking.pending());
  size_t heard = 0;
  Instant enough_at = kNever;
  while (auto answer = co_await asking.Next(enough_at)) {
    if (!answer->result.ok()) continue;
    runs[answer->tag] = std::move(*answer->result);
    if (++heard == runs.size() / 2 + 1) enough_at = Now() + kPatience;
  }
  if (enough_at == kNever) Fail(Fault::kUnreachable, "too few members of etcd answer");

  answered_ = runs;
  known_.resize(runs.size());
  for (size_t member = 0; member < runs.size(); ++member) {
    if (runs[member].empty()) runs[member] = known_[member];
  }
  if (std::exchange(known_, runs) != runs) changed_.Notify();
}

Task<bool> EtcdRuns::MostAreStill(Runs earlier) {
  co_await Refresh();
  // They may come from a node whose file lists other members.
  if (earlier.size() != answered_.size()) co_return false;
  size_t same = 0;
  for (size_t member = 0; member < earlier.size(); ++member) {
    if (!earlier[member].empty() && earlier[member] == answered_.at(member)) ++same;
  }
  co_return same > answered_.size() / 2;
}

Task<> EtcdRuns::Follow() {
  while (true) {
    co_await Sleep(kFollowInterval);
    std::ignore = co_await Try(Refresh());
  }
}

}  // namespace harbor
