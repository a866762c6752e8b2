#include "mirror/sink/sources.h"

namespace harbor {
namespace {

constexpr size_t kMaxSources = 64;
// Longer than a source takes to change hands.
constexpr Duration kQuietOrigin = 10s;
constexpr Duration kAskAgain = 2s;

}  // namespace

Sources::Sources(OpenLog& open_log)
    : open_log_(open_log), scope_(open_log.context.CloseOnError()) {}

void Sources::NoteCall(ClusterId id, Origin source) {
  if (!source.name.empty() && known_.size() < kMaxSources) known_[id] = std::move(source);
  // So that the word is fresh when its first copy comes.
  if (known_.contains(id) && !IsPrimary(id) && open_log_.entries.last() == 0) PrimaryShipsHere();
}

void Sources::RequireSender(const Route& route) const {
  if (known_.contains(route.from)) route.RequireFrom(known_.at(route.from).name);
}

bool Sources::IsPrimary(const std::string& name) const {
  return !name.empty() && name == open_log_.state().settings.leader;
}

bool Sources::IsPrimary(ClusterId id) const {
  return known_.contains(id) && IsPrimary(known_.at(id).name);
}

// By its last word. Sources call again and again, so none waits for the next.
Truth Sources::PrimaryShipsHere() {
  // A `rejoin` has made this cluster its peer since.
  if (word_.demotions != open_log_.state().settings.demotions) word_ = {};
  const bool is_due = word_.ships_here == Truth::kUnknown || Now() >= word_.asked_at + kAskAgain;
  if (is_due && !std::exchange(asking_, true)) scope_.Spawn(AskPrimary());
  return word_.ships_here;
}

Task<> Sources::AskPrimary() {
  Word word{.asked_at = Now(), .demotions = open_log_.state().settings.demotions};
  const LivePrimary primary =
      co_await AskWhoLeads(open_log_.context.cluster, upstream(), {open_log_.id()});
  if (primary.ships_to_asker) {
    word.ships_here = *primary.ships_to_asker ? Truth::kYes : Truth::kNo;
  }
  word.is_paused = primary.has_paused_asker.value_or(false);
  word_ = word;
  asking_ = false;
}

void Sources::RequireMayFill(ClusterId id, Position end) {
  const DirectoryState& state = open_log_.state();
  const Settings& settings = state.settings;
  if (std::exchange(demotions_, settings.demotions) != settings.demotions) rejoined_at_ = end;
  if (end != 0 && end != rejoined_at_) return;
  const bool knows_primary = !settings.leader.empty() && settings.leader != settings.name;
  if (!knows_primary || IsPrimary(id)) return;
  const Truth ships_here = PrimaryShipsHere();
  if (ships_here == Truth::kNo) return;
  // After a reseed the primary is known to ship here. Any other copy may be needed just because the
  // primary is gone, so it goes on once that has been asked in vain.
  const bool was_reseeded = end == 0 && settings.demotions > 0 && !state.accepted_end;
  const bool has_asked = word_.asked_at != Instant::min();
  if (ships_here == Truth::kUnknown && has_asked && !was_reseeded) return;
  Fail(Fault::kUnavailable, "the peer waits for the primary, {}, to ship first", settings.leader);
}

void Sources::NoteShipment(ClusterId id) {
  const std::string& origin = open_log_.state().origin.name;
  if (!known_.contains(id) || open_log_.entries.last() == 0) return;
  if (known_.at(id).name == origin) {
    origin_shipped_at_ = Now();
    word_ = {};
    return;
  }
  if (!IsPrimary(id)) {
    if (Now() < origin_shipped_at_ + kQuietOrigin) return;
    // A primary that is silent is the one for which a promotion must keep the log.
    if (IsPrimary(origin) && (PrimaryShipsHere() != Truth::kNo || word_.is_paused)) return;
  }
  if (!std::exchange(recording_, true)) scope_.Spawn(RecordOrigin(id));
}

Task<> Sources::RecordOrigin(ClusterId id) {
  const auto turn = co_await open_log_.turn.Lock();
  const DirectoryState& state = open_log_.state();
  if (state.settings.TakesEntries() && open_log_.context.writable()) {
    co_await open_log_.landed.Revoke();
    Origin origin = known_.at(id);
    origin.filter = state.origin.filter;
    co_await open_log_.directory->Commit({.origin = std::move(origin)}).Get();
    origin_shipped_at_ = Now();
  }
  recording_ = false;
}

bool Sources::HasMoved(ClusterId id) const {
  const Origin& origin = open_log_.state().origin;
  const auto known = known_.find(id);
  if (known == known_.end() || known->second.name != origin.name) return false;
  const std::vector<Address>& addresses = known->second.addresses;
  return !addresses.empty() && (origin.addresses.empty() || addresses[0] != origin.addresses[0]);
}

void Sources::RefreshOrigin(ClusterId id) {
  // An earlier release cannot replay that edit under a grant.
  if (open_log_.state().settings.level < FormatLevel::kContinuity || !HasMoved(id)) return;
  if (!std::exchange(recording_, true)) scope_.Spawn(RecordAddresses(id));
}

Task<> Sources::RecordAddresses(ClusterId id) {
  const auto turn = co_await open_log_.turn.Lock();
  const LogContext& context = open_log_.context;
  if (HasMoved(id) && open_log_.state().settings.TakesEntries() && context.writable() &&
      !context.LacksNodes()) {
    Origin origin = open_log_.state().origin;
    origin.addresses = known_.at(id).addresses;
    co_await open_log_.directory->Commit({.origin = std::move(origin)}).Get();
  }
  recording_ = false;
}

Origin Sources::OriginAfter(ClusterId id, const Filter& filter) const {
  Origin origin = open_log_.state().origin;
  if (known_.contains(id) && (IsPrimary(id) || !IsPrimary(origin.name))) origin = known_.at(id);
  origin.filter = filter;
  return origin;
}

Upstream Sources::upstream() const {
  Upstream upstream{open_log_.state().origin};
  for (const auto& [id, source] : known_) {
    if (!source.addresses.empty())
      upstream.owners.push_back(PeerAt(source.name, source.addresses.front()));
  }
  return upstream;
}

}  // namespace harbor
