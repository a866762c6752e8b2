#include "log/takeover/search.h"

#include "cluster/members/upkeep/detector.h"
#include "core/cipher/keyring.h"
#include "log/directory/loss.h"
#include "log/format/directory_format.h"
#include "log/takeover/last_segment.h"
#include "log/takeover/later_copies.h"
#include "storage/stream/recovery.h"

namespace harbor {
namespace {

using Stripes = std::vector<Stripe>;
using Wait = Standing::Searching::Wait;

// So much is worth keeping in etcd even if the stripe is committed.
constexpr size_t kSmallPayloadBytes = 256 * kKiB;

struct Recovered {
  Stripes stripes;
  bool last_is_unsure = false;
  uint64_t safe_until = 0;
};

Pointer::End EndOf(const Recovered& recovered) {
  const Stripes& stripes = recovered.stripes;
  if (stripes.empty()) return {};
  const std::span<const Stripe> last = LastUnderWay(stripes);
  Pointer::End end{.length = last.back().next_offset, .last_offset = last.front().offset};
  size_t bytes = 0;
  for (const Stripe& stripe : last) {
    bytes += stripe.payload.size();
  }
  if (stripes.size() == 1 || (!recovered.last_is_unsure && bytes > kSmallPayloadBytes)) return end;
  if (last.size() == 1) {
    end.last_payload = last.front().payload;
  } else {
    end.overlapping.emplace(last.begin(), last.end());
  }
  return end;
}

// They may be asked only once the log's extents are fenced, but the handshakes need not wait.
void ConnectToLanders(Cluster& cluster, const Grant& grant) {
  for (const LogId stream : grant.streams) {
    const NodeId lander = cluster.view().OwnerOf(stream).node;
    // A call is sent at once.
    if (cluster.Healthy(lander)) std::ignore = cluster.Call(lander, Ping{});
  }
}

class Search {
 public:
  Search(LogContext& context, Intent intent, LossGate& gate)
      : context_(context), intent_(intent), gate_(gate) {}

  Task<Searched> Run(Pointer pointer) {
    Inheritance& found = searched_.found;
    const Pointer::End* recorded = pointer.ends ? &pointer.ends->directory : nullptr;
    Recovered directory = co_await Recover(pointer.directory, recorded);
    found.pointer = {pointer.directory, {{.directory = EndOf(directory)}}, pointer.committed};
    found.pointer->passed_over = pointer.passed_over;
    DirectoryReplay replay = co_await Blocking(
        [keys = context_.cluster.stripe_keys(), stripes = std::move(directory.stripes)] {
          DirectoryReplay all;
          for (const Stripe& stripe : stripes) {
            all.Add(keys, stripe);
          }
          return all;
        });
    searched_.has_directory = replay.records() > 0;
    if (searched_.has_directory) {
      found.state = std::move(replay.directory().state);
      if (pointer.ends && pointer.ends->grant_is_spent && found.state.grant.is_own()) {
        found.pointer->ends->grant_is_spent = true;
        found.state.grant = {};
      }
      if (pointer.ends) {
        found.pointer->ends->landed = pointer.ends->landed;
        found.pointer->ends->sealed_landed = pointer.ends->sealed_landed;
      }
      // This node's view may be behind, or of a restored etcd.
      context_.cluster.stripe_keys().ring().Use(found.state.settings.data_key.value_or(KeyId{}));
      ConnectToLanders(context_.cluster, found.state.grant);
      context_.steps.Note("directory");
      co_await RecoverLog(pointer.ends);
      context_.steps.Note("extents");
    }
    co_return std::move(searched_);
  }

 private:
  bool OnWait(const RecoveryWait& wait) {
    if (wait.hopeless && !gate_.MayReport()) return false;
    if (wait.hopeless && context_.consent()) {
      searched_.gave_up = true;
      return true;
    }
    if (wait.hopeless) {
      NoteLoss(context_, {Loss::Kind::kStripe});
      return false;
    }
    NoteAwaitedHolders(context_, wait.unheard);
    return false;
  }

