#include "log/execute/shares.h"

#include <cmath>

namespace harbor {
namespace {

// About what a log can commit, flush and compact.
constexpr uint64_t kBytesPerMicrosecond = 64;
constexpr Duration kHalfLife = 500ms;
constexpr Duration kFadeInterval = kHalfLife / 4;
// A steady client stays below this at about 350 KiB a second.
constexpr uint64_t kLightBytes = 256 * kKiB;

Duration InTime(Cost cost) {
  return std::max<Duration>(cost.time, 1us * (cost.bytes / kBytesPerMicrosecond));
}

}  // namespace

void Shares::Charge(Account account, Cost cost) {
  Cost& used = used_[account];
  used = {used.time + cost.time, used.bytes + cost.bytes};
}

void Shares::Fade(Instant now) {
  if (now < faded_at_ + kFadeInterval) return;
  const double left = std::exp2(-1.0 * (now - faded_at_) / kHalfLife);
  faded_at_ = now;
  for (auto& [account, used] : used_) {
    used = {std::chrono::duration_cast<Duration>(used.time * left),
            static_cast<uint64_t>(used.bytes * left)};
  }
  std::erase_if(used_, [](const auto& used) { return InTime(used.second) == 0s; });
}

Duration Shares::UsedBy(Account account) const {
  const auto found = used_.find(account);
  return found == used_.end() ? 0s : InTime(found->second);
}

bool Shares::IsLight(Account account) const {
  const auto found = used_.find(account);
  return found == used_.end() || found->second.bytes < kLightBytes;
}

}  // namespace harbor
