#include "storage/repair/pacer.h"

#include <algorithm>
#include <cmath>

namespace harbor {
namespace {

constexpr Duration kSamplePeriod = 20ms;
constexpr int kSamplesPerStep = 10;
// Rebuilds at a time, for each node's share. At full speed workers need a line, or some have none.
constexpr double kBusySlots = 3;
constexpr double kIdleSlots = 5;
constexpr size_t kMaxRebuilds = 32;
constexpr double kMaxExtraShare = 2.5;
constexpr double kBacklogWeight = 0.3;  // Of each worker's report.
constexpr Duration kBusyFor = 2s;
constexpr double kFastGrowth = 2;
constexpr double kSlowGrowth = 1.15;
constexpr double kNearFloor = 1.5;
constexpr std::chrono::duration<double> kLongestSpread = 2s;

}  // namespace

// With fewer logs than nodes, an owner orders the work of several nodes.
double Pacer::LeastShare() const {
  const auto nodes = static_cast<double>(cluster_.view().members.size());
  return std::max(1.0, nodes / std::max(cluster_.view().log_count(), 1U));
}

// An owner with more to rebuild than the others gets more, or it would go on long after them.
double Pacer::Share() const {
  const double share = own_backlog_ / std::max(workers_backlog_, 1.0);
  return std::clamp(share, LeastShare(), kMaxExtraShare * LeastShare());
}

size_t Pacer::Slots() const {
  const double slots = (busy() ? kBusySlots : kIdleSlots) * Share();
  return std::min(static_cast<size_t>(std::ceil(slots)), kMaxRebuilds);
}

// Doubles with each further block lost, and once more when no margin is left.
double Pacer::Floor(size_t lost) const {
  const size_t m = cluster_.settings().code.m;
  const size_t doublings = lost >= m ? m : std::max<size_t>(lost, 1) - 1;
  const auto floor = static_cast<double>(std::max<uint64_t>(options_.floor_bytes_per_second, 1));
  return floor * LeastShare() * static_cast<double>(uint64_t{1} << doublings);
}

double Pacer::UsualRate() const { return kUsualRate * Floor(1) * Share() / LeastShare(); }

void Pacer::NotePressure(const NodeLoad& load) {
  worst_lag_ = std::max<Duration>(worst_lag_, std::chrono::milliseconds(load.lag_ms));
  if (load.busy) busy_until_ = Now() + kBusyFor;
}

void Pacer::NoteWorker(const NodeLoad& load) {
  NotePressure(load);
  own_backlog_ += kBacklogWeight * (static_cast<double>(gauge_.Read().backlog) - own_backlog_);
  workers_backlog_ += kBacklogWeight * (static_cast<double>(load.backlog) - workers_backlog_);
}

Task<Counted> Pacer::Admit(size_t lost) {
  struct InLine {
    Pacer& pacer;
    std::pair<size_t, uint64_t> place;
    ~InLine() {
      pacer.waiting_.erase(place);
      pacer.changed_.Notify();
    }
  };
  const InLine in_line{*this, {kMaxWidth - lost, ++arrivals_}};
  waiting_.insert(in_line.place);
  if (steering_.size() == 0) steering_.Spawn(Steer());

  while (true) {
    if (*waiting_.begin() != in_line.place || running_ >= Slots()) {
      co_await changed_.Wait();
    } else if (Now() < next_start_) {
      held_back_ = true;
      co_await changed_.Wait(next_start_);
    } else {
      co_return Counted(running_, changed_);
    }
  }
}

uint64_t Pacer::Charge(size_t lost, uint64_t bytes_to_read) {
  const double rate = std::max(bytes_per_second_, Floor(lost));
  const std::chrono::duration<double> time(static_cast<double>(bytes_to_read) / rate);
  next_start_ = Now() + std::chrono::duration_cast<Duration>(time);
  // Rebuilds that keep to this take one slot for each share. The rest are for those that cannot.
  const double each = rate / std::min(Share(), kMaxRebuilds / kBusySlots);
  return std::max(each, static_cast<double>(bytes_to_read) / kLongestSpread.count());
}

Task<> Pacer::Steer() {
  const NodeLoad own = gauge_.Read();
  NotePressure(own);
  own_backlog_ = static_cast<double>(own.backlog);
  workers_backlog_ = own_backlog_ / LeastShare();
  bytes_per_second_ = UsualRate();
  double growth = kFastGrowth;
  lag_limit_.BeginTrial();
  while (running_ > 0 || !waiting_.empty()) {
    for (int sample = 0; sample < kSamplesPerStep; ++sample) {
      co_await Sleep(kSamplePeriod);
      NotePressure(gauge_.Read());
    }
    const bool held_back = std::exchange(held_back_, false) || Now() < next_start_;
    lag_limit_.Note(worst_lag_, bytes_per_second_ <= kNearFloor * Floor(1), Now());
    if (std::exchange(worst_lag_, {}) > lag_limit_.Get(Now())) {
      bytes_per_second_ = std::max(bytes_per_second_ / 2, Floor(1));
      growth = kSlowGrowth;
    } else if (held_back) {
      // Growing only while it binds keeps the rate near the real one, so halving it has effect.
      bytes_per_second_ *= growth;
    }
    // Low lag is no leave to go faster: an owner sees a few logs, and the worst of all lags far
    // more.
    if (busy()) bytes_per_second_ = std::min(bytes_per_second_, UsualRate());
  }
}

}  // namespace harbor
