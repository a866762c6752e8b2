#include "cluster/members/landing_streams.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/members/health.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

// At 5,000 writes a second each, a lander can carry these and its own logs at half speed.
constexpr uint32_t kSendersPerStream = 16;
// A standby's node does about half the work for a write, so it has as many more senders.
constexpr uint32_t kSourcesPerNode = 2;

LogId StreamAt(uint32_t place) { return LogId{kFirstLandingStream + place}; }

// Only a node that has a log can be busy.
uint32_t PossibleCount(uint32_t logs) { return std::min(logs + 2, kMostStreams); }

// How many streams are some quiet node's first choice.
uint32_t FirstChoiceCount(const View& view) {
  const auto nodes = static_cast<uint32_t>(std::ranges::count_if(
      view.members, [](const auto& one) { return one.second.duty != Duty::kEvicted; }));
  const uint32_t senders =
      std::min(view.settings.logs, nodes * (view.settings.TakesEntries() ? kSourcesPerNode : 1));
  return std::max<uint32_t>(1, (senders + kSendersPerStream - 1) / kSendersPerStream);
}

uint32_t SharedCount(const View& view) { return std::max<uint32_t>(2, FirstChoiceCount(view)); }

// Each sender ranks the streams in its own order, so a new one takes a few senders from each.
LogId Favourite(NodeId sender, uint32_t among, LogId but) {
  const auto rank = [=](uint32_t place) {
    return std::pair(StreamAt(place) != but, Mix((uint64_t{Raw(sender)} << 32) + place));
  };
  return StreamAt(std::ranges::max(std::views::iota(0u, among), {}, rank));
}

std::string_view MachineOf(const Member& node) {
  return node.machine.empty() ? node.name : node.machine;
}

bool Exists(const View& view, LogId stream) { return view.OwnerOf(stream).epoch != Epoch{}; }

std::optional<LogId> FirstStreamOn(const View& view, NodeId node) {
  for (const LogId stream : ExistingStreams(view)) {
    if (view.OwnerOf(stream).node == node) return stream;
  }
  return std::nullopt;
}

// Gives owners to those of `streams` that have none, or one that may not keep them.
std::vector<Move> PlanOwners(const View& view, const FitOwners& fit,
                             std::span<const LogId> streams) {
  std::vector<Move> moves;
  std::map<NodeId, size_t> on_node;
  std::map<std::string_view, size_t> on_machine;
  std::map<std::string_view, size_t> in_domain;
  for (const LogId stream : streams) {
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
    bool is_suspect;
    size_t* in_domain;
    size_t* on_machine;
    size_t on_node;
  };
  std::vector<Candidate> candidates;
  // Logs go to the lowest ids first, so streams go to the highest.
  for (const NodeId node : fit.nodes() | std::views::reverse) {
    const Member& member = *view.Find(node);
    candidates.push_back({node, fit.IsSuspect(node), &in_domain[member.domain],
                          &on_machine[MachineOf(member)], on_node[node]});
  }
  const auto rank = [](const Candidate& one) {
    return std::tuple(one.is_suspect, *one.in_domain, *one.on_machine, one.on_node);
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

// A stream that no node uses any longer is taken before a new one is made, so a site has no more
// than its busiest moment needed.
std::vector<Move> PlanForBusyNodes(const View& view, const FitOwners& fit) {
  std::set<NodeId> lacking;
  for (const NodeId node : fit.nodes()) {
    if (view.Find(node)->busy) lacking.insert(node);
  }
  if (lacking.empty()) return {};
  const uint32_t shared = SharedCount(view);
  std::vector<Move> moves;
  for (uint32_t place = 0; place < PossibleCount(view.settings.logs); ++place) {
    const NodeId owner = view.OwnerOf(StreamAt(place)).node;
    if (lacking.erase(owner) == 0 && place >= shared) moves.push_back({StreamAt(place), owner});
  }
  moves.resize(std::min(moves.size(), lacking.size()));
  for (Move& move : moves) {
    move.to = lacking.extract(lacking.begin()).value();
  }
  return moves;
}

std::vector<LogId> Logs(uint32_t count) {
  std::vector<LogId> logs;
  for (uint32_t log = 0; log < count; ++log) {
    logs.push_back(LogId{log});
  }
  return logs;
}

}  // namespace

std::vector<LogId> LogsAndPossibleStreams(uint32_t logs) {
  std::vector<LogId> all = Logs(logs);
  for (uint32_t place = 0; place < PossibleCount(logs); ++place) {
    all.push_back(StreamAt(place));
  }
  return all;
}

std::vector<LogId> ExistingStreams(const View& view) {
  std::vector<LogId> streams;
  for (uint32_t place = 0; place < PossibleCount(view.settings.logs); ++place) {
    if (Exists(view, StreamAt(place))) streams.push_back(StreamAt(place));
  }
  return streams;
}

std::vector<LogId> LogsAndStreams(const View& view) {
  std::vector<LogId> all = Logs(view.settings.logs);
  std::ranges::copy(ExistingStreams(view), std::back_inserter(all));
  return all;
}

std::vector<LogId> AllLogs(const View& view) {
  std::vector<LogId> all = LogsAndStreams(view);
  std::ranges::copy(view.settings.branches.Logs(view.settings.logs), std::back_inserter(all));
  return all;
}

std::vector<LogId> SharedStreamsFor(const View& view, NodeId sender) {
  const LogId first = Favourite(sender, FirstChoiceCount(view), LogId{});
  return {first, Favourite(sender, SharedCount(view), first)};
}

std::vector<LogId> StreamsOfNode(const View& view, NodeId node) {
  std::vector<LogId> streams = SharedStreamsFor(view, node);
  if (!Exists(view, streams[0]) || !Exists(view, streams[1])) return {};
  const Member* member = view.Find(node);
  const auto own = member != nullptr && member->busy ? FirstStreamOn(view, node) : std::nullopt;
  if (own && *own != streams[0]) return {*own, streams[0]};
  return streams;
}

std::vector<Move> PlanStreamMoves(const View& view, bool create) {
  const uint32_t needed = create ? SharedCount(view) : 0;
  std::vector<LogId> streams;
  for (uint32_t place = 0; place < PossibleCount(view.settings.logs); ++place) {
    if (place < needed || Exists(view, StreamAt(place))) streams.push_back(StreamAt(place));
  }
  const FitOwners fit(view);
  std::vector<Move> moves = PlanOwners(view, fit, streams);
  return moves.empty() && create ? PlanForBusyNodes(view, fit) : moves;
}

}  // namespace harbor
