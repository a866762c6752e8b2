// A standby's grant moves to other streams in two edits, and keeps its id. The first adds the new
// streams. Once the source has had time to change to them, the second drops the former ones.
//
// Invariant: a stream is dropped only once it is closed, and the log has stored all that it
// confirmed and all that was shown from it. testkit/model/lines.pml checks that.

#include <algorithm>

#include "cluster/members/placement/landing_streams.h"
#include "core/runtime/ticks.h"
#include "log/owner/landed_entries.h"
#include "log/takeover/landed_tail.h"

namespace harbor {
namespace {

// As SharedStreamsFor gives. They come last in a grant that is moving.
constexpr size_t kStreamsOfGrant = 2;
constexpr Duration kLookInterval = 1s;
// A source asks for the streams every 2 s, and changes over at the second answer that has them.
constexpr Duration kTimeToChangeOver = 6s;

}  // namespace

// An heir of an earlier release would offer all the streams for ever.
bool LandedEntries::MayMoveGrant() const {
  return directory_.state().settings.level >= FormatLevel::kContinuity;
}

bool LandedEntries::IsLeaving(LogId stream) const {
  return leaving_.grant == grant().id && std::ranges::count(leaving_.streams, stream) > 0;
}

std::vector<LogId> LandedEntries::StreamsToCollect() const {
  std::vector<LogId> streams = grant().streams;
  if (leaving_.are_drained) std::erase_if(streams, [this](LogId one) { return IsLeaving(one); });
  return streams;
}

std::vector<LogId> LandedEntries::StreamsToOffer() const {
  const std::vector<LogId>& all = grant().streams;
  return {all.end() - static_cast<ptrdiff_t>(std::min(all.size(), kStreamsOfGrant)), all.end()};
}

Task<> LandedEntries::KeepGrantMoving() {
  Instant drop_at = Now() + kTimeToChangeOver;
  for (std::tuple<GrantId, NodeId, uint64_t, NodeId, NodeId> found_fit;;) {
    co_await SleepUntil(NextTick(kLookInterval));
    const bool is_usable = !offered_.empty() && context_.writable() && MayLand();
    if (!is_usable || offered_ != StreamsToOffer()) {
      drop_at = Now() + kTimeToChangeOver;
      // A collection finds out whether all are open.
      if (grant().streams.size() > kStreamsOfGrant) Remind();
      continue;
    }
    if (!MayMoveGrant() || context_.LacksNodes()) continue;
    if (grant().streams.size() > kStreamsOfGrant) {
      if (Now() >= drop_at) co_await DropFormerStreams();
      continue;
    }
    if (!granted_for_) continue;
    const View& view = context_.cluster.view();
    const std::tuple present(grant().id, *granted_for_, context_.cluster.members_version(),
                             view.OwnerOf(offered_.front()).node,
                             view.OwnerOf(offered_.back()).node);
    if (present == found_fit) continue;
    if (!NamesOtherStreams()) {
      found_fit = present;
      continue;
    }
    found_fit = {};
    co_await AddStreams(SharedStreamsFor(view, *granted_for_));
    drop_at = Now() + kTimeToChangeOver;
  }
}

Task<> LandedEntries::AddStreams(std::vector<LogId> wanted) {
  const Grant before = grant();
  co_await MeetLanders(wanted);
  const auto turn = co_await turn_.Lock();
  const auto has_answered = [this](LogId stream) { return requests_.HasHeardLanderOf(stream); };
  if (grant() != before || !MayLand() || !std::ranges::all_of(wanted, has_answered)) co_return;
  Grant wider{before.id, before.term, before.streams};
  std::erase_if(wider.streams, [&](LogId one) { return std::ranges::count(wanted, one) > 0; });
  std::ranges::copy(wanted, std::back_inserter(wider.streams));
  for (const LogId stream : wider.streams) {
    wider.since.push_back(before.Names(stream) ? before.Since(stream) : requests_.LanderOf(stream));
  }
  co_await directory_.Commit({.grant = std::move(wider)}).Get();
  Remind();
}

// It gives up at any trouble, which the usual collections see to, and is tried again.
Task<> LandedEntries::DropFormerStreams() {
  const Grant wide = grant();
  Grant narrow{wide.id, wide.term, StreamsToOffer()};
  for (const LogId stream : narrow.streams) {
    narrow.since.push_back(wide.Since(stream));
  }
  if (leaving_.grant != wide.id) {
    leaving_ = {wide.id, {wide.streams.begin(), wide.streams.end() - kStreamsOfGrant}};
  }
  for (size_t i = 0; !leaving_.are_drained && i < leaving_.streams.size(); ++i) {
    const LogId stream = leaving_.streams[i];
    auto answer =
        co_await Try(CollectOnce(context_.cluster, RequestFor(stream, Round::kLinearizable)));
    // A source counts on a batch that has landed beyond a gap, so the stream stays for it.
    if (!answer.ok() || !answer->chunks.empty() || !answer->writable || answer->is_void ||
        answer->mishaps.After(wide.Since(stream)) != Mishaps{} || grant() != wide) {
      co_return Remind();
    }
  }
  leaving_.are_drained = true;
  // One that is under way may bring a batch that was committed after the close.
  const std::weak_ptr<Empty> earlier = std::exchange(collecting_, std::make_shared<Empty>());
  while (!earlier.expired()) {
    co_await Sleep(kLookInterval / 10);
  }
  co_await entries_.Store();
  const auto turn = co_await turn_.Lock();
  if (grant() != wide || WhyUnsound()) co_return;
  co_await directory_.Commit({.grant = std::move(narrow)}).Get();
  leaving_ = {};
}

}  // namespace harbor
