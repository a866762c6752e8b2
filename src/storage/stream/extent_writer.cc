#include "storage/stream/extent_writer.h"

#include <spdlog/spdlog.h>

#include "cluster/members/placement/placement.h"
#include "core/erasure/overlap.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

// It uses no disk.
constexpr CallOptions kTellCall{Priority::kCommit, 2s};
constexpr Duration kLookForMoreInterval = 5s;

bool IsAvoidedAsSlow(const Cluster& cluster, NodeId node) {
  return cluster.Slow(node) && AvoidsSlowNodes(cluster);
}

}  // namespace

DraftExtent NewExtent(const Cluster& cluster, CopyIds& ids, StreamKind kind,
                      std::span<const NodeId> nodes) {
  const Draft draft = ids.Next(kind);
  Extent extent{.id = *draft, .code = CommitRule::CodeFor(cluster.settings().code, *draft)};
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

Extent ExtentWriter::Sealed() const {
  const BlockSet whole = Whole();
  const size_t width = extent().code.width();
  BlockSet best;
  for (const auto good : {&ExtentWriter::Fit, &ExtentWriter::Runs}) {
    for (size_t place = 0; place < extent().holders.size() && best.count() < width; ++place) {
      if (whole[place] && (this->*good)(place)) best.set(place);
    }
  }
  Extent sealed = extent();
  sealed.KeepOnly(doubted_ || best.count() < width ? whole : best);
  return sealed;
}

Extent ExtentWriter::ToCheck() const {
  Extent checked = extent();
  checked.KeepOnly(Whole());
  return checked;
}

Task<std::vector<NodeId>> ExtentWriter::Open(StoredPayload payload) {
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

Task<bool> ExtentWriter::Append(StoredPayload payload, Telling telling) {
  if (failed_) co_return false;
  HARBOR_CHECK(under_way_.empty());
  const size_t size = payload.bytes().size();
  Begin(co_await BlockingIf(size > kLongStripeBytes, Encoding(std::move(payload).bytes(), 0)),
        size);
  co_return co_await Finish(telling);
}

bool ExtentWriter::MayOverlap() const {
  const bool has_room = !under_way_.empty() && under_way_.size() < kMostUnderWay;
  return has_room && extent().length > 0 && !extent().trailers;
}

void ExtentWriter::Overlap(StoredPayload payload) {
  const size_t size = payload.bytes().size();
  HARBOR_CHECK(MayOverlap() && !failed_ && size <= kLongStripeBytes);
  Begin(Encoding(std::move(payload).bytes(), under_way_.size())(), size);
}

Task<bool> ExtentWriter::Finish(Telling telling) {
  if (failed_) co_return false;
  Extent& extent = fresh_.extent;
  const CommitRule rule(cluster_.settings().code, extent);
  const bool trailer = rule.HasTrailerAt(extent.length);
  auto [end, payload_bytes] = under_way_.at(0);
  try {
    co_await feeds_.FinishOldest();
    if (trailer) {
      co_await feeds_.Append(Encoding({}, 0)());
      end = feeds_.end();
    }
    if (telling == Telling::kHolders) co_await TellHolders(end);
  } catch (const Error& error) {
    failed_ = true;
    under_way_.clear();
    if (error.fault() == Fault::kFenced) throw;
    spdlog::info("log {} leaves an extent: {}", Raw(extent.id.log), error.what());
    co_return false;
  }
  under_way_.pop_front();
  const size_t needed = rule.NeededAt(extent.length);
  extent.length = end;
  extent.payload_bytes += payload_bytes;
  extent.stripes += trailer ? 2 : 1;
  HARBOR_CHECK(Whole().count() >= needed);
  co_return true;
}

std::function<std::vector<Bytes>()> ExtentWriter::Encoding(Bytes payload, size_t overlap) const {
  return [code = extent().code, extras = extent().extras(),
          stripe = StripeId{extent().id, feeds_.end()}, payload = std::move(payload),
          overlap] { return EncodeOverlapping(code, stripe, payload, extras, overlap); };
}

void ExtentWriter::Begin(std::vector<Bytes> blocks, size_t payload_bytes) {
  feeds_.Begin(std::move(blocks));
  under_way_.push_back({feeds_.end(), payload_bytes});
}

Task<> ExtentWriter::TellHolders(uint64_t committed) {
  Gather<Empty> answers;
  for (const Holder& holder : extent().holders) {
    answers.Add(0, cluster_.Call(holder.node, NoteCommitted{holder.copy, committed}, kTellCall));
  }
  for (size_t needed = cluster_.settings().code.m + 1; needed > 0;) {
    auto answer = co_await answers.Next();
    if (answer->result.ok()) {
      --needed;
    } else if (answers.pending() < needed) {
      *answer->result;
    }
  }
}

bool ExtentWriter::Sound() {
  for (size_t place = 0; place < extent().holders.size(); ++place) {
    if (!Fit(place)) return false;
  }
  return !failed_ && !CouldHaveMoreHolders();
}

bool ExtentWriter::Runs(size_t place) const {
  const Holder& holder = extent().holders[place];
  return !feeds_.dropped()[place] && cluster_.StillRuns(holder.node, holder.incarnation);
}

bool ExtentWriter::Fit(size_t place) const {
  if (!Runs(place)) return false;
  const Holder& holder = extent().holders[place];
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
  size_t needed = CommitRule(cluster.settings().code, extent).quorum();
  std::erase_if(extent.holders, [&](const Holder& holder) {
    return !cluster.StillRuns(holder.node, holder.incarnation);
  });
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
