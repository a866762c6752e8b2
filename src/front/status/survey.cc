#include "front/status/survey.h"

#include "cluster/members/records/callee.h"
#include "cluster/members/site/old_etcd.h"

namespace harbor {
namespace {

constexpr Duration kEtcdPatience = 1500ms;
constexpr Duration kNodePatience = 1500ms;
// The first round makes a TLS connection to every node, on one thread.
constexpr Duration kPatiencePerMember = 6ms;
// How much longer than the others a node that is marked down is waited for.
constexpr Duration kDownNodeGrace = 100ms;
// Views are large, so this many at most are asked for at a time.
constexpr size_t kViewsAtOnce = 16;

template <class T>
Task<Result<T>> Before(Instant deadline, Task<T> task) {
  Gather<T> running;
  running.Add(0, std::move(task));
  auto finished = co_await running.Next(deadline);
  if (!finished) co_return Error(Fault::kTimeout, "no answer in time");
  co_return std::move(finished->result);
}

Task<StoreHealth> AskEtcdMembers(MetaStore& meta) {
  auto* store = dynamic_cast<HasStoreHealth*>(&meta);
  if (store == nullptr) co_return {};
  co_return co_await store->AskEachMember(Now() + kEtcdPatience);
}

Task<> AskMembers(Network& network, Survey& survey) {
  const Duration patience = kNodePatience + kPatiencePerMember * survey.view.members.size();
  Gather<NodeReading> asking;
  size_t expected = 0;
  for (const auto& [id, member] : survey.view.members) {
    if (member.duty == Duty::kEvicted) continue;
    asking.Add(Raw(id), network.Call(CalleeFor(survey.view, member), GetNodeReading{},
                                     {.timeout = patience}));
    survey.failures.emplace(id, Error(Fault::kTimeout, "no answer in time"));
    if (member.up) ++expected;
  }

  Instant deadline = expected > 0 ? kNever : Now() + patience;
  while (auto answer = co_await asking.Next(deadline)) {
    const auto id = static_cast<NodeId>(answer->tag);
    if (answer->result.ok()) {
      survey.failures.erase(id);
      // The cluster's date, since this machine's may be wrong.
      if (answer->result->clock_ahead_ms) survey.time_ms = answer->result->time_ms;
      survey.readings[id] = std::move(*answer->result);
    } else {
      survey.failures.at(id) = answer->result.error();
    }
    if (survey.view.members.at(id).up && --expected == 0) deadline = Now() + kDownNodeGrace;
  }
  if (survey.time_ms == 0) survey.time_ms = WallNow();
}

// Revisions compare only within one cluster and generation.
void MergeView(View& view, std::span<const MetaStore::Record> records) {
  View heard;
  for (const MetaStore::Record& record : records) {
    heard.Merge(record);
  }
  if (LineageKey(heard.settings) == LineageKey(view.settings)) {
    for (const MetaStore::Record& record : records) {
      view.Merge(record);
    }
  } else if (view.settings.version == 0 || heard.settings.generation > view.settings.generation) {
    view = std::move(heard);
  }
}

// Merges the views of the first nodes to answer, since one alone may be stale.
Task<View> AskForView(Network& network, const std::vector<Address>& addresses) {
  View view;
  Gather<GetNodeView::Reply> asking;
  Instant deadline = kNever;
  size_t asked = 0;
  while (true) {
    while (deadline == kNever && asked < addresses.size() && asking.pending() < kViewsAtOnce) {
      asking.Add(
          0, network.Call(AnyoneAt(addresses[asked++]), GetNodeView{}, {.timeout = kNodePatience}));
    }
    auto answer = co_await asking.Next(deadline);
    if (!answer) co_return view;
    if (!answer->result.ok()) continue;
    MergeView(view, *answer->result);
    deadline = std::min(deadline, Now() + kDownNodeGrace);
  }
}

Task<> AskAll(Network& network, MetaStore& meta, Survey& survey) {
  Gather<StoreHealth> etcd;
  Gather<Truth> is_old;
  if (survey.etcd_answers) {
    etcd.Add(0, AskEtcdMembers(meta));
    is_old.Add(0, AskWhetherAheadOfEtcd(network, survey.view));
  }
  co_await AskMembers(network, survey);
  // If no node answers, the report says that instead.
  if (auto answer = co_await is_old.Next()) survey.etcd_is_old = *answer->result == Truth::kYes;
  if (auto health = co_await etcd.Next(); health && health->result.ok()) {
    survey.etcd = std::move(*health->result);
  }
}

}  // namespace

Task<Survey> SurveyFromNode(Network& network, MetaStore& meta, View view) {
  Survey survey{.view = std::move(view), .etcd_answers = true};  // Until the probe says.
  const Instant deadline = Now() + kEtcdPatience;
  Gather<MetaStore::Outcome> probe;
  probe.Add(0, meta.Commit({.get = {SettingsKey()}}));
  co_await AskAll(network, meta, survey);
  const auto probed = co_await probe.Next(deadline);
  survey.etcd_answers = probed && probed->result.ok();
  co_return survey;
}

Task<Survey> SurveyFromOutside(Network& network, MetaStore& meta, std::vector<Address> addresses) {
  Result<View> stored = co_await Before(Now() + kEtcdPatience, ReadView(meta));
  if (stored.Is(Fault::kCorrupt)) throw Error(stored.error());
  Survey survey{.etcd_answers = stored.ok()};
  if (stored.ok()) {
    survey.view = std::move(*stored);
    if (survey.view.settings.version == 0) {
      Fail(Fault::kUnavailable,
           "etcd holds no cluster: start the nodes, or run `harbor recover` if its data was lost");
    }
  } else {
    survey.view = co_await AskForView(network, addresses);
    if (survey.view.settings.version == 0) {
      Fail(Fault::kUnavailable, "neither etcd ({}) nor any of {} known nodes answers",
           stored.error().what(), addresses.size());
    }
  }
  co_await AskAll(network, meta, survey);
  // Nodes of another release are not down, though this command cannot ask them.
  for (const auto& [id, error] : survey.failures) {
    if (survey.readings.empty() && error.fault() == Fault::kRefused) throw Error(error);
  }
  co_return survey;
}

}  // namespace harbor
