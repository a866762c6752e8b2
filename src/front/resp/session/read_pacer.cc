#include "front/resp/session/read_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace harbor::resp {
namespace {

constexpr Duration kFreeSample = 4 * ReadPacer::kPeriod;
constexpr Duration kGatheringSample = 16 * ReadPacer::kPeriod;
// Then the free rate is measured again, since a client may have come that awaits its replies.
constexpr Duration kLongestGathering = 2s;
constexpr Duration kFirstPause = 50ms;
constexpr Duration kLongestPause = 4s;
// In each period. A lone client has one at most.
constexpr double kReadsToStart = 2;
constexpr double kReadsToGoOn = 1.25;
constexpr double kLeastShareOfFreeRate = 0.8;
constexpr double kErrors = 2;

}  // namespace

double ReadPacer::Count::Rate(Instant now, double errors) const {
  return (reads + errors * std::sqrt(reads)) * kPeriod.count() / (now - since).count();
}

bool ReadPacer::Gathers(Instant now) const {
  return std::holds_alternative<Gathering>(state_) && now < last_answer_ + kGatheringSample;
}

void ReadPacer::NoteAnswered(size_t reads, Instant received, Instant now) {
  if (received >= last_answer_ + kGatheringSample) state_ = Free{.recent = {received}};
  if (Free* free = std::get_if<Free>(&state_)) {
    free->has_overlaps |= received < last_answer_;
    if (received >= free->recent.since) free->recent.reads += reads;
    Review(*free, now);
  } else {
    auto& gathering = std::get<Gathering>(state_);
    gathering.recent.reads += reads;
    gathering.all.reads += reads;
    // Where answers are slow, many reads that have come are not counted yet.
    Review(gathering, std::min(now, received + 2 * kPeriod), now);
  }
  last_answer_ = now;
}

void ReadPacer::Review(Free& state, Instant now) {
  if (now < state.recent.since + kFreeSample) return;
  const Count sample = std::exchange(state.recent, {now});
  if (now < state.until || !state.has_overlaps || sample.Rate(now, 0) < kReadsToStart) {
    return;
  }
  // The reads of the first period are still waiting whenever they are counted.
  state_ = Gathering{{now}, {now + kPeriod}, sample.Rate(now, -kErrors)};
}

void ReadPacer::Review(Gathering& state, Instant counted_until, Instant now) {
  if (counted_until < state.all.since + 2 * kPeriod) return;
  const bool slows_clients =
      state.all.Rate(counted_until, kErrors) < kLeastShareOfFreeRate * state.least_free_rate;
  const bool are_few = now >= state.recent.since + kGatheringSample &&
                       std::exchange(state.recent, {now}).Rate(now, 0) < kReadsToGoOn;
  if (slows_clients || are_few) {
    pause_ = std::clamp(2 * pause_, kFirstPause, kLongestPause);
    state_ = Free{.recent = {now}, .until = now + pause_};
  } else if (now >= state.all.since + kLongestGathering) {
    pause_ = {};
    state_ = Free{.recent = {now}, .has_overlaps = true};
  }
}

}  // namespace harbor::resp
