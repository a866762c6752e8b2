#include "mirror/source/head_start.h"

#include "core/runtime/racers.h"
#include "mirror/source/batch_sender.h"

namespace harbor {
namespace {

// Beyond the link's round trip. A sink that is well has answered by then.
constexpr Duration kProbeMargin = 10ms;
// Longer than the peer takes to replace a silent owner.
constexpr Duration kLongestHeadStart = 3s;
constexpr Duration kRetryInterval = 20ms;
// Of the log's time, before its end. A late batch has gone to both landers by then.
constexpr int64_t kRepeatedMs = 150;

// Null unless it has a grant for the log's present line, and nothing has changed since its use.
const PeerEvidence* EvidenceWithGrant(const OpenLog& open_log, const Peer& peer) {
  const DirectoryState& state = open_log.state();
  const PeerEvidence* evidence = open_log.EvidenceOf(peer.name);
  if (evidence == nullptr || !evidence->used) return nullptr;
  const bool may_ship = state.settings.TakesWrites() && open_log.context.writable() &&
                        !open_log.IsOutranked() && !peer.paused && peer.bytes_per_second == 0;
  const bool is_current = evidence->used->settings_version == state.settings.version &&
                          evidence->used->grant.term == state.history.terms.back().line();
  return may_ship && is_current ? evidence : nullptr;
}

Task<Position> GuessFirstUnshipped(OpenLog& open_log, const Peer& peer, Applied end) {
  auto older = co_await Try(open_log.entries.LastBefore(end.time_ms - kRepeatedMs));
  if (!older.ok() && !older.Is(Fault::kNotFound)) throw Error(older.error());
  const Position shipped = std::max(older.ok() ? *older : 0, open_log.LastConfirmedBy(peer.name));
  co_return std::max(shipped + 1, open_log.entries.first());
}

Task<> LandOnceLate(OpenLog& open_log, const Peer& peer, PeerLink& link,
                    const MirrorOptions& options, Instant probed_at) {
  const Applied inherited = open_log.entries.end();
  co_await SleepUntil(probed_at + link.AtLeast(link.copies().LateAlikeUntil(), 1) + kProbeMargin);
  Position next = co_await GuessFirstUnshipped(open_log, peer, inherited);
  Location no_sink;
  BatchSender sender(open_log, peer, link, options,
                     [&next](Position last, uint64_t) { next = last + 1; });
  for (;; co_await Sleep(kRetryInterval)) {
    const PeerEvidence* evidence = EvidenceWithGrant(open_log, peer);
    if (evidence == nullptr) co_return;
    const Grant& grant = evidence->used->grant;
    // One that has just refused a batch is out of reach for a while.
    if (!link.landers().CanTake(open_log.id(), grant.streams, Landers::Reach::kOrByDoor)) continue;
    // It would never get past an entry that the grant does not cover.
    if (open_log.state().history.TimesAt(next).line() != grant.term) co_return;
    const Settings& bound = open_log.state().settings;
    const Result<> ended = co_await Try(sender.Run({.sink = no_sink,
                                                    .route = {open_log.id(), bound.id, peer.id},
                                                    .filter = evidence->filter,
                                                    .next = next,
                                                    // The grant was used at this level.
                                                    .sink_level = bound.level,
                                                    .grant = grant,
                                                    .has_sink = false}));
    if (ended.ok()) co_return;
  }
}

}  // namespace

Task<> LandAhead(OpenLog& open_log, const Peer& peer, PeerLink& link, const MirrorOptions& options,
                 Instant probed_at) {
  const PeerEvidence* evidence = EvidenceWithGrant(open_log, peer);
  if (evidence == nullptr) co_return;
  link.landers().Prepare(peer, evidence->used->grant.streams);
  std::ignore = co_await Try(
      FirstOf(LandOnceLate(open_log, peer, link, options, probed_at),
              FailAfter(kLongestHeadStart, Fault::kTimeout, "the peer's owner has yet to answer")));
}

}  // namespace harbor
