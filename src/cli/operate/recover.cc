#include "cli/operate/recover.h"

#include <algorithm>

#include "cli/operate/find_directory.h"
#include "cluster/members/landing_streams.h"
#include "cluster/members/record_upkeep.h"

namespace harbor {
namespace {

constexpr ClusterId kAnyCluster{};
constexpr size_t kLogsAtOnce = 16;
constexpr size_t kPointersAtOnce = 1024;  // Each has at most 2 KiB.

// Moves the nodes whose call failed to `missing`.
template <class Reply>
void KeepAnswering(std::vector<Member>& nodes, const std::vector<Result<Reply>>& answers,
                   std::vector<Member>& missing) {
  std::vector<Member> answering;
  for (size_t i = 0; i < nodes.size(); ++i) {
    (answers[i].ok() ? answering : missing).push_back(nodes[i]);
  }
  nodes = std::move(answering);
}

// Throws if a missing node might have the newest blocks that are left of some stripe.
void CheckFewMissing(const std::vector<Member>& missing, const std::vector<Member>& emptied,
                     Code code) {
  std::map<std::string, size_t> in_domain;
  std::vector<std::string> names;
  size_t blocks = 0;
  for (const Member& node : missing) {
    names.push_back(node.name);
    if (++in_domain[node.domain] <= code.m) ++blocks;
  }
  if (blocks > code.m) {
    Fail(Fault::kUnavailable, "all but {} nodes must be running, even if empty; no answer from {}",
         code.m, fmt::join(names, ", "));
  }
  for (const Member& node : emptied) {
    if (!std::ranges::count(names, node.name) && ++in_domain[node.domain] <= code.m) ++blocks;
  }
  if (blocks > code.m && !missing.empty()) {
    Fail(Fault::kUnavailable,
         "{} nodes have come back empty, so the others must be running too; no answer from {}",
         emptied.size(), fmt::join(names, ", "));
  }
}

// Nodes that came back empty may have founded a new cluster in the empty etcd, and a disk of an
// earlier cluster may hold the most. So it is the one that has data, and the most nodes.
Task<ClusterId> ClusterWithData(Site& site, const std::vector<Member>& nodes,
                                std::vector<Result<NodeIdentity>>& identities) {
  auto copies = co_await site.CallEach(nodes, ListCopies{LogId{0}}, kAnyCluster);
  std::map<ClusterId, uint64_t> bytes;
  std::map<ClusterId, size_t> members;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (!identities[i].ok() || !copies[i].ok() || identities[i]->cluster == ClusterId{}) continue;
    ++members[identities[i]->cluster];
    for (const StoredCopy& copy : copies[i]->copies) {
      bytes[identities[i]->cluster] += copy.length;
    }
  }
  if (bytes.empty()) Fail(Fault::kNotFound, "no node that answers holds any blocks of log 0");
  const auto weight = [&](const auto& one) { return std::pair(members.at(one.first), one.second); };
  co_return std::ranges::max_element(bytes, {}, weight)->first;
}

Task<MetaStore::Revision> CommitOrFail(MetaStore& meta, MetaStore::Transaction transaction) {
  const MetaStore::Outcome outcome = co_await meta.Commit(std::move(transaction));
  if (!outcome.applied)
    Fail(Fault::kUnavailable, "etcd's contents changed meanwhile; run this again");
  co_return outcome.revision;
}

}  // namespace

