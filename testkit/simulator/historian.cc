#include "testkit/simulator/historian.h"

#include <spdlog/spdlog.h>

#include "core/base/checksum.h"
#include "core/runtime/promise.h"
#include "log/state/rows.h"
#include "testkit/simulator/settle.h"

namespace harbor::simulate {
namespace {

constexpr int kAuditsOfALog = 2;
constexpr Duration kFoundingTime = 200ms;
// It ages and is thinned within a run.
constexpr HistoryPolicy kShortHistory{.keep_ms = 8000, .floor_ms = 2000};

// As a Timeline has it.
std::optional<Cell> CellOf(const Rows& rows) {
  for (const auto& [row_key, value] : rows) {
    const Row row = ParseRow(row_key, value);
    if (row.kind == RowKind::kString || row.kind == RowKind::kHash) {
      return Cell{Crc32c(row.value), row.deadline};
    }
  }
  return std::nullopt;
}

// Mostly one of those that change often.
Bytes PickKey(sim::Rng& rng, const Timeline& timeline, const Filter& filter) {
  std::vector<Bytes> keys = {"a"};
  const bool takes_receipts = rng.Chance(0.2);
  for (const auto& [key, versions] : timeline.keys()) {
    if (filter.Keeps(key) && (takes_receipts || !IsReceipt(key))) keys.push_back(key);
  }
  return rng.Pick(keys);
}

Task<std::pair<LogCut, std::optional<Cell>>> Read(Site& site, LogId log, WallMs time_ms,
                                                  Bytes key) {
  harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
  const LogCut cut = co_await console.CallOwner(CutLog{log, CutLog::By::kLogTime, time_ms});
  const Rows rows = co_await ReadPastKeyRows(console, log, cut.point, key);
  co_return {cut, CellOf(rows)};
}

bool Agrees(const Timeline& timeline, const LogCut& cut, const Bytes& key,
            std::optional<Cell> seen) {
  const Position position = cut.point.position;
  if (position > 0 && timeline.At(position).time_ms > cut.time_ms) return false;
  if (timeline.At(position + 1).time_ms <= cut.time_ms) return false;
  const std::optional<Cell> stored = timeline.VersionAt(key, position).cell;
  const bool has_expired = stored && !stored->deadline.never() &&
                           cut.Time().SureEnd(stored->deadline) <= cut.kept.time_ms;
  return seen == stored || (!seen && has_expired);
}

}  // namespace

void Historian::Start() { scope_.Spawn(Run()); }

Task<> Historian::Run() {
  sim::Rng& rng = deployment_.rng();
  co_await Sleep(kFoundingTime);
  for (Site& site : deployment_.sites()) {
    if (site.view().settings.version == 0 || !rng.Chance(0.4)) continue;
    site.ChangeSettings([](Settings& settings) { settings.history = kShortHistory; });
  }
  while (true) {
    co_await Sleep(rng.Between(200ms, 2s));
    Site& site = rng.Pick(deployment_.sites());
    std::ignore = co_await Try(FirstOf(ReadOnce(site, rng.Pick(deployment_.logs())), Pause(10s)));
  }
}

void Historian::Audit() {
  for (Site& site : deployment_.sites()) {
    for (const LogId log : deployment_.logs()) {
      for (int i = 0; i < kAuditsOfALog; ++i) {
        AwaitSuccess(deployment_, "a past read in " + site.name(),
                     [&] { return ReadOnce(site, log); });
      }
    }
  }
}

Task<> Historian::ReadOnce(Site& site, LogId log) {
  sim::Rng& rng = deployment_.rng();
  const Ledger& ledger = site.ledger(log);
  const std::shared_ptr<Timeline> timeline = ledger.timeline();
  const std::optional<LogStatus> status = site.Status(log);
  if (!status) Fail(Fault::kNotOwner, "the log is not open");
  // A frozen log may be between two timelines.
  if (status->role == Role::kDeposed || ledger.Superseded(status->epoch)) co_return;
  const Position first = std::max<Position>(status->past.since, 1);
  const Position last = std::min(status->last, timeline->last());
  if (!status->past.since_ms || first >= last) co_return;
  const Position position = rng.Between(first, last - 1);
  const WallMs time_ms = timeline->At(position).time_ms;
  if (time_ms == timeline->At(last).time_ms) co_return;

  const Bytes key = PickKey(rng, *timeline, site.plan().filter);
  auto read = co_await Try(Read(site, log, time_ms, key));
  if (ledger.timeline() != timeline) co_return;
  if (const std::optional<LogStatus> now = site.Status(log); now && read.Is(Fault::kNotFound)) {
    deployment_.verdict().Require(now->epoch != status->epoch || now->past.since > position,
                                  "{}: its history lacks {}, which it claims to reach",
                                  ledger.name(), position);
  }
  const auto [cut, seen] = *read;
  spdlog::info("PAST READ of {} at {} in {}, which is trimmed to {}", key, cut.point.position,
               ledger.name(), status->first);
  timeline->WhenKnown(cut.point.position + 1, [=, &ledger, &verdict = deployment_.verdict(),
                                               known = timeline.get()] {
    verdict.Require(Agrees(*known, cut, key, seen), "{}: a past read saw a wrong {} at {}",
                    ledger.name(), key, cut.point.position);
  });
}

}  // namespace harbor::simulate
