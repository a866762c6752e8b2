#include "stream/extent_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "blocks/messages.h"
#include "cluster/placement.h"

namespace harbor {
namespace {

constexpr Duration kViewCheckInterval = 200ms;
constexpr int kSuspectPatienceDivisor = 10;
constexpr int kMostDoublings = 4;
// A longer commit would hold up the node's other logs, on its loop and on its connections.
constexpr size_t kLongStripeBytes = 3 * kMiB / 2;

Duration AppendTimeout(Priority priority, size_t block_bytes) {
  const Duration base = priority == Priority::kCommit ? 5s : 30s;
  return base + block_bytes / kMiB * 500ms;
}

bool StillHolds(const Cluster& cluster, const Holder& holder) {
  return cluster.StillRuns(holder.node, holder.incarnation);
}

bool IsAvoidedAsSlow(const Cluster& cluster, NodeId node) {
  return cluster.Slow(node) && AvoidsSlowNodes(cluster);
}

// More alarms than one fault explains mean that all nodes are overloaded. Moves would then add to
// the load, and so cause each other. A node's own alarms never delay the escape from it.
int ExcessAlarms(const Cluster& cluster, NodeId straggler) {
  if (IsAvoidedAsSlow(cluster, straggler)) return 0;
  return std::max(cluster.RecentAlarms(straggler) - cluster.settings().code.m, 0);
}

// How far the `stragglers` may trail the other holders.
Duration PatienceWith(const Cluster& cluster, std::span<const NodeId> stragglers, Priority priority,
                      Duration slow_holder) {
  const int excess = ExcessAlarms(cluster, stragglers[0]);
  if (excess > 0) return slow_holder * (1 << std::min(excess, kMostDoublings));
  // A log's spare and directory often share the holder that it has just left. Waiting for that node
  // in full each time would triple the stall.
  const auto healthy = [&](NodeId node) { return cluster.Healthy(node); };
  if (priority == Priority::kCommit && std::ranges::none_of(stragglers, healthy) &&
      WouldAvoid(cluster, stragglers)) {
    return slow_holder / kSuspectPatienceDivisor;
  }
  return slow_holder;
}

std::vector<NodeId> NodesAt(const Extent& extent, const std::set<size_t>& places) {
  std::vector<NodeId> nodes;
  nodes.reserve(places.size());
  for (const size_t i : places) {
    nodes.push_back(extent.holders[i].node);
  }
  return nodes;
}

std::vector<Bytes> PackAppends(const std::vector<Holder>& holders, uint64_t offset,
                               Priority priority, std::vector<Bytes> blocks) {
  for (size_t i = 0; i < blocks.size(); ++i) {
    const Holder& holder = holders[i];
    blocks[i] =
        Pack(AppendBlocks{holder.copy, holder.incarnation, offset, priority, std::move(blocks[i])});
  }
  return blocks;
}

[[noreturn]] void Leave(Cluster& cluster, const Holder& holder, std::string_view why) {
  // A node that has restarted since is not to blame.
  if (StillHolds(cluster, holder)) cluster.Suspect(holder.node);
  Fail(Fault::kUnavailable, "{}: {}", cluster.NameOf(holder.node), why);
}

}  // namespace

DraftExtent NewExtent(const Cluster& cluster, CopyIds& ids, StreamKind kind,
                      std::span<const NodeId> nodes) {
  const Draft draft = ids.Next(kind);
  Extent extent{.id = *draft, .code = cluster.settings().code};
  for (const NodeId node : nodes) {
    extent.holders.push_back({node, *draft, cluster.view().Find(node)->incarnation});
  }
  return {std::move(extent), draft};
}

Task<> AppendToHolders(Cluster& cluster, const Extent& extent, uint64_t offset,
                       std::vector<Bytes> blocks, Priority priority, Duration slow_holder,
                       WouldMove would_move) {
  const size_t width = extent.holders.size();
  const size_t block_bytes = blocks.at(0).size();
  const bool large =
      priority == Priority::kCommit && block_bytes * extent.code.k > kLongStripeBytes;
  std::vector<Bytes> requests = co_await BlockingIf(
      large, [holders = extent.holders, offset, priority, blocks = std::move(blocks)]() mutable {
        return PackAppends(holders, offset, priority, std::move(blocks));
      });

  const Instant start = Now();
  // Other logs' commits would queue behind a long block, and might take its holder to be slow.
  const Priority on_wire =
      block_bytes > kLongStripeBytes ? std::max(priority, Priority::kFlush) : priority;
  const CallOptions options{on_wire, AppendTimeout(priority, block_bytes)};
  Gather<Empty> appends;
  std::set<size_t> waiting;
  for (size_t i = 0; i < width; ++i) {
    appends.Add(i, cluster.CallPacked<AppendBlocks>(extent.holders[i].node, std::move(requests[i]),
                                                    options));
    waiting.insert(i);
  }

  const Duration hiccup = slow_holder / kSuspectPatienceDivisor;
  std::optional<Instant> trailing_from;
  Instant give_up = kNever;
  Instant offer_move = kNever;
  while (!waiting.empty()) {
    auto answer =
        co_await appends.Next(std::min({give_up, offer_move, Now() + kViewCheckInterval}));
    if (!answer) {
      const std::vector<NodeId> stragglers = NodesAt(extent, waiting);
      if (trailing_from) {
        give_up = *trailing_from + PatienceWith(cluster, stragglers, priority, slow_holder);
      }
      const bool late = Now() >= give_up;
      for (const size_t i : waiting) {
        if (late) cluster.Suspect(extent.holders[i].node);
        if (!StillHolds(cluster, extent.holders[i])) Leave(cluster, extent.holders[i], "is down");
      }
      if (late) Leave(cluster, extent.holders[*waiting.begin()], "is slow");
      if (Now() < offer_move) continue;
      if (ExcessAlarms(cluster, stragglers[0]) == 0 && would_move(stragglers)) {
        Fail(Fault::kUnavailable, "{} trails the other holders", cluster.NameOf(stragglers[0]));
      }
      offer_move = Now() + hiccup;
      continue;
    }
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (!answer->result.ok()) {
      Leave(cluster, extent.holders[answer->tag], answer->result.error().what());
    }
    waiting.erase(answer->tag);
    // Slowness is judged against the other holders, so that an overload of all is no alarm.
    if (2 * waiting.size() >= width) continue;
    if (!trailing_from) trailing_from = Now() + 3 * (Now() - start);
    // The earliest that it can be. Few appends last until then, so only those work it out.
    give_up = *trailing_from + hiccup;
    if (would_move) offer_move = std::min(offer_move, Now() + hiccup + 2 * (Now() - start));
  }
}

std::vector<NodeId> ExtentWriter::nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(extent().holders.size());
  for (const Holder& holder : extent().holders) {
    nodes.push_back(holder.node);
  }
  return nodes;
}

