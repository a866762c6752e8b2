#include "cli/operate/find_directory.h"

#include "core/runtime/for_each.h"
#include "log/takeover/directory_remains.h"
#include "log/takeover/later_copies.h"
#include "storage/blocks/messages.h"

namespace harbor {
namespace {

constexpr size_t kParallel = 32;

Task<CopyList> FenceAndList(Network& network, Callee node, LogId log, Epoch epoch) {
  // The fence also waits for appends that were accepted before the generation rose.
  const CopyId none{log, epoch, 0, StreamKind::kDirectory};
  co_await network.Call(node, FenceLog{epoch, none});
  co_return co_await network.Call(node, ListCopies{log});
}

// Whether `witness` belongs to the history that led to this directory.
bool AccountsFor(const DirectorySnapshot& directory, const CopyId& witness) {
  const Lineage lineage = LineageThrough(directory.state.ancestors, directory.self.id);
  if (witness.kind == StreamKind::kDirectory) return IsAncestor(witness, lineage);
  return GenerationOf(directory.self.id.epoch) == GenerationOf(witness.epoch) &&
         !IsBeyond(witness, LastExtentOf(directory.state));
}

class Finder {
 public:
  Finder(Network& network, const DirectorySearch& search, LogId log)
      : network_(network), search_(search), log_(log) {}

  Task<FoundDirectory> Run(std::optional<Pointer> old) {
    co_await List();
    if (old && old->doubt && old->doubt->witness && co_await TurnToWitness(*old)) {
      co_return std::move(found_);
    }
    const bool old_leads_somewhere = old && !old->directory.holders.empty();
    std::optional<DirectoryRemains> last;
    for (const auto& [extent, holders] : copies_) {
      if (extent.kind != StreamKind::kDirectory) continue;
      DirectoryRemains remains = co_await Read(extent);
      const bool is_named = old_leads_somewhere && old->directory.id == extent;
      if (remains.established() || (is_named && remains.replay.records() > 0)) {
        last = std::move(remains);
        break;
      }
      if (remains.broken_off) found_.trace = "too much of its last directory is lost";
      const DirectoryState& state = remains.replay.directory().state;
      found_.half_made =
          remains.replay.records() == 1 && state.segments.empty() && state.committed == 0;
    }

    const DirectorySnapshot none;
    const DirectorySnapshot& directory = last ? last->replay.directory() : none;
    if (last) Take(directory);
    // A takeover judges a directory that breaks off.
    if (!(last && last->broken_off) && co_await WentBeyond(directory)) {
      found_.trace = last ? "it has blocks that are later than the last directory that is left"
                          : "it has blocks, but no directory is left";
    }
    if (old) Heed(*old, directory);
    co_return std::move(found_);
  }

 private:
  Task<DirectoryRemains> Read(CopyId extent) {
    auto remains =
        co_await ReadDirectoryRemains(network_, copies_.at(extent), search_.code, extent);
    for (const auto& [node, error] : remains.unread) {
      found_.failed.insert(node);
    }
    co_return remains;
  }

  void Take(const DirectorySnapshot& directory) {
    found_.pointer = Pointer{directory.self};
    found_.settings = directory.state.settings;
    found_.grant = directory.state.grant;
  }

  // If the log has run on beside the witness's history, the order of ids does not say which of the
  // two is wanted. So each run turns to the other, and the log stays closed until one is given up.
  Task<bool> TurnToWitness(const Pointer& old) {
    for (const auto& [extent, holders] : copies_) {
      if (extent.kind != StreamKind::kDirectory) continue;
      DirectoryRemains remains = co_await Read(extent);
      const DirectorySnapshot& directory = remains.replay.directory();
      const Lineage lineage = LineageThrough(directory.state.ancestors, extent);
      if (!remains.established() || !AccountsFor(directory, *old.doubt->witness)) continue;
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
    co_return false;
  }

  Task<> List() {
    const std::vector<Callee>& nodes = search_.nodes;
    auto lists = co_await ForEach<CopyList>(nodes.size(), kParallel, [&](size_t i) {
      return FenceAndList(network_, nodes[i], log_, search_.epoch);
    });
    for (size_t i = 0; i < nodes.size(); ++i) {
      // Another `recover` has come further.
      if (lists[i].Is(Fault::kFenced)) *lists[i];
      if (!lists[i].ok()) {
        found_.failed.insert(nodes[i].party.node);
        continue;
      }
      for (const StoredCopy& copy : lists[i]->copies) {
        copies_[copy.id].push_back(nodes[i]);
      }
    }
  }

  // Whether some copy can only have been written under a later directory than this one.
  Task<bool> WentBeyond(const DirectorySnapshot& directory) {
    const CopyId known = LastExtentOf(directory.state);
    for (const auto& [copy, holders] : copies_) {
      if (copy <= known) break;
      for (const Callee& holder : holders) {
        auto shows =
            co_await Try(ShowsLaterDirectory(network_, holder, copy, known, search_.too_many_lost));
        if (!shows.ok()) found_.failed.insert(holder.party.node);
        if (shows.ok() && *shows) co_return true;
      }
    }
    co_return false;
  }

  // What etcd knew still holds, unless the disks have moved on since.
  void Heed(const Pointer& old, const DirectorySnapshot& snapshot) {
    const CopyId& directory = snapshot.self.id;
    if (old.directory.id < directory) return;
    if (old.doubt && !old.doubt->etcd_is_old) HeedDoubt(*old.doubt, snapshot);
    if (old.directory.holders.empty()) return;
    if (old.directory.id == directory) {
      found_.pointer = {old.directory, old.ends, old.committed};
      return;
    }
    found_.trace = "etcd knew of a later directory than any that is left";
    if (found_.pointer) found_.pointer->committed = old.committed;
  }

  // Blocks that no directory accounted for remain a witness until one does.
  void HeedDoubt(const Pointer::Doubt& doubt, const DirectorySnapshot& directory) {
    if (doubt.witness && doubt.witness->kind != StreamKind::kDirectory) {
      if (AccountsFor(directory, *doubt.witness)) return;
      found_.witness = doubt.witness;
    }
    found_.trace = doubt.reason;
  }

  Network& network_;
  const DirectorySearch& search_;
  LogId log_;
  std::map<CopyId, std::vector<Callee>, std::greater<>> copies_;
  FoundDirectory found_;
};

}  // namespace

Task<FoundDirectory> FindDirectory(Network& network, const DirectorySearch& search, LogId log,
                                   std::optional<Pointer> old) {
  Finder finder(network, search, log);
  co_return co_await finder.Run(std::move(old));
}

}  // namespace harbor
