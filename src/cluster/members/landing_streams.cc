#include "cluster/members/landing_streams.h"

#include <algorithm>
#include <ranges>

#include "cluster/members/health.h"

namespace harbor {
namespace {

// At 5,000 writes a second each, a lander can carry these and its own logs at half speed.
constexpr uint32_t kLogsPerStream = 16;

uint32_t StreamCount(uint32_t logs) {
  return std::max<uint32_t>(2, (logs + kLogsPerStream - 1) / kLogsPerStream);
}

std::string_view MachineOf(const Member& node) {
  return node.machine.empty() ? node.name : node.machine;
}

bool Exists(const View& view, LogId stream) { return view.OwnerOf(stream).epoch != Epoch{}; }

std::vector<LogId> PossibleStreams(uint32_t logs) {
  std::vector<LogId> streams;
  for (uint32_t i = 0; i < StreamCount(logs); ++i) {
    streams.push_back(LogId{kFirstLandingStream + i});
  }
  return streams;
}

}  // namespace

std::vector<LogId> LogsAndPossibleStreams(uint32_t logs) {
  std::vector<LogId> all;
  for (uint32_t log = 0; log < logs; ++log) {
    all.push_back(LogId{log});
  }
  std::ranges::copy(PossibleStreams(logs), std::back_inserter(all));
  return all;
}

std::vector<LogId> StreamsFor(const Settings& settings, LogId log) {
  const uint32_t count = StreamCount(settings.logs);
  const uint32_t first = Raw(log) % count;
  // The logs of a dead lander spread over all the others.
  const uint32_t second = (first + 1 + Raw(log) / count % (count - 1)) % count;
  return {LogId{kFirstLandingStream + first}, LogId{kFirstLandingStream + second}};
}

std::vector<LogId> LogsAndStreams(const View& view) {
  std::vector<LogId> all = LogsAndPossibleStreams(view.settings.logs);
  std::erase_if(all, [&view](LogId log) { return IsLandingStream(log) && !Exists(view, log); });
  return all;
}

std::vector<Move> PlanStreamMoves(const View& view, bool create) {
  std::vector<Move> moves;
  const FitOwners fit(view);
  std::map<NodeId, size_t> on_node;
  std::map<std::string_view, size_t> on_machine;
  std::map<std::string_view, size_t> in_domain;
  for (const LogId stream : PossibleStreams(view.settings.logs)) {
    if (!Exists(view, stream) && !(create && view.settings.TakesEntries())) continue;
    const Member* owner = view.Find(view.OwnerOf(stream).node);
    if (owner != nullptr && fit.MayKeep(*owner)) {
      ++on_node[owner->id()];
      ++on_machine[MachineOf(*owner)];
      ++in_domain[owner->domain];
    } else {
      moves.push_back({stream, owner != nullptr && owner->Alive() ? owner->id() : NodeId{}});
    }
  }
  if (moves.empty() || fit.nodes().empty()) return {};
  struct Candidate {
    NodeId node;
    size_t* in_domain;
    size_t* on_machine;
    size_t on_node;
  };
  std::vector<Candidate> candidates;
  // Logs go to the lowest ids first, so streams go to the highest.
  for (const NodeId node : fit.nodes() | std::views::reverse) {
    const Member& member = *view.Find(node);
    candidates.push_back(
        {node, &in_domain[member.domain], &on_machine[MachineOf(member)], on_node[node]});
  }
  const auto rank = [](const Candidate& one) {
    return std::tuple(*one.in_domain, *one.on_machine, one.on_node);
  };
  for (Move& move : moves) {
    Candidate& best = *std::ranges::min_element(candidates, {}, rank);
    move.to = best.node;
    ++*best.in_domain;
    ++*best.on_machine;
    ++best.on_node;
  }
  return moves;
}

}  // namespace harbor
