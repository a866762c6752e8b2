#include "node/fencing/heir_runs.h"

#include <algorithm>

#include "core/runtime/ready.h"
#include "mirror/sites/known_sites.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

// Safety rests on none of these.
constexpr size_t kMostRuns = 16;
constexpr Duration kLearnInterval = 1s;
constexpr CallOptions kRunCall{kPactCall.priority, 1s};

// Yields those that one node remembers, the latest first.
struct GetRuns {
  static constexpr std::string_view kMethod = "node.heir_runs";
  using Reply = std::vector<HeirRun>;
  HARBOR_FIELDS();
};

}  // namespace

HeirRuns::HeirRuns(Cluster& cluster, RpcServer& server) : cluster_(cluster) {
  server.Handle<GetRuns>([this](GetRuns) {
    const std::deque<HeirRun>& runs = Known();
    return Ready(std::vector(runs.begin(), runs.end()));
  });
  server.Handle<RecallRun>([this](RecallRun request) { return Recall(request.run); });
  scope_.Spawn(KeepLearning());
}

std::deque<HeirRun>& HeirRuns::Known() {
  const Settings& own = cluster_.settings();
  if (own.generation != generation_ || own.version < version_) runs_.clear();
  generation_ = own.generation;
  version_ = own.version;
  return runs_;
}

void HeirRuns::Note(HeirRun run) {
  std::erase(Known(), run);
  if (runs_.size() == kMostRuns) runs_.pop_back();
  runs_.push_front(std::move(run));
}

void HeirRuns::Draw() { Note({Random(), cluster_.etcd_runs().known()}); }

uint64_t HeirRuns::Latest() {
  if (Known().empty()) Draw();
  return runs_.front().id;
}

// One that fails is kept, since a member of etcd may only have been slow.
Task<bool> HeirRuns::AnyCounts(uint64_t id, std::vector<HeirRun> runs,
                               std::vector<HeirRun>& tried) {
  for (const HeirRun& run : runs) {
    if (run.id != id || std::ranges::count(tried, run) > 0) continue;
    tried.push_back(run);
    if (co_await cluster_.etcd_runs().MostAreStill(run.etcd)) co_return true;
  }
  co_return false;
}

Task<bool> HeirRuns::Recall(uint64_t run) {
  Known();
  const uint32_t generation = generation_;
  std::vector<HeirRun> tried;
  bool is_known = co_await AnyCounts(run, {runs_.begin(), runs_.end()}, tried);
  Gather<GetRuns::Reply> answers;
  if (!is_known) {
    for (const NodeId node : FirstLiveNodes(cluster_.view(), cluster_.view().members.size())) {
      if (node != cluster_.self()) answers.Add(0, cluster_.Call(node, GetRuns{}, kRunCall));
    }
  }
  bool has_silent = false;
  while (!is_known && answers.pending() > 0) {
    Result<GetRuns::Reply> runs = (co_await answers.Next()).value().result;
    has_silent = has_silent || !runs.ok();
    if (runs.ok()) is_known = co_await AnyCounts(run, *runs, tried);
  }
  if (cluster_.settings().generation != generation) co_return false;
  // This is how a run outlasts members that restart one by one.
  if (is_known) Note({run, cluster_.etcd_runs().known()});
  if (!is_known && has_silent) Fail(Fault::kUnavailable, "some of them do not answer");
  co_return is_known;
}

// After etcd has restarted, the next pact needs a new run.
Task<> HeirRuns::KeepLatestUsable() {
  Latest();
  const HeirRun latest = runs_.front();
  if (!co_await cluster_.etcd_runs().MostAreStill(latest.etcd)) Draw();
}

// The node in charge recalls the present pact's run each second, and the others learn it there.
Task<> HeirRuns::KeepLearning() {
  while (true) {
    Known();
    if (!cluster_.settings().witness || Reigns(cluster_.settings())) {
      co_await cluster_.changed().Wait();
      continue;
    }
    const std::optional<NodeId> in_charge = NodeInCharge(cluster_.view());
    if (in_charge == cluster_.self()) {
      std::ignore = co_await Try(KeepLatestUsable());
    } else if (in_charge) {
      const uint32_t generation = generation_;
      auto runs = co_await Try(cluster_.Call(*in_charge, GetRuns{}, kRunCall));
      if (runs.ok() && !runs->empty() && cluster_.settings().generation == generation) {
        Note(runs->front());
      }
    }
    co_await Sleep(kLearnInterval);
  }
}

std::string WhyInDoubt(const Settings& heir, Result<bool> recalls) {
  if (!recalls.ok()) {
    return fmt::format("{} cannot tell whether all its nodes have restarted since the pact: {}",
                       heir.name, recalls.error().what());
  }
  if (*recalls) return "";
  return fmt::format(
      "{} has had no new pact since its nodes restarted or its etcd was restarted or recovered, "
      "and may have forgotten that it ended the last",
      heir.name);
}

}  // namespace harbor
