#include "cli/operate/find_directory.h"

#include <ranges>

#include "core/runtime/for_each.h"
#include "log/takeover/later_copies.h"
#include "log/takeover/recovered_streams.h"
#include "storage/blocks/directory_listing.h"

namespace harbor {
namespace {

// Nodes take their time over their own disks, so many are asked at once.
constexpr size_t kNodesAtOnce = 512;
// One log's files on a full disk that has just started may take a minute to list.
constexpr Duration kListingPatience = 3min;
constexpr Duration kBusyDiskPause = 100ms;

void Add(LogCopies& copies, const Callee& node, const CopyId& copy) {
  if (copy.kind == StreamKind::kDirectory) copies.directories[copy].push_back(node);
  if (copy.kind == StreamKind::kLog) copies.latest_extents.emplace_back(copy, node);
  if (copy.kind == StreamKind::kTable && copy > copies.latest_table) copies.latest_table = copy;
}

Task<> ListNode(Network& network, Callee node, Epoch epoch, std::map<LogId, LogCopies>& logs) {
  for (std::optional<LogId> next = LogId{0}; next;) {
    const CopySummary summary =
        co_await network.Call(node, SummarizeCopies{epoch, *next}, {.timeout = kListingPatience});
    for (const CopyId& copy : summary.copies) {
      if (const auto log = logs.find(copy.log); log != logs.end()) Add(log->second, node, copy);
    }
    for (const LogId id : summary.unlisted) {
      if (const auto log = logs.find(id); log != logs.end())
        log->second.failed.insert(node.party.node);
    }
    if (std::exchange(next, summary.next) == summary.next) co_await Sleep(kBusyDiskPause);
  }
}

// Whether `witness` belongs to the history that led to this directory.
bool AccountsFor(const DirectorySnapshot& directory, const CopyId& witness) {
  const Lineage lineage = LineageThrough(directory.state.ancestors, directory.self.id);
  if (witness.kind == StreamKind::kDirectory) return IsAncestor(witness, lineage);
  return GenerationOf(directory.self.id.epoch) == GenerationOf(witness.epoch) &&
         !IsBeyond(witness, LastExtentOf(directory.state));
}

// Whether a directory that accounts for `witness` may still be too early for `copy`.
bool ShowsMore(const CopyId& copy, const std::optional<CopyId>& witness) {
  if (!witness) return true;
  if (witness->kind == StreamKind::kTable) return copy.epoch >= witness->epoch;
  return IsBeyond(copy, *witness);
}

class Finder {
 public:
  Finder(Network& network, const DirectorySearch& search, const LogCopies& copies)
      : network_(network), search_(search), copies_(copies), found_{.failed = copies.failed} {}

  Task<FoundDirectory> Run(std::optional<Pointer> old) {
    if (old) later_blocks_ = LaterBlocksOf(*old);
    if (old && old->doubt && old->doubt->witness && co_await TurnToWitness(*old)) {
      co_return std::move(found_);
    }
    const bool old_leads_somewhere = old && !old->directory.holders.empty();
    const auto was_in_use = [&](const DirectoryRemains& remains) {
      const bool is_named = old_leads_somewhere && old->directory.id == remains.extent;
      if (remains.established() || (is_named && remains.replay.records() > 0)) return true;
      if (remains.broken_off) found_.trace = "too much of its last directory is lost";
      const DirectoryState& state = remains.replay.directory().state;
      found_.half_made =
          remains.replay.records() == 1 && state.segments.empty() && state.committed == 0;
      return false;
    };
    const std::optional<DirectoryRemains> last = co_await FindLatest(was_in_use);

    const DirectorySnapshot none;
    const DirectorySnapshot& directory = last ? last->replay.directory() : none;
    if (last) Take(directory);
    // A takeover judges a directory that breaks off.
    const std::optional<CopyId> beyond =
        last && last->broken_off ? std::nullopt : co_await FindBeyond(directory);
    if (beyond) {
      found_.witness = beyond;
      found_.trace = last ? "it has blocks that are later than the last directory that is left"
                          : "it has blocks, but no directory is left";
    }
    if (old) Heed(*old, directory);
    co_return std::move(found_);
  }

 private:
  Task<std::optional<DirectoryRemains>> FindLatest(
      std::function<bool(const DirectoryRemains&)> is_wanted) {
    // Single files of another cluster bring no label with them.
    const auto is_own_and_wanted = [&](const DirectoryRemains& remains) {
      const ClusterId writer = remains.replay.directory().state.settings.id;
      return (writer == search_.cluster || writer == ClusterId{}) && is_wanted(remains);
    };
    LatestDirectory latest = co_await FindLatestDirectory(
        network_, search_.keys, copies_.directories, search_.code, is_own_and_wanted);
    for (const auto& [node, error] : latest.unread) {
      found_.failed.insert(node);
    }
    co_return std::move(latest.remains);
  }

  void Take(const DirectorySnapshot& directory) {
    found_.pointer = Pointer{directory.self};
    found_.settings = directory.state.settings;
    found_.family = directory.state.family.value_or(Splits::Children{});
    found_.grant = directory.state.grant;
    found_.has_returned = later_blocks_ && AccountsFor(directory, *later_blocks_);
    found_.mishaps = directory.state.mishaps;
    for (const std::optional<Extent>& extent : {directory.state.open, directory.state.spare}) {
      if (extent) found_.unsealed.push_back(*extent);
    }
  }

