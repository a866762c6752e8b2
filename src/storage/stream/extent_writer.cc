#include "storage/stream/extent_writer.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr Duration kLookForMoreInterval = 5s;

bool IsAvoidedAsSlow(const Cluster& cluster, NodeId node) {
  return cluster.Slow(node) && AvoidsSlowNodes(cluster);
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
                       std::vector<Bytes> blocks, Priority priority, Duration slow_holder) {
  HARBOR_CHECK(extent.extras() == 0 && offset == extent.length);
  HolderFeeds feeds(cluster, extent, {priority, slow_holder});
  co_await feeds.Append(std::move(blocks));
}

ExtentWriter::ExtentWriter(Cluster& cluster, DraftExtent fresh, FeedOptions options)
    : cluster_(cluster),
      fresh_(std::move(fresh)),
      feeds_(cluster, fresh_.extent, options),
      look_for_more_at_(Now() + kLookForMoreInterval) {}

std::vector<NodeId> ExtentWriter::nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(extent().holders.size());
  for (const Holder& holder : extent().holders) {
    nodes.push_back(holder.node);
  }
  return nodes;
}

BlockSet ExtentWriter::BestWhole() const {
  BlockSet whole = Whole();
  for (size_t place = 0; place < extent().holders.size(); ++place) {
    if (whole.count() > extent().code.width() && !Fit(place)) whole.reset(place);
  }
  return whole;
}

Extent ExtentWriter::Sealed() const {
  Extent sealed = extent();
  sealed.KeepOnly(BestWhole());
  return sealed;
}

Task<std::vector<NodeId>> ExtentWriter::Open(Bytes payload) {
  HARBOR_CHECK(extent().length == 0);
  const bool committed = co_await Append(std::move(payload));
  std::vector<NodeId> missing;
  if (committed && co_await feeds_.AwaitAll()) co_return missing;
  failed_ = true;
  const BlockSet culprits = committed ? ~Whole() : feeds_.dropped();
  for (size_t place = 0; place < extent().holders.size(); ++place) {
    if (culprits[place]) missing.push_back(extent().holders[place].node);
  }
  HARBOR_CHECK(!missing.empty());
  co_return missing;
}

Task<bool> ExtentWriter::Append(Bytes payload) {
  if (failed_) co_return false;
  Extent& extent = fresh_.extent;
  const size_t payload_bytes = payload.size();
  std::vector<Bytes> blocks = co_await BlockingIf(
      payload_bytes > kLongStripeBytes,
      [code = extent.code, extras = extent.extras(), stripe = StripeId{extent.id, extent.length},
       payload = std::move(payload)] { return EncodeStripe(code, stripe, payload, extras); });
  const size_t block_bytes = blocks[0].size();
  try {
    co_await feeds_.Append(std::move(blocks));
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

bool ExtentWriter::Sound() {
  for (size_t place = 0; place < extent().holders.size(); ++place) {
    if (!Fit(place)) return false;
  }
  return !failed_ && !CouldHaveMoreHolders();
}

bool ExtentWriter::Fit(size_t place) const {
  const Holder& holder = extent().holders[place];
  if (feeds_.dropped()[place] || !cluster_.StillRuns(holder.node, holder.incarnation)) return false;
  const Member& member = *cluster_.view().Find(holder.node);
  // A directory is dear to move, and no write waits for it.
  if (extent().id.kind == StreamKind::kLog && IsAvoidedAsSlow(cluster_, holder.node)) return false;
  return member.TakesWork() && !(member.Full() && HasRoom(cluster_));
}

// Placement is too dear for every commit, and a node that keeps missing the opening of extents must
// not cause many moves.
bool ExtentWriter::CouldHaveMoreHolders() {
  const size_t most = MostExtras(extent().code);
  if (extent().extras() < most && Now() >= look_for_more_at_) {
    look_for_more_at_ = Now() + kLookForMoreInterval;
    could_have_more_ = AddExtras(cluster_, nodes(), 1).size() > extent().holders.size();
  }
  return could_have_more_;
}

Task<bool> HoldersVouch(Cluster& cluster, Extent extent, Duration timeout) {
  std::erase_if(extent.holders, [&](const Holder& holder) {
    return !cluster.StillRuns(holder.node, holder.incarnation);
  });
  size_t needed = extent.code.width();
  if (extent.holders.size() < needed) co_return false;
  Gather<Empty> vouchers;
  for (const Holder& holder : extent.holders) {
    const VouchForOwner request{extent.id.log, extent.id.epoch, holder.incarnation};
    vouchers.Add(0, cluster.Call(holder.node, request, {Priority::kCommit, timeout}));
  }
  while (needed > 0 && vouchers.pending() >= needed) {
    auto answer = co_await vouchers.Next();
    if (answer->result.Is(Fault::kFenced)) *answer->result;
    if (answer->result.ok()) --needed;
  }
  co_return needed == 0;
}

}  // namespace harbor
