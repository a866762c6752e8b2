#include "testkit/simulator/expiry_judge.h"

#include <ranges>

#include "cluster/members/clock.h"

namespace harbor::simulate {
namespace {

// Of the site that wrote a key, and of the one that is read.
constexpr int64_t kSlackMs = 2 * kClockToleranceMs;
constexpr const char* kCount = "count";

size_t CountIn(Transaction& data) { return std::stoul("0" + data.Get(kCount).value); }

WallMs DeadlineOf(Transaction& data, size_t key) try {
  return data.Get(std::to_string(key)).expires_ms;
} catch (const Error& error) {
  if (error.fault() != Fault::kUnavailable) throw;
  return ExpiryJudge::Sight::kRefused;
}

}  // namespace

ExpiryJudge::Sight ExpiryJudge::Sight::Of(Transaction& data) {
  Sight sight{{}, data.now_ms(), data.doubted_ms, data.ahead_of_date_ms};
  const size_t count = CountIn(data);
  for (size_t key = 0; key < count; ++key) {
    sight.deadlines.push_back(DeadlineOf(data, key));
  }
  return sight;
}

void ExpiryJudge::WriteNext(Transaction& data, int64_t life_ms) {
  keys_.resize(std::min(count(), CountIn(data)));
  std::erase_if(expired_, [this](const auto& key) { return key.first >= count(); });
  const Bytes name = std::to_string(count());
  data.SetString(name, "", data.now_ms() + life_ms);
  data.NoteLife(name, data.now_ms() + life_ms);
  data.SetString(kCount, std::to_string(count() + 1), 0);
}

void ExpiryJudge::ExcuseEarly(int64_t error_ms) {
  for (Key& key : keys_) {
    key.early_ms += error_ms;
  }
}

int64_t ExpiryJudge::OutagesSince(size_t key) const {
  int64_t sum_ms = 0;
  for (; key + 1 < count(); ++key) {
    const Key& next = keys_[key + 1];
    if (next.run != keys_[key].run) sum_ms += next.answered_ms - keys_[key].asked_ms;
  }
  return sum_ms;
}

void ExpiryJudge::Check(const Reader& reader, const Sight& sight) {
  for (size_t key = 0; key < sight.deadlines.size(); ++key) {
    CheckKey(key, reader, sight);
  }
  verdict_.ThrowIfBroken();
}

// A key that is still there is judged by what is left of its life, so it stands for all lives.
void ExpiryJudge::CheckKey(size_t number, const Reader& reader, const Sight& sight) {
  const Key& key = keys_.at(number);
  const auto at_most = [&](int64_t ms, int64_t allowed_ms, std::string_view what) {
    verdict_.Require(ms <= allowed_ms + kSlackMs, "{} by {} ms, not {}: key {} on {}", what, ms,
                     allowed_ms, number, reader.site);
  };
  const WallMs deadline = sight.deadlines[number];
  const WallMs earliest = key.asked_ms + key.life_ms;
  const WallMs latest = key.answered_ms + key.life_ms;
  if (deadline == Sight::kRefused) {
    at_most(reader.asked_ms - reader.started_ms, kLongestClockTrial / 1ms, "refused past the boot");
    if (!were_wrong_) at_most(earliest - reader.answered_ms, 0, "refused early");
    return;
  }
  if (deadline == Sight::kMissing) {
    if (expired_.emplace(number, reader.site).second) {
      at_most(earliest - reader.answered_ms, key.early_ms, "early");
    }
    return;
  }
  verdict_.Require(!expired_.contains({number, reader.site}), "back: key {} on {}", number,
                   reader.site);
  const int64_t left_ms = deadline - sight.now_ms;
  at_most(earliest - (reader.answered_ms + left_ms + sight.doubted_ms), key.early_ms, "early");
  if (reader.is_primary) {
    const int64_t outages_ms = excuses_outages_ ? key.doubted_ms + OutagesSince(number) : 0;
    at_most(reader.asked_ms + left_ms - latest, key.ahead_ms + outages_ms, "late");
  }
  if (were_wrong_) return;
  const WallMs date = deadline - sight.ahead_of_date_ms;
  at_most(std::max(earliest - date, date - latest), 0, "moved");
}

}  // namespace harbor::simulate
