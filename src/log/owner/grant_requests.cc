#include "log/owner/grant_requests.h"

namespace harbor {

bool GrantRequests::MayGrant() const {
  const DirectoryState& state = directory_.state();
  // `recover` looks only in the log's own extents for signs of a later owner.
  return context_.writable() && IsWhole(state, entries_.last()) &&
         entries_.stored() > state.trimmed.position &&
         state.history.terms.back().first <= entries_.stored();
}

bool GrantRequests::HasStoredLastLine() const {
  const History& history = directory_.state().history;
  return history.TimesAt(entries_.stored()).line() == history.terms.back().line();
}

Task<> GrantRequests::StoreAndDropGrant() {
  const Position shown = entries_.last();
  co_await entries_.Store();
  HARBOR_CHECK(entries_.stored() >= shown);
  co_await DropGrant().Get();
}

Future<> GrantRequests::DropGrant() {
  ++next_serial_;
  return directory_.Commit({.grant = Grant{}});
}

Collect GrantRequests::For(LogId stream, bool live, Duration remind) {
  const Grant& grant = directory_.state().grant;
  const auto proven = proven_.find(stream);
  live = live && grant.Names(stream);
  return {.stream = stream,
          .log = context_.claim.log(),
          .order = {context_.claim.epoch(), ++requests_},
          .grant = grant ? grant.id : next_id(),
          .term = grant.term,
          .open_at = live && proven != proven_.end() ? proven->second : Epoch{},
          .close = !live,
          .shown = entries_.last(),
          // Below full width the last stripe may be on only k holders.
          .stored = context_.writable() ? entries_.stored() : 0,
          .remind_ms = static_cast<uint16_t>(remind / 1ms),
          .streams = grant.streams};
}

bool GrantRequests::HasHeardLanderOf(LogId stream) const {
  const View& view = context_.cluster.view();
  const Owner lander = view.OwnerOf(stream);
  const Member* member = view.Find(lander.node);
  const auto heard = heard_.find(stream);
  return heard != heard_.end() && heard->second >= lander.epoch && member != nullptr &&
         member->Alive();
}

Task<bool> GrantRequests::ProveToNewLanders() {
  if (!directory_.state().grant || proven_ == heard_) co_return false;
  const std::map<LogId, Epoch> heard = heard_;
  if (!(co_await Try(proof_.Prove())).ok()) co_return false;
  proven_ = heard;
  co_return true;
}

}  // namespace harbor
