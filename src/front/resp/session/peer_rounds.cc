#include "front/resp/session/peer_rounds.h"

#include <algorithm>

namespace harbor::resp {
namespace {

// So a node makes at most 2,000 calls a second for each peer.
constexpr Duration kPausePerOwner = 500us;

}  // namespace

std::shared_ptr<const PeerRounds::Round> PeerRounds::Join(const std::string& peer,
                                                          const View& view) {
  Line& line = lines_[peer];
  std::shared_ptr<Round> round = line.last.lock();
  if (round && !round->started) return round;
  line.last = round = std::make_shared<Round>();
  const size_t most_owners = std::min<size_t>(view.log_count(), view.members.size());
  round->scope.Spawn(Run(*round, line, peer, most_owners));
  return round;
}

Task<> PeerRounds::Run(Round& round, Line& line, std::string peer, size_t owners) {
  const Credit::Loan place = co_await line.running.Take();
  co_await SleepUntil(line.next_start);
  line.next_start = Now() + owners * kPausePerOwner;
  round.started = true;
  round.held = co_await await_peer_(std::move(peer));
  news_.Notify();
}

}  // namespace harbor::resp