  Task<Recovered> Recover(Extent extent, const Pointer::End* recorded, bool is_long = false) {
    Stripes in_etcd = recorded != nullptr ? recorded->Stripes() : Stripes{};
    const bool last_in_etcd = !in_etcd.empty();
    const bool reads_only = intent_ == Intent::kReadOnly;
    ExtentEnd end{.hear_all = reads_only, .is_long = is_long};
    if (recorded != nullptr && recorded->may_lose_last) {
      extent.length = recorded->last_offset;
      end.at_most = recorded->length;
    } else if (recorded != nullptr) {
      extent.length = last_in_etcd ? recorded->last_offset : recorded->length;
      end.recorded = recorded->length;
    }
    auto [stripes, is_vouched, last, safe_until] =
        co_await RecoverExtent(context_.cluster, context_.claim.epoch(), std::move(extent), end,
                               std::bind_front(&Search::OnWait, this));
    searched_.vouched &= is_vouched;
    // An extent that is still waiting says so again.
    context_.standing.EndWait(Wait::kHolders);
    if (last_in_etcd && !stripes.empty() && stripes.back().next_offset == recorded->last_offset) {
      std::ranges::move(in_etcd, std::back_inserter(stripes));
      if (stripes.back().IsTrailer()) last = LastStripe::kSafe;
    }
    if (reads_only && last == LastStripe::kUnused) stripes.pop_back();
    co_return Recovered{std::move(stripes), reads_only && last == LastStripe::kUnsure, safe_until};
  }

  Task<> RecoverLog(std::optional<Pointer::Ends> recorded) {
    Inheritance& found = searched_.found;
    DirectoryState& state = found.state;
    Pointer::Ends& ends = *found.pointer->ends;
    found.last_extent = LastExtentOf(state);
    Extent open = *std::exchange(state.open, std::nullopt);
    const std::optional<Extent> spare = std::exchange(state.spare, std::nullopt);

    for (const Extent& extent : {found.pointer->directory, open, spare.value_or(Extent{})}) {
      std::ranges::copy(extent.holders, std::back_inserter(found.copies));
    }

    Gather<Recovered> open_stripes;
    open_stripes.Add(0, Recover(open, recorded ? &recorded->open : nullptr, /*is_long=*/true));
    Recovered last;
    Stripes& stripes = last.stripes;
    if (spare) {
      last = co_await Recover(*spare, recorded ? &recorded->spare : nullptr);
      ends.spare = EndOf(last);
    }
    if (stripes.size() > 1) {
      // The writer had moved on, and said where the open extent ends.
      const auto before =
          UnpackStripe<LogStripe>(context_.cluster.stripe_keys(), stripes[1]).predecessor;
      HARBOR_CHECK(before && before->segment.extent == open.id);
      open.length = ends.open.length = before->length;
      open.payload_bytes = before->payload_bytes;
      open.stripes = before->stripes;
      state.PushSegment(open, before->segment);
      SealAfter(context_.cluster.stripe_keys(), state, *spare, stripes);
    } else {
      last = std::move(*(co_await open_stripes.Next())->result);
      ends.open = EndOf(last);
      SealAfter(context_.cluster.stripe_keys(), state, open, stripes);
    }
    if (last.last_is_unsure && !stripes.empty()) MarkSafeOverlapped(last);
    const Position marked = std::max(found.pointer->committed, state.committed);
    found.last_is_unsure = last.last_is_unsure && marked < state.SealedEnd().position;
    if (stripes.size() > 1) found.last_stripes = std::move(stripes);
  }

  // An unsure stripe may overlap some that were confirmed, and those must not be withheld.
  void MarkSafeOverlapped(const Recovered& last) {
    Position& mark = searched_.found.pointer->committed;
    const std::span<const Stripe> under_way = LastUnderWay(last.stripes);
    for (const Stripe& stripe : under_way.first(under_way.size() - 1)) {
      if (stripe.next_offset > last.safe_until) return;
      const auto entries = UnpackStripe<LogStripe>(context_.cluster.stripe_keys(), stripe);
      mark = std::max(mark, entries.chunks.back().last);
    }
  }

  LogContext& context_;
  const Intent intent_;
  LossGate& gate_;
  Searched searched_;
};

}  // namespace

void NoteAwaitedHolders(LogContext& context, std::vector<NodeId> nodes) {
  Standing::Searching searching{Wait::kHolders, std::move(nodes)};
  for (const NodeId node : searching.nodes) {
    searching.names.push_back(context.cluster.NameOf(node));
  }
  context.standing.Become(std::move(searching));
}

Task<Searched> SearchExtents(LogContext& context, Intent intent, LossGate& gate) {
  Search search(context, intent, gate);
  co_return co_await search.Run(UnpackMeta<Pointer>(context.claim.pointer()));
}

}  // namespace harbor
