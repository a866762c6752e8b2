#include "log/directory/log_context.h"

#include "cluster/members/placement/giving_way.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"
#include "cluster/members/records/load_map.h"
#include "core/base/checksum.h"
#include "log/directory/narrowing.h"
#include "storage/blocks/messages.h"
#include "storage/stream/first_release.h"

namespace harbor {
namespace {

constexpr Duration kOpeningPatience = 5s;
constexpr Duration kTrialInterval = 2s;
constexpr Duration kStartingTime = 5s;

// Holders for a new extent. Leaves out the `missing` nodes, if k+m others remain.
std::vector<NodeId> PlaceWithout(const Cluster& cluster, std::span<const NodeId> missing,
                                 std::vector<NodeId> avoid, size_t extras) {
  const size_t width = cluster.settings().code.width();
  avoid.insert(avoid.end(), missing.begin(), missing.end());
  std::vector<NodeId> nodes = PlaceNearSelf(cluster, avoid);
  if (extras > 0) nodes = AddExtras(cluster, std::move(nodes), extras + missing.size(), avoid);
  for (const NodeId node : missing) {
    if (nodes.size() > width) std::erase(nodes, node);
  }
  nodes.resize(std::min(nodes.size(), width + extras));
  return nodes;
}

// The other nodes whose hosts lose more time than the median one's. See
// journal/overlapping-stripes.md.
std::vector<NodeId> NoisierThanMost(const Cluster& cluster) {
  const LoadMap map = LoadMapOf(cluster.view());
  std::vector<uint8_t> levels;
  levels.reserve(map.nodes.size());
  for (const auto& [id, cores] : map.nodes) {
    levels.push_back(cores.noise);
  }
  std::ranges::sort(levels);
  std::vector<NodeId> noisy;
  for (const auto& [id, cores] : map.nodes) {
    if (cores.noise > levels[levels.size() / 2] && id != cluster.self()) noisy.push_back(id);
  }
  return noisy;
}

}  // namespace

uint64_t SeedForIds(const Cluster& cluster) {
  const Member* self = cluster.view().Find(cluster.self());
  const uint64_t process = self != nullptr ? Raw(self->incarnation) : 0;
  const uint64_t seed =
      Mix(Raw(cluster.settings().id) ^ Mix(process + Now().time_since_epoch().count()));
  const bool is_low = CopyIds({}, {}, seed).start() < kFirstReleaseSerials;
  return is_low ? seed + kFirstReleaseSerials : seed;
}

Task<std::unique_ptr<ExtentWriter>> LogContext::OpenExtent(
    StreamKind kind, std::vector<NodeId> avoid,
    std::function<StoredPayload(const Extent&)> first_stripe) {
  const bool lands = kind == StreamKind::kLog && IsLandingStream(claim.log());
  // An extra whole copy is a third of a commit's messages. Extra parity is too cheap to wait for.
  // So is a landing stream's copy, since many nodes share its cost. See journal/noisy-hosts.md.
  const bool hands_over = kind == StreamKind::kLog && cluster.settings().code.k == 1 && !lands;
  const FeedOptions feeding{
      Priority::kCommit, options.slow_holder,
      hands_over ? std::min(options.hand_over_after, options.slow_holder / 2) : 0s,
      lands ? ExtentWriter::kMostUnderWay : 1};
  if (lands) std::ranges::copy(NoisierThanMost(cluster), std::back_inserter(avoid));
  // A landing stream's code has more parity, so more of its holders may be late. Every write of a
  // site waits for some stream. See journal/more-late-holders.md.
  const Code code =
      CommitRule::CodeFor(cluster.settings().code, {.log = claim.log(), .kind = kind});
  std::vector<NodeId> missing;  // From the attempts so far.
  Narrowing narrowing(cluster, node->holders_short);
  const Instant give_up = Now() + kOpeningPatience;
  for (Duration pause = 0ms;; pause = std::min<Duration>(2 * pause + 2ms, 250ms)) {
    const size_t extras = narrowing.Extras(code);
    const std::vector<NodeId> nodes = PlaceWithout(cluster, missing, avoid, extras);
    if (!narrowing.Allows(nodes.size())) {
      // Those that were late may do by the next look.
      missing.clear();
      co_await Sleep(pause);
      continue;
    }
    DraftExtent fresh = NewExtent(cluster, ids, kind, nodes);
    fresh.extent.trailers = CommitRule::NeedsTrailers(cluster.settings().code, fresh.extent.code);
    auto writer = std::make_unique<ExtentWriter>(cluster, std::move(fresh), feeding);
    const std::vector<NodeId> late = co_await writer->Open(first_stripe(writer->extent()));
    if (late.empty()) {
      narrowing.NoteOpened(nodes.size());
      opening_failed_at_.reset();
      co_return writer;
    }
    narrowing.NoteLate(late);
    if (extras > 0) missing.insert(missing.end(), late.begin(), late.end());
    std::vector<Holder> copies = writer->extent().holders;
    writer.reset();
    Release(std::move(copies));
    if (extras == 0 && Now() >= give_up) {
      opening_failed_at_ = Now();
      Fail(Fault::kUnavailable, "too few nodes can write a stripe: {} takes no writes",
           cluster.NameOf(late.front()));
    }
    co_await Sleep(pause);
  }
}

bool LogContext::FullWidth() const {
  try {
    PlaceNearSelf(cluster);
    return true;
  } catch (const Error&) {
    return false;
  }
}

bool LogContext::MustLeaveSpace() const {
  return IsBranchLog(claim.log()) && MustGiveWay(cluster.view(), GiveWay::kBranchGrowth);
}

bool LogContext::LacksNodes() const {
  return (opening_failed_at_ && Now() < *opening_failed_at_ + 2 * kOpeningPatience) || !FullWidth();
}

bool LogContext::ExpectsNodes(Instant short_since) const {
  return Now() < short_since + kStartingTime || !LacksNodes();
}

Task<> LogContext::AwaitNodes() {
  while (true) {
    while (!FullWidth()) {
      co_await Sleep(500ms);
    }
    const std::vector<NodeId> nodes = PlaceNearSelf(cluster);
    ExtentWriter trial(cluster, NewExtent(cluster, ids, StreamKind::kLog, nodes),
                       {Priority::kCommit, options.slow_holder});
    const std::vector<NodeId> late = co_await trial.Open({});
    // Repair deletes nothing below full width. A call is sent at once.
    for (const NodeId node : nodes) {
      std::ignore = cluster.Call(node, DeleteCopies{claim.epoch(), {trial.extent().id}});
    }
    if (late.empty()) co_return;
    opening_failed_at_ = Now();
    co_await Sleep(kTrialInterval);
  }
}

void LogContext::RequireWritable() const {
  if (!writable()) throw Error(Fault::kUnavailable, standing.Describe());
}

void LogContext::SetConsent(Consent consent) {
  consent_ = std::move(consent);
  closed_or_consented_.Notify();
}

void LogContext::SetRepair(LogRepair* repair) {
  repair_ = repair;
  if (repair_ != nullptr) repair_->Release(std::exchange(released_early_, {}));
}

LogRepair& LogContext::repair() const {
  HARBOR_CHECK(repair_ != nullptr);
  return *repair_;
}

DamageReport LogContext::ReportDamage() {
  return [this](const CopyId& extent, const Holder& holder) {
    if (repair_ != nullptr) repair_->ReportDamage(extent, holder);
  };
}

void LogContext::Release(std::vector<Holder> copies) {
  if (repair_ != nullptr) return repair_->Release(std::move(copies));
  released_early_.insert(released_early_.end(), copies.begin(), copies.end());
}

void LogContext::Close(const Error& reason) {
  if (closed_) return;
  closed_ = reason;
  closed_or_consented_.Notify();
}

Task<> LogContext::AwaitConsent(Instant look_again) {
  if (!closed_) co_await closed_or_consented_.Wait(look_again);
  if (closed_) throw Error(*closed_);
}

Task<> LogContext::UntilClosed() {
  while (!closed_) {
    co_await closed_or_consented_.Wait();
  }
  throw Error(*closed_);
}

}  // namespace harbor
