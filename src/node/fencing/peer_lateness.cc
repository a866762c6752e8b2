#include "node/fencing/peer_lateness.h"

#include <algorithm>

namespace harbor {
namespace {

bool Holds(const LogProgress& now, const std::string& peer, const LogProgress& earlier) {
  const auto watermark = now.watermarks.find(peer);
  return watermark != now.watermarks.end() && watermark->second >= earlier.committed;
}

}  // namespace

void PeerLateness::Add(const std::vector<LogProgress>& poll) {
  polls_.pop_back();
  Poll& latest = polls_.emplace_front();
  for (const LogProgress& log : poll) {
    latest[log.log] = log;
  }
}

bool PeerLateness::IsLate(const std::string& peer) const {
  return std::ranges::any_of(polls_[2], [&](const auto& earlier) {
    const auto now = polls_[0].find(earlier.first);
    return now != polls_[0].end() && !Holds(now->second, peer, earlier.second);
  });
}

bool PeerLateness::IsCurrent(const std::string& peer, uint32_t logs, uint32_t generation,
                             uint64_t version) const {
  return polls_[1].size() == logs && std::ranges::all_of(polls_[1], [&](const auto& entry) {
           const auto& [log, earlier] = entry;
           const auto now = polls_[0].find(log);
           return std::pair(earlier.generation, earlier.version) >=
                      std::pair(generation, version) &&
                  now != polls_[0].end() && Holds(now->second, peer, earlier);
         });
}

}  // namespace harbor
