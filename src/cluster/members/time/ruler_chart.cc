#include "cluster/members/time/ruler_chart.h"

namespace harbor {

void TimeBounds::Hear(const TimeBounds& heard) {
  const TimeBounds own = AsOf(heard.at());
  const TimeBounds other = heard.AsOf(at());
  const TimeBounds both{std::max(own.least_us, other.least_us),
                        std::min(own.most_us, other.most_us), own.at_us};
  if (both.least_us <= both.most_us) {
    *this = both;
  } else if (heard.at_us > at_us) {
    *this = heard;
  }
}

TimeBounds TimeBounds::AsOf(Instant later) const {
  const int64_t drift_us = DriftIn(later - at()) / 1us;
  return {least_us - drift_us, most_us + drift_us, std::max(at(), later).time_since_epoch() / 1us};
}

TimeBounds TimeBounds::operator+(const TimeBounds& other) const {
  const int64_t drift_us = DriftIn(std::chrono::abs(at() - other.at())) / 1us;
  return {least_us + other.least_us - drift_us, most_us + other.most_us + drift_us,
          std::min(at_us, other.at_us)};
}

std::optional<TimeBounds> RulerChart::Of(RulerId other) const {
  if (other == ruler) return TimeBounds::Exactly({}, own.at());
  const auto found = others.find(other);
  return found != others.end() ? std::optional(found->second) : std::nullopt;
}

RulerChart RulerChart::SeenFrom(Duration least_ahead, Duration most_ahead) const {
  RulerChart seen = *this;
  seen.own = {own.least_us + least_ahead / 1us, own.most_us + most_ahead / 1us,
              own.at_us - most_ahead / 1us};
  for (auto& [id, ahead] : seen.others) {
    ahead.at_us -= most_ahead / 1us;
  }
  return seen;
}

// The other's ruler less this one's, by the call and by what either node knew before.
TimeBounds RulerChart::Compare(const RulerChart& heard) const {
  TimeBounds ahead = heard.own - own;
  if (const auto known = Of(heard.ruler)) ahead.Hear(*known);
  for (const auto& [id, told] : heard.others) {
    if (const auto known = Of(id)) ahead.Hear(id == ruler ? -told : *known - told);
  }
  return ahead;
}

void RulerChart::Hear(const RulerChart& heard) {
  if (heard.ruler == ruler) return own.Hear(heard.own);
  const TimeBounds ahead = Compare(heard);
  Note(heard.ruler, ahead);
  own.Hear(heard.own - ahead);
}

void RulerChart::Follow(const RulerChart& heard) {
  if (heard.ruler != ruler) MoveTo(heard.ruler, Compare(heard));
  own.Hear(heard.own);
  for (const auto& [id, ahead] : heard.others) {
    Note(id, ahead);
  }
}

void RulerChart::Rule(RulerId id, Duration offset, Instant now) {
  if (ruler != RulerId{} && ruler != id) MoveTo(id, TimeBounds::Exactly(offset, own.at()) - own);
  ruler = id;
  own = TimeBounds::Exactly(offset, now);
}

void RulerChart::Note(RulerId other, const TimeBounds& ahead) {
  others.try_emplace(other, ahead).first->second.Hear(ahead);
  if (others.size() <= kMostOthers) return;
  others.erase(std::ranges::min_element(others, {}, [](auto& one) { return one.second.at_us; }));
}

void RulerChart::MoveTo(RulerId next, const TimeBounds& ahead) {
  others.erase(next);
  for (auto& [id, bounds] : others) {
    bounds = bounds - ahead;
  }
  Note(std::exchange(ruler, next), -ahead);
  own = own + ahead;
}

}  // namespace harbor
