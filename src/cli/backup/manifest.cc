#include "cli/backup/manifest.h"

#include <regex>

#include "cli/objects/sha256.h"
#include "log/format/step_back.h"
#include "log/format/unnamed_losses.h"

namespace harbor {
namespace {

// Decompress takes no more than a message.
constexpr size_t kFrameBytes = 16 * kMiB;
// Of one chain. Each manifest lists them.
constexpr size_t kMostRuledSpans = 64;

}  // namespace

LogRange RangeAmong(std::optional<LogRange> asked, uint32_t logs) {
  if (asked && asked->last >= logs) {
    Fail(Fault::kInvalid, "there is no log {}: the logs are 0 to {}", asked->last, logs - 1);
  }
  return asked.value_or(LogRange{0, logs - 1});
}

std::string RoundText(const RoundId& round) {
  return fmt::format("{:014}-{:016x}-{}-{}", round.stamp, round.run, round.logs.first,
                     round.logs.last);
}

std::string ManifestName(const RoundId& round) {
  return fmt::format("{}/{}.manifest", kManifestFolder, RoundText(round));
}

std::string SealName(const RoundId& round) {
  return fmt::format("{}/{}.seal", kManifestFolder, RoundText(round));
}

std::string PackName(const RoundId& round, uint32_t number) {
  return fmt::format("{}/{}.{}", kPackFolder, RoundText(round), number);
}

std::optional<RoundId> RoundOf(const std::string& name) {
  static const std::regex kForm(R"(\w+/(\d{14})-([0-9a-f]{16})-(\d{1,5})-(\d{1,5})\.[\w.]+)");
  std::smatch part;
  if (!std::regex_match(name, part, kForm)) return std::nullopt;
  const auto log = [&part](size_t i) { return static_cast<uint32_t>(std::stoul(part[i])); };
  return RoundId{std::stoull(part[1]), std::stoull(part[2], nullptr, 16), {log(3), log(4)}};
}

std::string HorizonsName(uint64_t random) {
  return fmt::format("{}/{:016x}.horizons", kPruningFolder, random);
}

bool IsHorizonsName(const std::string& name) {
  static const std::regex kForm(R"(\w+/[0-9a-f]{16}\.horizons)");
  return std::regex_match(name, kForm);
}

std::vector<DateSpan> Chain::Dates() const {
  if (!IsWhole()) return {};
  std::vector<DateSpan> dates = {{base.ready_date_ms, end_date_ms}};
  if (!dating) return dates;
  for (const ChainDating::Step& step : dating->steps) {
    dates.back().through_ms = step.from_ms;
    dates.push_back({step.to_ms, end_date_ms});
  }
  return dates;
}

std::vector<DateSpan> Chain::Spans() const {
  std::vector<DateSpan> spans;
  for (const auto& [from_ms, through_ms] : Dates()) {
    const DateSpan span{from_ms + kMarginMs, through_ms - kMarginMs};
    if (span.from_ms <= span.through_ms) spans.push_back(span);
  }
  return spans;
}

void Chain::NoteRuler(const Term& term, WallMs first_ms, WallMs last_ms) {
  if (!rulers) return;
  const WallMs first_date_ms = term.DateOf(first_ms);
  const bool has_stepped =
      dating && std::abs(term.DateOf(dating->end_ms) - end_date_ms) > kDateSlackMs;
  if (ReignOf(term) != reign) {
    // Once all logs have ended the old reign, they are at one moment until any begins the new.
    rulers->push_back({RulerId{term.stamp}, end_date_ms, first_date_ms});
  }
  if (rulers->back().ruler != term.ruler || has_stepped ||
      History{{term}}.HasLossAfter(end.position)) {
    rulers->push_back({term.ruler, first_date_ms});
  }
  rulers->back().through_ms = term.DateOf(last_ms);
  for (; rulers->size() > kMostRuledSpans; rulers->erase(rulers->begin() + 1)) {
    const RuledSpan &first = rulers->at(0), &second = rulers->at(1);
    rulers->front() = {RuledSpan::kAny, std::min(first.from_ms, second.from_ms),
                       std::max(first.through_ms, second.through_ms)};
  }
}

void Chain::Reach(const Term& term, Applied last) {
  if (dating) {
    const WallMs redated_ms = term.DateOf(dating->end_ms);
    // The dates of an outage were shown, though the log's time stood still.
    const std::vector<Gap>& gaps = term.gaps.remembered;
    const bool follows_outage = !gaps.empty() && gaps.back().at_ms >= dating->end_ms;
    const bool has_stepped = redated_ms < end_date_ms - kDateSlackMs ||
                             (redated_ms > end_date_ms + kDateSlackMs && !follows_outage);
    if (has_stepped && IsWhole()) dating->steps.push_back({end_date_ms, redated_ms});
    dating->end_ms = last.time_ms;
    dating->of_end = WritingTime::Of(term, last.time_ms);
  }
  end = {last.position, term.id};
  end_date_ms = term.DateOf(last.time_ms);
  reign = ReignOf(term);
}

bool WritingTime::IsBefore(const WritingTime& other) const {
  return base.IsSameAs(other.base) ? steady_ms + Chain::kMarginMs < other.steady_ms
                                   : base.IsBefore(other.base);
}

bool Chain::EndsBefore(const Chain& other) const {
  if (dating && dating->of_end && other.dating && other.dating->of_end) {
    return dating->of_end->IsBefore(*other.dating->of_end);
  }
  return end_date_ms + kMarginMs < other.end_date_ms;
}

Chain EndingAt(const Term& term, Applied last) {
  Chain chain{.dating = ChainDating()};
  chain.Reach(term, last);
  return chain;
}

bool WasGivenUp(const Chain& chain, const History& history, Applied last) {
  const Chain now = EndingAt(history.TimesAt(last.position), last);
  const auto follows_loss = [&](const Term& term) {
    return term.first <= std::min(chain.end.position, last.position) &&
           (history.HasLossAfter(term.first - 1) || MayHideLossAfter(history, term.first - 1));
  };
  return now.reign == chain.reign && chain.EndsBefore(now) &&
         !history.Has(chain.end.position, chain.end.term) &&
         std::ranges::any_of(history.terms, follows_loss);
}

bool Chain::Outranks(const Chain& other) const {
  if (reign != other.reign) return reign.Supersedes(other.reign);
  return base.filter.Covers(other.base.filter) && !other.base.filter.Covers(base.filter);
}

Bytes WrapRecord(BytesView packed) {
  std::vector<Bytes> frames;
  for (size_t at = 0; at < packed.size(); at += kFrameBytes) {
    frames.push_back(Compress(packed.substr(at, kFrameBytes)));
  }
  const Bytes body = PackVersioned(kBackupFormatVersion, frames);
  return body + Sha256(body);
}

Bytes UnwrapRecord(const std::string& name, BytesView object) {
  const BytesView body = object.substr(0, object.size() - std::min(object.size(), kSha256Bytes));
  if (Sha256(body) != object.substr(body.size())) FailAsDamaged(name, "fails its checksum");
  Bytes packed;
  for (const Bytes& frame : UnpackVersioned<std::vector<Bytes>>(kBackupFormatVersion, name, body)) {
    packed += Decompress(frame);
  }
  return packed;
}

void FailAsDamaged(const std::string& name, std::string_view how) {
  Fail(Fault::kCorrupt, "the backup is damaged: {} {}", name, how);
}

}  // namespace harbor
