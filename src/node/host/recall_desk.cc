#include "node/host/recall_desk.h"

namespace harbor {
namespace {

// Takeovers that are closer than this have one cause, and share one wait for their source.
constexpr Duration kLull = 1min;

}  // namespace

Task<Recollection> RecallDesk::Ask(LogId log, const DirectoryState& state, Position last) {
  if (!began_ || Now() > last_asked_ + kLull) began_ = Now();
  last_asked_ = Now();
  const auto found = std::make_shared<const Found>(Found{&state, last});
  asking_[log] = found;
  co_return co_await AskPeersAbout(cluster_, links_, log, state, last, *began_);
}

std::optional<Recalled> RecallDesk::AnswerEarly(const Recall& request) const {
  const auto asking = asking_.find(request.route.log);
  const auto found = asking == asking_.end() ? nullptr : asking->second.lock();
  if (!found || IsSource(*found->state, request.name)) return std::nullopt;
  return RecallFromDirectory(*found->state, found->last, request);
}

}  // namespace harbor