Task<> ReplaceContents(MetaStore& meta, const View& before, Settings settings,
                       std::vector<Member> nodes, std::vector<Bytes> pointers) {
  const std::pair unchanged(SettingsKey(), before.RevisionOf(SettingsKey()));
  MetaStore::Transaction last{.expect = {unchanged}};
  std::vector<LogId> logs = LogsAndPossibleStreams(settings.logs);
  logs.resize(pointers.size());
  for (size_t i = 0; i < logs.size(); ++i) {
    // Pointers beyond what one transaction holds go ahead, and count only if the last one finds
    // them untouched. No owner can use them sooner, since the nodes refuse all earlier epochs.
    if (last.put.size() == kPointersAtOnce) {
      const MetaStore::Revision revision = co_await CommitOrFail(meta, {{unchanged}, last.put});
      for (const auto& [key, pointer] : std::exchange(last.put, {})) {
        last.expect.emplace_back(key, revision);
      }
    }
    last.put.emplace_back(PointerKey(logs[i]), std::move(pointers[i]));
  }

  const Owner nobody{.epoch = Epoch{uint64_t{settings.generation} << kGenerationShift}};
  for (const LogId log : logs) {
    last.put.emplace_back(OwnerKey(log), PackMeta(nobody));
  }
  // Live nodes mark themselves up. The others must be members too, so that repair replaces them.
  for (Member& node : nodes) {
    node.up = false;
    node.since_ms = WallNow();
    last.put.emplace_back(MemberKey(node.name), PackMeta(node));
  }
  last.put.emplace_back(SettingsKey(), PackMeta(settings));
  last.put.emplace_back(LineageKey(settings), "");
  // Shuts out the nodes that still believe in what is being replaced.
  last.put.emplace_back(LineageKey(before.settings), "");
  co_await CommitOrFail(meta, std::move(last));
}

Task<Recovery> Recover(Site& site, Settings initial, std::vector<Member> nodes, bool force) {
  const auto [before, damaged] = co_await SalvageView(site.meta());
  std::vector<Member> live = nodes;
  std::vector<Member> missing;
  auto identities = co_await site.CallEach(live, GetIdentity{}, kAnyCluster);
  KeepAnswering(live, identities, missing);
  CheckFewMissing(missing, {}, initial.code);
  const ClusterId cluster = co_await ClusterWithData(site, nodes, identities);
  uint32_t generation = 0;
  std::vector<Member> emptied;
  for (auto& identity : identities) {
    if (!identity.ok()) continue;
    generation = std::max(generation, identity->generation);
    if (identity->cluster != cluster || identity->blank) emptied.push_back(identity->member);
  }
  if (!force && !damaged && before.settings.id == cluster &&
      before.settings.generation >= generation) {
    co_return Recovery{.needed = false, .generation = before.settings.generation};
  }
  CheckFewMissing(missing, emptied, initial.code);

  // After this no earlier owner can commit or delete anything, so the blocks stand still.
  generation = std::max(generation, before.settings.generation) + 1;
  KeepAnswering(live,
                co_await site.CallEach(live, RaiseGeneration{cluster, generation}, kAnyCluster),
                missing);
  CheckFewMissing(missing, emptied, initial.code);
  const Epoch epoch{uint64_t{generation} << kGenerationShift};
  std::vector<Callee> callees;
  for (const Member& node : live) {
    callees.push_back(CalleeFor(cluster, node));
  }
  const std::vector<LogId> logs = LogsAndPossibleStreams(initial.logs);
  const auto find = [&](size_t i) {
    return FindDirectory(site.network(), callees, initial.code, logs[i], epoch);
  };
  Recovery recovery{.generation = generation};
  Settings settings;
  std::vector<Bytes> pointers;
  using Found = std::optional<DirectorySnapshot>;
  for (auto& found : co_await ForEach<Found>(logs.size(), kLogsAtOnce, find)) {
    if (*found && (*found)->state.settings.version > settings.version) {
      settings = (*found)->state.settings;
    }
    recovery.logs_found += found->has_value() && pointers.size() < initial.logs ? 1 : 0;
    pointers.push_back(*found ? PackMeta(Pointer{(*found)->self}) : Bytes());
  }
  // A cluster that was never a standby has no streams, and is not to get any.
  const auto streams = std::span(pointers).subspan(initial.logs);
  if (std::ranges::all_of(streams, &Bytes::empty) &&
      LogsAndStreams(before).size() <= initial.logs) {
    pointers.resize(initial.logs);
  }
  if (settings.id != cluster || settings.logs != initial.logs) {
    Fail(Fault::kRefused, "the blocks are not of a cluster with {} logs", initial.logs);
  }
  ++settings.version;
  settings.generation = generation;

  co_await ReplaceContents(site.meta(), before, settings, nodes, std::move(pointers));
  if (damaged) co_await BlankDamagedRecords(site.meta());
  for (const Member& node : missing) {
    recovery.nodes_missing.push_back(node.name);
  }
  co_return recovery;
}

}  // namespace harbor
