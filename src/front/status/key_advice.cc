#include "front/status/key_advice.h"

#include <algorithm>

#include "front/status/words.h"

namespace harbor {
namespace {

constexpr CallOptions kBriefCall = {.timeout = 1500ms};

void Add(Report& report, Advice advice) {
  const auto place =
      std::ranges::upper_bound(report.advice, advice.severity, {}, &Advice::severity);
  report.advice.insert(place, std::move(advice));
}

}  // namespace

Task<NodeRings> AskForRings(Network& network, const Survey& survey) {
  NodeRings rings;
  if (!survey.view.settings.data_key) co_return rings;
  Gather<HeldKeys> asking;
  for (const auto& [id, reading] : survey.readings) {
    const Callee node = CalleeFor(survey.view, survey.view.members.at(id));
    asking.Add(Raw(id), network.Call(node, ReloadKeys{}, kBriefCall));
  }
  while (auto answer = co_await asking.Next()) {
    if (answer->result.Is(Fault::kTimeout) || answer->result.Is(Fault::kUnavailable)) continue;
    const Member& member = survey.view.members.at(static_cast<NodeId>(answer->tag));
    rings.emplace(member.name, std::move(answer->result));
  }
  co_return rings;
}

void AdviseOnRings(const NodeRings& rings, Report& report) {
  std::vector<std::string> unfit;
  std::string why;
  std::map<std::vector<KeyId>, std::vector<std::string>> by_ring;
  for (auto [name, held] : rings) {
    if (held.ok() && std::ranges::count(held->in_ring, held->in_use) > 0) {
      by_ring[held->in_ring].push_back(name);
    } else if (!held.ok() || held->in_use != KeyId{}) {
      unfit.push_back(name);
      why = held.ok() ? fmt::format("the ring lacks key {}, which is in use", KeyName(held->in_use))
                      : held.error().what();
    }
  }
  if (!unfit.empty()) {
    Add(report, {Severity::kWarning, "keys",
                 fmt::format("With the key ring that they have now, these could not start again: "
                             "{}. On {}, {}.",
                             ListText(unfit), unfit.back(), why),
                 "Restart none of them. Deploy the latest ring and the cluster's file, and run "
                 "`harbor keys status`."});
  }
  if (by_ring.size() < 2) return;
  const auto fewest =
      std::ranges::min_element(by_ring, {}, [](const auto& group) { return group.second.size(); });
  Add(report,
      {Severity::kWarning, "keys",
       fmt::format("These have another key ring than other nodes: {}.", ListText(fewest->second)),
       "Deploy the latest ring to every machine, and run `harbor keys status`."});
}

}  // namespace harbor
