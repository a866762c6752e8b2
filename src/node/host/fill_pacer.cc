#include "node/host/fill_pacer.h"

#include <algorithm>

#include "storage/repair/pacer.h"

namespace harbor {
namespace {

constexpr Duration kLookInterval = 20ms;

}  // namespace

void FillPacer::Earn() {
  const auto floor = static_cast<double>(std::max<uint64_t>(options_.floor_bytes_per_second, 1));
  const double rate = lag_() > options_.lag_target ? floor : Pacer::kUsualRate * floor;
  const std::chrono::duration<double> time = Now() - std::exchange(earned_at_, Now());
  credit_ = std::min<double>(credit_ + rate * time.count(), kBurstBytes);
}

Task<> FillPacer::Admit(uint64_t bytes) {
  const Mutex::Guard turn = co_await line_.Lock();
  for (Earn(); credit_ <= 0; Earn()) {
    co_await Sleep(kLookInterval);
  }
  credit_ -= static_cast<double>(bytes);
}

}  // namespace harbor
