#include "cluster/members/placement/landing_streams.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/members/placement/health.h"
#include "cluster/members/records/load_map.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

// At 5,000 writes a second each, a lander can carry these and its own logs at half speed.
constexpr uint32_t kSendersPerStream = 16;
// A standby's node does about half the work for a write, so it has as many more senders.
constexpr uint32_t kSourcesPerNode = 2;
// A move by one step might be undone by the next reading.
constexpr int kNoiseWorthAMove = 2;

LogId StreamAt(uint32_t place) { return LogId{kFirstLandingStream + place}; }

// Only a node that has a log can be busy.
uint32_t PossibleCount(uint32_t logs) { return std::min(logs + 2, kMostStreams); }

// How many streams are some quiet node's first choice.
uint32_t FirstChoiceCount(const View& view, bool is_standby) {
  const auto nodes = static_cast<uint32_t>(std::ranges::count_if(
      view.members, [](const auto& one) { return one.second.duty != Duty::kEvicted; }));
  const uint32_t senders = std::min(view.log_count(), nodes * (is_standby ? kSourcesPerNode : 1));
  return std::max<uint32_t>(1, (senders + kSendersPerStream - 1) / kSendersPerStream);
}

uint32_t FirstChoiceCount(const View& view) {
  return FirstChoiceCount(view, view.settings.TakesEntries());
}

uint32_t SharedCount(const View& view) { return std::max<uint32_t>(2, FirstChoiceCount(view)); }

