#include "testkit/simulator/expiry_judge.h"

#include <ranges>

#include "cluster/members/time/clock.h"

namespace harbor::simulate {
namespace {

// Of the site that wrote a key, and of the one that is read.
constexpr int64_t kSlackMs = 2 * kClockToleranceMs;
// All that an early expiry is allowed, since times are whole milliseconds.
constexpr int64_t kRoundingMs = 1;
constexpr const char* kCount = "count";

size_t CountIn(Transaction& data) { return std::stoul("0" + data.Get(kCount).value); }

}  // namespace

ExpiryJudge::Seen ExpiryJudge::Look(Transaction& data, BytesView key) try {
  const Transaction::Key found = data.Get(key);
  if (found.type == Transaction::Type::kNone) return {LogTime::Fate::kExpired};
  const LogTime& time = data.time();
  const WallMs end_ms = time.LikelyEnd(found.deadline);
  return {LogTime::Fate::kLive, time.SureEnd(found.deadline) - time.now_ms, end_ms - time.now_ms,
          end_ms - time.ahead_of_date_ms, time.EarliestEnd(found.deadline) - time.now_ms};
} catch (const Error& error) {
  if (error.fault() != Fault::kUnavailable) throw;
  return {LogTime::Fate::kInDoubt};
}

ExpiryJudge::Sight ExpiryJudge::LookAtAll(Transaction& data) {
  Sight sight(CountIn(data));
  for (size_t key = 0; key < sight.size(); ++key) {
    sight[key] = Look(data, std::to_string(key));
  }
  return sight;
}

void ExpiryJudge::WriteNext(Transaction& data, int64_t life_ms) {
  keys_.resize(std::min(count(), CountIn(data)));
  std::erase_if(expired_, [this](const auto& key) { return key.first >= count(); });
  const Bytes name = std::to_string(count());
  data.SetString(name, "", data.time().After(life_ms));
  data.SetString(kCount, std::to_string(count() + 1), 0);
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
  for (size_t key = 0; key < sight.size(); ++key) {
    CheckKey(key, reader, sight[key]);
  }
  verdict_.ThrowIfBroken();
}

// A key that is still there is judged by what is left of its life, so it stands for all lives.
void ExpiryJudge::CheckKey(size_t number, const Reader& reader, const Seen& seen) {
  const Key& key = keys_.at(number);
  const auto at_most = [&](int64_t ms, int64_t allowed_ms, std::string_view what) {
    verdict_.Require(ms <= allowed_ms + kSlackMs, "{} by {} ms, not {}: key {} on {}", what, ms,
                     allowed_ms, number, reader.site);
  };
  const WallMs earliest = key.asked_ms + key.life_ms;
  const WallMs latest = key.answered_ms + key.life_ms;
  const auto ends_on_time = [&](WallMs end_ms) {
    verdict_.Require(end_ms + kRoundingMs >= earliest, "early by {} ms: key {} on {}",
                     earliest - end_ms, number, reader.site);
  };
  if (seen.fate == LogTime::Fate::kExpired) {
    if (expired_.emplace(number, reader.site).second) ends_on_time(reader.answered_ms);
    return;
  }
  verdict_.Require(!expired_.contains({number, reader.site}), "back: key {} on {}", number,
                   reader.site);
  if (seen.fate == LogTime::Fate::kInDoubt) {
    verdict_.Require(reader.is_primary && had_power_loss_, "refused with no cause: key {} on {}",
                     number, reader.site);
    verdict_.Require(!reader.has_witness, "refused beside a witness: key {} on {}", number,
                     reader.site);
    at_most(reader.asked_ms - std::max(reader.serves_since_ms, key.answered_ms), key.life_ms,
            "refused past its life");
    if (!were_wrong_) at_most(earliest - reader.answered_ms, 0, "refused early");
    return;
  }
  ends_on_time(reader.answered_ms + seen.most_left_ms);
  if (reader.is_primary) {
    const auto excused_ms = [&](bool excuses) { return excuses ? OutagesSince(number) : 0; };
    at_most(reader.asked_ms + seen.served_ms - latest, excused_ms(excuses_outages_), "late");
    at_most(reader.asked_ms + seen.left_ms - latest, excused_ms(excuses_told_outages_),
            "told late");
  }
  if (!were_wrong_) at_most(std::max(earliest - seen.date_ms, seen.date_ms - latest), 0, "moved");
}

}  // namespace harbor::simulate
