// The times that a backup offers. A restore may have a few more.

#include <ranges>

#include "cli/backup/contents.h"

namespace harbor {
namespace {

using RuledSpans = std::vector<RuledSpan>;

// The union of those of each ruler, in order of ruler and date.
RuledSpans Joined(RuledSpans spans) {
  std::ranges::sort(spans, {},
                    [](const RuledSpan& one) { return std::pair(one.ruler, one.from_ms); });
  RuledSpans joined;
  for (const RuledSpan& span : spans) {
    if (joined.empty() || joined.back().ruler != span.ruler ||
        joined.back().through_ms < span.from_ms) {
      joined.push_back(span);
    }
    joined.back().through_ms = std::max(joined.back().through_ms, span.through_ms);
  }
  return joined;
}

RuledSpans Common(const RuledSpans& some, const RuledSpans& others) {
  RuledSpans common;
  for (const RuledSpan& one : some) {
    for (const RuledSpan& other : others) {
      const RuledSpan both{one.ruler == RuledSpan::kAny ? other.ruler : one.ruler,
                           std::max(one.from_ms, other.from_ms),
                           std::min(one.through_ms, other.through_ms)};
      const bool agree = other.ruler == RuledSpan::kAny || other.ruler == both.ruler;
      if (agree && both.from_ms <= both.through_ms) common.push_back(both);
    }
  }
  return Joined(std::move(common));
}

RuledSpans SpansOf(const Chain& chain) {
  RuledSpans spans;
  for (const auto& [from_ms, through_ms] : chain.Spans()) {
    spans.push_back({RuledSpan::kAny, from_ms, through_ms});
  }
  if (!chain.rulers) return spans;
  RuledSpans ruled = *chain.rulers;
  for (RuledSpan& span : ruled) {
    if (&span != &ruled.front()) span.from_ms += Chain::kMarginMs;
    span.through_ms -= Chain::kMarginMs;
  }
  return Common(spans, ruled);
}

RuledSpans SpansOf(const BackupContents& contents, LogId log) {
  RuledSpans spans;
  for (const auto& [began, chain] : contents.chains.at(log)) {
    if (contents.widenings.contains({log, began}) || contents.broken.contains({log, began}))
      continue;
    std::ranges::copy(SpansOf(chain), std::back_inserter(spans));
  }
  return Joined(std::move(spans));
}

}  // namespace

std::vector<DateSpan> BackupContents::Restorable() const {
  if (!source || chains.size() < source->logs) return {};
  RuledSpans common = {{RuledSpan::kAny, INT64_MIN, INT64_MAX}};
  for (const LogId log : std::views::keys(chains)) {
    common = Common(common, SpansOf(*this, log));
  }
  for (RuledSpan& span : common) {
    span.ruler = RuledSpan::kAny;
  }
  std::vector<DateSpan> dates;
  for (const RuledSpan& span : Joined(std::move(common))) {
    dates.push_back({span.from_ms, span.through_ms});
  }
  return dates;
}

std::optional<DateSpan> BackupContents::Latest() const {
  std::vector<DateSpan> spans = Restorable();
  if (spans.empty()) return std::nullopt;
  const WallMs end_ms = Ends().value().from_ms - Chain::kMarginMs;
  std::erase_if(spans, [end_ms](const DateSpan& span) { return span.from_ms > end_ms; });
  if (spans.empty()) return std::nullopt;
  return DateSpan{spans.back().from_ms, std::min(spans.back().through_ms, end_ms)};
}

}  // namespace harbor