Task<bool> ExtentWriter::Append(Bytes payload, WouldMove would_move) {
  if (failed_) co_return false;
  Extent& extent = fresh_.extent;
  const size_t payload_bytes = payload.size();
  std::vector<Bytes> blocks = co_await BlockingIf(
      payload_bytes > kLongStripeBytes,
      [code = extent.code, stripe = StripeId{extent.id, extent.length},
       payload = std::move(payload)] { return EncodeStripe(code, stripe, payload); });
  const size_t block_bytes = blocks[0].size();
  try {
    co_await AppendToHolders(cluster_, extent, extent.length, std::move(blocks), Priority::kCommit,
                             slow_holder_, std::move(would_move));
  } catch (const Error& error) {
    failed_ = true;
    if (error.fault() == Fault::kFenced) throw;
    spdlog::info("log {} leaves an extent: {}", Raw(extent.id.log), error.what());
    co_return false;
  }
  extent.length += block_bytes;
  extent.payload_bytes += payload_bytes;
  ++extent.stripes;
  co_return true;
}

bool ExtentWriter::Sound() const {
  const auto fit = [this](const Holder& holder) {
    if (!StillHolds(cluster_, holder)) return false;
    const Member& member = *cluster_.view().Find(holder.node);
    // A directory is dear to move, and no write waits for it.
    if (extent().id.kind == StreamKind::kLog && IsAvoidedAsSlow(cluster_, holder.node))
      return false;
    return member.TakesWork() && !(member.Full() && HasRoom(cluster_));
  };
  return !failed_ && std::ranges::all_of(extent().holders, fit);
}

Task<bool> HoldersVouch(Cluster& cluster, Extent extent, Duration timeout) {
  Gather<Empty> vouchers;
  for (const Holder& holder : extent.holders) {
    const VouchForOwner request{extent.id.log, extent.id.epoch, holder.incarnation};
    vouchers.Add(0, cluster.Call(holder.node, request, {Priority::kCommit, timeout}));
  }
  while (auto answer = co_await vouchers.Next()) {
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (!answer->result.ok()) co_return false;
  }
  co_return true;
}

}  // namespace harbor