// Each sender ranks the streams in its own order, so a new one takes a few senders from each.
LogId Favourite(NodeId sender, uint32_t among, auto suits) {
  const auto rank = [=](uint32_t place) {
    return std::pair(suits(StreamAt(place)), Mix((uint64_t{Raw(sender)} << 32) + place));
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

bool ShareMachine(const View& view, LogId stream, LogId other) {
  const Member* one = view.Find(view.OwnerOf(stream).node);
  const Member* two = view.Find(view.OwnerOf(other).node);
  return stream == other ||
         (one != nullptr && two != nullptr && MachineOf(*one) == MachineOf(*two));
}

// Counts streams by failure domain, machine, set of cores and node.
class Crowding {
 public:
  using Counts = std::tuple<int&, int&, int&, int&>;

  Crowding(const View& view, const FitOwners& fit)
      : view_(view), fit_(fit), map_(LoadMapOf(view)) {}

  Counts Around(const Member& node) {
    const auto cores = map_.nodes.find(node.id());
    return {in_domain_[node.domain], on_machine_[MachineOf(node)],
            on_cores_[cores != map_.nodes.end() ? cores->second.machine : Raw(node.id())],
            on_node_[node.id()]};
  }
  // Every write of its senders waits for a lander's several wake-ups.
  int NoiseOf(const Member& node) const {
    const auto cores = map_.nodes.find(node.id());
    return cores != map_.nodes.end() ? cores->second.noise : 0;
  }
  void Add(const Member& node, int streams) {
    std::apply([streams](auto&... count) { ((count += streams), ...); }, Around(node));
  }
  // The best owner for one more. Some node must be fit.
  const Member& Emptiest() {
    if (candidates_.empty()) {
      // Logs go to the lowest ids first, so streams go to the highest.
      for (const NodeId node : fit_.nodes() | std::views::reverse) {
        const Member* member = view_.Find(node);
        candidates_.push_back({member, {fit_.IsSuspect(node), Around(*member), NoiseOf(*member)}});
      }
    }
    return *std::ranges::min_element(candidates_, {}, &Candidate::rank)->member;
  }

 private:
  struct Candidate {
    const Member* member;
    std::tuple<bool, Counts, int> rank;
  };

  const View& view_;
  const FitOwners& fit_;
  const LoadMap map_;
  std::map<std::string_view, int> in_domain_;
  std::map<std::string_view, int> on_machine_;
  std::map<uint64_t, int> on_cores_;
  std::map<NodeId, int> on_node_;
  std::vector<Candidate> candidates_;
};

// Gives owners to those of `streams` that have none, or one that may not keep them.
std::vector<Move> PlanOwners(const View& view, const FitOwners& fit,
                             std::span<const LogId> streams) {
  if (fit.nodes().empty()) return {};
  std::vector<Move> moves;
  Crowding crowding(view, fit);
  // A shared stream outweighs all the others, or PlanStreamSpread might soon move it again.
  const auto weight = [unshared = StreamAt(SharedCount(view))](LogId stream) {
    return stream < unshared ? int{kMostStreams} : 1;
  };
  for (const LogId stream : streams) {
    const Member* owner = view.Find(view.OwnerOf(stream).node);
    if (owner != nullptr && fit.MayKeep(*owner)) {
      crowding.Add(*owner, weight(stream));
    } else {
      moves.push_back({stream, owner != nullptr && owner->Alive() ? owner->id() : NodeId{}});
    }
  }
  for (Move& move : moves) {
    const Member& heir = crowding.Emptiest();
    move.to = heir.id();
    crowding.Add(heir, weight(move.log));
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
  for (uint32_t place = 0; place < PossibleCount(view.log_count()); ++place) {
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
  for (uint32_t place = 0; place < PossibleCount(view.log_count()); ++place) {
    if (Exists(view, StreamAt(place))) streams.push_back(StreamAt(place));
  }
  return streams;
}

std::vector<LogId> LogsAndStreams(const View& view) {
  std::vector<LogId> all = Logs(view.log_count());
  std::ranges::copy(ExistingStreams(view), std::back_inserter(all));
  return all;
}

std::vector<LogId> AllLogs(const View& view) {
  std::vector<LogId> all = LogsAndStreams(view);
  std::ranges::copy(view.settings.branches.Logs(view.log_count()), std::back_inserter(all));
  return all;
}

bool OwnsAnyLog(const View& view, NodeId node) {
  return std::ranges::any_of(AllLogs(view),
                             [&](LogId log) { return view.OwnerOf(log).node == node; });
}

std::vector<LogId> FirstChoicesAsPrimary(const View& view) {
  std::vector<LogId> streams;
  for (uint32_t place = FirstChoiceCount(view, /*is_standby=*/false); place-- > 0;) {
    streams.push_back(StreamAt(place));
  }
  return streams;
}

std::vector<LogId> SharedStreamsFor(const View& view, NodeId sender) {
  const LogId first = Favourite(sender, FirstChoiceCount(view), [](LogId) { return true; });
  const auto is_apart = [&](LogId other) {
    return std::pair(other != first, !ShareMachine(view, first, other));
  };
  return {first, Favourite(sender, SharedCount(view), is_apart)};
}

std::vector<LogId> StreamsOfNode(const View& view, NodeId node) {
  std::vector<LogId> streams = SharedStreamsFor(view, node);
  if (!Exists(view, streams[0]) || !Exists(view, streams[1])) return {};
  const Member* member = view.Find(node);
  const auto own = member != nullptr && member->busy ? FirstStreamOn(view, node) : std::nullopt;
  if (!own || *own == streams[0]) return streams;
  const bool needs_second = ShareMachine(view, *own, streams[0]) && *own != streams[1];
  return {*own, streams[needs_second ? 1 : 0]};
}

std::vector<Move> PlanStreamMoves(const View& view, bool create) {
  const uint32_t needed = create ? SharedCount(view) : 0;
  std::vector<LogId> streams;
  for (uint32_t place = 0; place < PossibleCount(view.log_count()); ++place) {
    if (place < needed || Exists(view, StreamAt(place))) streams.push_back(StreamAt(place));
  }
  const FitOwners fit(view);
  std::vector<Move> moves = PlanOwners(view, fit, streams);
  return moves.empty() && create ? PlanForBusyNodes(view, fit) : moves;
}

std::vector<Move> PlanStreamSpread(const View& view) {
  const FitOwners fit(view);
  if (fit.nodes().empty()) return {};
  Crowding crowding(view, fit);
  std::vector<const Member*> owners(SharedCount(view));
  for (uint32_t place = 0; place < owners.size(); ++place) {
    owners[place] = view.Find(view.OwnerOf(StreamAt(place)).node);
    if (owners[place] == nullptr || !fit.MayKeep(*owners[place])) return {};
    crowding.Add(*owners[place], 1);
  }
  const Member& heir = crowding.Emptiest();
  // In a small site the last is nobody's first choice, so moving that holds up no write.
  for (uint32_t place = owners.size(); place-- > 0;) {
    const Member& owner = *owners[place];
    crowding.Add(owner, -1);
    if (crowding.Around(heir) < crowding.Around(owner)) {
      return {{StreamAt(place), owner.id(), heir.id()}};
    }
    crowding.Add(owner, 1);
  }
  for (uint32_t place = 0; place < owners.size(); ++place) {
    const Member& owner = *owners[place];
    if (crowding.NoiseOf(owner) < kNoiseWorthAMove) continue;
    crowding.Add(owner, -1);
    const Member& calm = crowding.Emptiest();
    if (crowding.NoiseOf(calm) + kNoiseWorthAMove <= crowding.NoiseOf(owner) &&
        crowding.Around(calm) <= crowding.Around(owner)) {
      return {{StreamAt(place), owner.id(), calm.id()}};
    }
    crowding.Add(owner, 1);
  }
  return {};
}

}  // namespace harbor
