#include "cli/operate/rejoin.h"

#include <algorithm>

#include "cli/operate/peers.h"
#include "cli/operate/reigns.h"
#include "cli/operate/row_export.h"

namespace harbor {
namespace {

// Each remembers the keys that both clusters have written since the fork.
constexpr size_t kLogsComparedAtOnce = 4;

// Going back drops data, so a mix-up of the two clusters must stop here. Yields the
// reign to follow.
Task<Reign> CheckMayYield(Site& site, Site& primary, bool reseed) {
  if (site.settings().id == primary.settings().id) {
    Fail(Fault::kRefused, "these are the same cluster");
  }
  if (primary.settings().role != Role::kPrimary) {
    Fail(Fault::kRefused, "{} is not a primary", primary.name());
  }
  if (site.settings().logs != primary.settings().logs) {
    Fail(Fault::kRefused, "the clusters have different numbers of logs");
  }
  const std::vector<LogDescription> ours = co_await site.DescribeLogs();
  const std::vector<LogDescription> theirs = co_await primary.DescribeLogs();
  const auto empty = [](const LogDescription& log) { return log.end.position == 0; };
  if (!std::ranges::all_of(ours, empty) && !Related(ours, theirs)) {
    // An old primary that was rebuilt on empty disks has begun a history of its own. While its logs
    // are whole, the export holds all that it has.
    const auto untrimmed = [](const LogDescription& log) { return log.first == 1; };
    const bool rebuilt =
        std::ranges::all_of(ours, untrimmed) && LatestEra(ours) < primary.settings().era;
    if (!rebuilt || !reseed) {
      Fail(Fault::kRefused, "{} holds other data than {}{}", site.name(), primary.name(),
           rebuilt ? "; --reseed exports all of it first" : ", which is never overwritten");
    }
  }
  for (size_t log = 0; log < ours.size(); ++log) {
    const std::optional<Widening>& widening = theirs[log].widening;
    if (empty(ours[log]) || !widening || widening->before.Covers(ours[log].origin.filter)) continue;
    const Position shared = CommonPrefix(ours[log].history, ours[log].end.position,
                                         theirs[log].history, theirs[log].end.position);
    if (shared >= widening->at) continue;
    Fail(Fault::kRefused,
         "{} was a filtered copy, so {} may hold the only copy of other keys; save them, empty its "
         "nodes and etcd, and use `harbor peer add`",
         primary.name(), site.name());
  }
  const Reign reign = LatestReign(theirs);
  if (LatestReign(ours).Supersedes(reign)) {
    Fail(Fault::kRefused, "{} has seen a later promotion than {}; rejoin the other way round",
         site.name(), primary.name());
  }
  for (size_t log = 0; log < ours.size() && !reseed; ++log) {
    const Seed& seed = ours[log].seed;
    const bool copies_another = seed.copying && seed.source != primary.settings().id;
    if (copies_another || !HasEntriesOfSeed(theirs[log], ours[log])) {
      Fail(Fault::kRefused, "the primary cannot finish the seed of log {}; add --reseed", log);
    }
  }
  co_return reign;
}

Cut CutAtFork(const ForkedLog& forked) {
  const auto& [id, ours, theirs, fork] = forked;
  const uint32_t log = Raw(id);
  const bool goes_back = fork < ours.end.position;
  if (goes_back && (fork < ours.earliest_rewind || fork + 1 < ours.first || !ours.whole)) {
    Fail(Fault::kRefused, "log {} has no checkpoint from before the fork; add --reseed", log);
  }
  if (fork > 0 && fork + 1 < theirs.first) {
    Fail(Fault::kRefused, "the primary has trimmed log {} past the fork; add --reseed", log);
  }
  return {fork, fork};
}

}  // namespace

Task<Rejoined> Rejoin(Site& site, Site& primary, Export& out, bool reseed) {
  co_await site.Refresh();
  co_await primary.Refresh();
  const Reign reign = co_await CheckMayYield(site, primary, reseed);
  co_await EnsurePeer(primary, site);
  co_await site.Update([&](Settings& settings) {
    settings.role = Role::kDeposed;
    settings.followed = reign;
    EndPause(settings, primary.settings().name);
  });

  // Ours first: they have stopped, so all that they got from the primary is in its answer.
  const std::vector<LogDescription> ours = co_await site.DescribeLogs();
  const std::vector<LogDescription> theirs = co_await primary.DescribeLogs();
  Rejoined rejoined;
  std::vector<ForkedLog> forked;
  std::vector<Cut> cuts;
  for (size_t log = 0; log < ours.size(); ++log) {
    const Position last = ours[log].end.position;
    const Position fork =
        CommonPrefix(ours[log].history, last, theirs[log].history, theirs[log].end.position);
    rejoined.logs.push_back({last, fork});
    forked.push_back({static_cast<LogId>(log), ours[log], theirs[log], fork});
    cuts.push_back(reseed ? Cut{std::max(fork, ours[log].first - 1), 0} : CutAtFork(forked.back()));
  }
  const auto export_rows = [&](LogId log) {
    return ExportDifferingRows(site, primary, forked[Raw(log)], out);
  };
  for (const uint64_t rows : co_await site.ForEachLog<uint64_t>(export_rows, kLogsComparedAtOnce)) {
    rejoined.rows += rows;
  }
  if (reseed) {
    // Being deposed, this cluster makes no new claim until it has been emptied.
    const std::string name = site.settings().name;
    co_await primary.ForEachLog<Empty>(
        [&](LogId log) { return primary.CallOwner(ForgetWatermark{log, name}); });
  }
  rejoined.exported = co_await GoBack(site, std::move(cuts), out);
  // Its logs may now end before the time through which they were once complete.
  co_await site.meta().Commit({.put = {{CompleteKey(), PackMeta(WallMs{0})}}});

  co_await site.Update([](Settings& settings) {
    if (settings.role == Role::kPrimary) Fail(Fault::kRefused, "the role changed meanwhile");
    settings.role = Role::kStandby;
    settings.cut_ms = 0;
  });
  co_await site.DescribeLogs();
  co_return rejoined;
}

}  // namespace harbor
