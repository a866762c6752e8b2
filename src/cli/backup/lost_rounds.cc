#include "cli/backup/lost_rounds.h"

#include <algorithm>

#include "node/messages/backup_messages.h"

namespace harbor {

Task<std::optional<std::string>> FindLostRounds(Site& site, ObjectStore& store, LogRange logs) {
  co_await site.Refresh();
  RangeAmong(logs, site.view().log_count());
  const std::vector<uint64_t> names = co_await PossibleHoldsOf(store);
  const auto log_at = [logs](size_t i) { return static_cast<LogId>(logs.first + i); };
  const auto ask = [&](size_t i) { return site.CallOwner(ReadHolds{log_at(i), names}); };
  auto holds = co_await ForEach<ReadHolds::Reply>(logs.size(), Site::kParallel, ask);
  // Only now, since an agent may be running.
  BackupContents contents = co_await ReadContents(store);
  bool has_any = false;
  for (size_t i = 0; i < holds.size(); ++i) {
    for (const HoldState& hold : *holds[i]) {
      has_any = true;
      const auto& chains = contents.chains[log_at(i)];
      const auto has_date = [&](const auto& one) {
        return one.second.end_date_ms >= hold.backup_ms;
      };
      if (hold.backup_ms == 0 || std::ranges::any_of(chains, has_date)) continue;
      // The clocks may have been set back. But a fork's positions show nothing.
      const LogDescription log = co_await site.CallOwner(DescribeLog{log_at(i)});
      const auto has_position = [&](const auto& one) {
        const LogPoint end = one.second.end;
        return end.position >= hold.after &&
               log.history.Has(std::min(end.position, log.end.position), end.term);
      };
      if (std::ranges::any_of(chains, has_position)) continue;
      co_return fmt::format("its newest rounds are lost: {} has backed log {} up to position {}",
                            site.name(), Raw(log_at(i)), hold.after);
    }
  }
  if (has_any) co_return std::nullopt;
  co_return fmt::format("{} has no record of a backup at this URL, so it cannot vouch for its end",
                        site.name());
}

Task<std::optional<std::string>> FindDeletedRound(ObjectStore& store,
                                                  const BackupContents& contents) {
  std::map<LogRange, uint64_t> newest;
  for (const RoundId& round : contents.rounds) {
    newest[round.logs] = round.stamp;
  }
  const auto is_overtaken = [&newest](const RoundId& round, uint32_t log) {
    return std::ranges::any_of(newest, [&](const auto& one) {
      return one.first.Has(LogId{log}) && one.second >= round.stamp;
    });
  };
  PrunedRounds pruned(contents.horizons);
  for (const std::string& name : co_await store.ListDeleted(kIndexFolder)) {
    const std::optional<RoundId> round = RoundOf(name);
    if (!round || !name.ends_with(".seal") || pruned.Has(*round)) continue;
    for (uint32_t log = round->logs.first; log <= round->logs.last; ++log) {
      if (is_overtaken(*round, log)) continue;
      co_return fmt::format(
          "its newest round was deleted, with {}. Put back the bucket's earlier versions of that "
          "round's objects, or run the agent again, or restore to a time that `harbor backup list` "
          "shows",
          name);
    }
  }
  co_return std::nullopt;
}

}  // namespace harbor
