#include "front/resp/peer_rounds.h"

#include <algorithm>

#include "core/runtime/for_each.h"

namespace harbor::resp {
namespace {

// So a node makes at most 2,000 calls a second for each peer.
constexpr Duration kPausePerLog = 500us;

}  // namespace

std::shared_ptr<const PeerRounds::Round> PeerRounds::Join(const std::string& peer, uint32_t logs) {
  Line& line = lines_[peer];
  std::shared_ptr<Round> round = line.last.lock();
  if (round && !round->started) return round;
  line.last = round = std::make_shared<Round>();
  round->scope.Spawn(Run(*round, line, peer, logs));
  return round;
}

Task<> PeerRounds::Run(Round& round, Line& line, std::string peer, uint32_t logs) {
  const Credit::Loan place = co_await line.running.Take();
  co_await SleepUntil(line.next_start);
  line.next_start = Now() + logs * kPausePerLog;
  round.started = true;
  const auto ask = [&](size_t log) { return await_peer_(static_cast<LogId>(log), peer); };
  std::vector<Filter> filters;
  for (Result<Filter>& filter : co_await ForEach<Filter>(logs, logs, ask)) {
    if (std::ranges::count(filters, *filter) == 0) filters.push_back(std::move(*filter));
  }
  round.held = std::move(filters);
  news_.Notify();
}

}  // namespace harbor::resp