  // If the log has run on beside the witness's history, the order of ids does not say which of the
  // two is wanted. So each run turns to the other, and the log stays closed until one is given up.
  Task<bool> TurnToWitness(const Pointer& old) {
    const auto has_witness = [&](const DirectoryRemains& remains) {
      return remains.established() && AccountsFor(remains.replay.directory(), *old.doubt->witness);
    };
    const std::optional<DirectoryRemains> other = co_await FindLatest(has_witness);
    if (!other) co_return false;
    const DirectorySnapshot& directory = other->replay.directory();
    const Lineage lineage = LineageThrough(directory.state.ancestors, other->extent);
    if (!IsStranger(old.directory.id, lineage)) co_return false;
    Take(directory);
    const bool has_turned = !old.doubt->has_turned;
    found_.pointer->doubt = {
        has_turned ? "it is back at the writes that were missed, but ran on without them for a "
                     "while, which made another history"
                   : "it is as it ran on, and the writes that were missed are another history",
        false, old.directory.id, has_turned};
    co_return true;
  }

  // A copy that can only have been written under a later directory than this one.
  Task<std::optional<CopyId>> FindBeyond(const DirectorySnapshot& directory) {
    const CopyId known = LastExtentOf(directory.state);
    // The latest, since the doubt ends once a directory accounts for this one copy.
    std::optional<CopyId> beyond;
    if (copies_.latest_table && IsBeyond(*copies_.latest_table, known))
      beyond = copies_.latest_table;
    for (const auto& [latest, holder] : copies_.latest_extents) {
      if (!IsBeyond(latest, known) || !ShowsMore(latest, beyond)) continue;
      const std::optional<CopyId> copy = co_await FindBeyondOn(holder, latest.log, known);
      if (copy && ShowsMore(*copy, beyond)) beyond = copy;
    }
    co_return beyond;
  }

  Task<std::optional<CopyId>> FindBeyondOn(const Callee& holder, LogId log, CopyId known) {
    auto list = co_await Try(ListPatiently(network_, holder, log));
    if (!list.ok()) {
      found_.failed.insert(holder.party.node);
      co_return std::nullopt;
    }
    for (const StoredCopy& copy : list->copies | std::views::reverse) {
      if (copy.id <= known) break;
      // The latest table has been weighed already.
      if (copy.id.kind != StreamKind::kLog) continue;
      auto shows = co_await Try(
          ShowsLaterDirectory(network_, holder, copy.id, known, search_.too_many_lost));
      if (!shows.ok()) found_.failed.insert(holder.party.node);
      if (shows.ok() && *shows) co_return copy.id;
    }
    co_return std::nullopt;
  }

  // What etcd knew still holds, unless the disks have moved on since.
  void Heed(const Pointer& old, const DirectorySnapshot& snapshot) {
    const CopyId& directory = snapshot.self.id;
    // Blocks that no directory accounted for remain a witness until one does.
    if (later_blocks_ && !found_.has_returned &&
        (directory <= old.directory.id || IsBeyond(*later_blocks_, LastExtentOf(snapshot.state)))) {
      if (ShowsMore(*later_blocks_, found_.witness)) found_.witness = later_blocks_;
      found_.trace = old.doubt->reason;
    }
    if (old.directory.id < directory) return;
    if (old.doubt && !old.doubt->etcd_is_old && !later_blocks_) found_.trace = old.doubt->reason;
    if (old.directory.holders.empty()) return;
    if (old.directory.id == directory) {
      found_.pointer = old;
      found_.pointer->doubt.reset();
      return;
    }
    found_.trace = "etcd knew of a later directory than any that is left";
    if (found_.pointer) found_.pointer->committed = old.committed;
  }

  Network& network_;
  const DirectorySearch& search_;
  const LogCopies& copies_;
  std::optional<CopyId> later_blocks_;
  FoundDirectory found_;
};

}  // namespace

Task<CopyList> ListPatiently(Network& network, Callee node, LogId log) {
  while (true) {
    auto list = co_await Try(network.Call(node, ListCopies{log}, {.timeout = kListingPatience}));
    if (!list.Is(Fault::kUnavailable)) co_return std::move(*list);
    co_await Sleep(kBusyDiskPause);
  }
}

Task<std::map<LogId, LogCopies>> FenceAndList(Network& network, const DirectorySearch& search,
                                              std::vector<LogId> logs) {
  std::map<LogId, LogCopies> copies;
  for (const LogId log : logs) {
    copies[log] = {};
  }
  const std::vector<Callee>& nodes = search.nodes;
  const auto list = [&](size_t i) { return ListNode(network, nodes[i], search.epoch, copies); };
  auto listed = co_await ForEach<void>(nodes.size(), kNodesAtOnce, list);
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (listed[i].Is(Fault::kFenced)) *listed[i];
    if (listed[i].ok()) continue;
    for (auto& [log, of_log] : copies) {
      of_log.failed.insert(nodes[i].party.node);
    }
  }
  co_return copies;
}

Task<FoundDirectory> FindDirectory(Network& network, const DirectorySearch& search,
                                   const LogCopies& copies, std::optional<Pointer> old) {
  Finder finder(network, search, copies);
  co_return co_await finder.Run(std::move(old));
}

}  // namespace harbor
