#include "cluster/members/site/etcd_memory.h"

#include <algorithm>
#include <set>

namespace harbor {
namespace {

using Record = MetaStore::Record;

// Each takes a read of etcd's past. The oldest are of the nodes that have been out of touch.
constexpr size_t kMostReplacedRecords = 8;
// So few cost less to pass on than to look up once more.
constexpr size_t kFewRecords = 16;

std::optional<Settings> SettingsIn(const Record& record) {
  if (record.check == MetaStore::Check::kFailed || record.value.empty()) return std::nullopt;
  return UnpackMeta<Settings>(record.value);
}

Task<bool> DeniesAny(MetaStore& meta, std::vector<Record> replaced) {
  Gather<bool> denials;
  for (Record& record : replaced) {
    denials.Add(0, meta.DeniesHavingHeld(std::move(record)));
  }
  while (auto denial = co_await denials.Next()) {
    if (*denial->result) co_return true;
  }
  co_return false;
}

// Of the records that have been replaced, it looks up only the first `most_replaced`.
Task<bool> SeemsToHaveForgotten(MetaStore& meta, const EtcdMemory& memory, size_t most_replaced) {
  MetaStore::Transaction read;
  std::ranges::transform(memory.records, std::back_inserter(read.get), &Record::key);
  read.get.push_back(SettingsKey());
  const MetaStore::Outcome present = co_await meta.Commit(std::move(read));
  const std::optional<Settings> settings = SettingsIn(present.got.back());
  if (!settings) co_return false;
  if (!memory.IsOf(*settings)) co_return memory.IsLaterThan(*settings);
  if (present.revision < memory.through) co_return true;
  std::vector<Record> replaced;
  for (size_t i = 0; i < memory.records.size(); ++i) {
    const Record& was = memory.records[i];
    const Record& now = present.got[i];
    if (now.check == MetaStore::Check::kFailed) continue;
    if (now.revision > was.revision) {
      if (replaced.size() < most_replaced) replaced.push_back(was);
    } else if (now.revision < was.revision || now.value != was.value) {
      co_return true;
    }
  }
  co_return co_await DeniesAny(meta, std::move(replaced));
}

Task<bool> HasForgotten(MetaStore& meta, EtcdMemory memory, size_t most_replaced) {
  if (!co_await SeemsToHaveForgotten(meta, memory, most_replaced)) co_return false;
  // A member that has missed a change counts its revisions behind the others.
  meta.SwitchMember();
  co_return co_await SeemsToHaveForgotten(meta, memory, most_replaced);
}

// Oldest first.
void KeepDistinct(std::vector<Record>& records) {
  const auto fields = [](const Record& one) { return std::tie(one.revision, one.key, one.value); };
  std::ranges::sort(records, {}, fields);
  records.erase(std::ranges::unique(records, {}, fields).begin(), records.end());
}

void DropBorneOut(const View& view, std::vector<Record>& records) {
  std::erase_if(records, [&](const Record& record) {
    const auto found = view.records().find(record.key);
    return found != view.records().end() && found->second.revision == record.revision &&
           found->second.value == record.value;
  });
}

bool IsReplacedIn(const View& view, const Record& record) {
  return view.RevisionOf(record.key) > record.revision;
}

void DropMostReplaced(const View& view, std::vector<Record>& records) {
  KeepDistinct(records);
  std::vector<Record> kept;
  size_t replaced = 0;
  for (Record& record : records) {
    const bool is_replaced = IsReplacedIn(view, record);
    if (!is_replaced || ++replaced <= kMostReplacedRecords) kept.push_back(std::move(record));
  }
  records = std::move(kept);
}

// One memory with all that has to be looked up: the proxies, and then the oldest.
EtcdMemory Unconfirmed(const View& view, PooledMemories pool, const EtcdMemory& own) {
  for (EtcdMemory& memory : pool.memories) {
    DropBorneOut(view, memory.records);
  }
  pool.Add({{own}});
  EtcdMemory all{view.settings.id, view.settings.generation};
  for (EtcdMemory& memory : pool.memories) {
    if (memory.IsLaterThan(view.settings)) return {memory.cluster, memory.generation};
    if (memory.IsOf(view.settings)) all = std::move(memory);
  }
  DropMostReplaced(view, all.records);
  for (const EtcdMemory& proxy : pool.proxies) {
    if (!proxy.IsOf(view.settings)) continue;
    all.records.insert(all.records.begin(), proxy.records.begin(), proxy.records.end());
  }
  return all;
}

}  // namespace

void PooledMemories::Add(PooledMemories more) {
  for (EtcdMemory& memory : more.memories) {
    const auto same = std::ranges::find_if(memories, [&](const EtcdMemory& one) {
      return one.cluster == memory.cluster && one.generation == memory.generation;
    });
    if (same == memories.end()) {
      memories.push_back(std::move(memory));
      continue;
    }
    same->through = std::max(same->through, memory.through);
    std::ranges::move(memory.records, std::back_inserter(same->records));
    KeepDistinct(same->records);
  }
  std::ranges::move(more.proxies, std::back_inserter(proxies));
}

// It reads etcd afresh, since a node's view may mix records from before and after a restore.
Task<> PooledMemories::Condense(MetaStore& meta) {
  std::set<std::string> keys{SettingsKey()};
  size_t count = 0;
  for (const EtcdMemory& memory : memories) {
    count += memory.records.size();
    std::ranges::transform(memory.records, std::inserter(keys, keys.end()), &Record::key);
  }
  if (count <= kFewRecords) co_return;
  MetaStore::Transaction read{.get = {keys.begin(), keys.end()}};
  const MetaStore::Outcome outcome = co_await meta.Commit(std::move(read));
  View present;
  for (const Record& record : outcome.got) {
    present.Merge(record);
  }
  for (EtcdMemory& memory : memories) {
    if (present.settings.version == 0 || !memory.IsOf(present.settings)) continue;
    DropBorneOut(present, memory.records);
    DropMostReplaced(present, memory.records);
    proxies.push_back({memory.cluster, memory.generation, 0, {present.newest()}});
    const auto is_replaced = [&](const Record& one) { return IsReplacedIn(present, one); };
    std::vector<Record> replaced;
    std::ranges::copy_if(memory.records, std::back_inserter(replaced), is_replaced);
    if (!co_await DeniesAny(meta, std::move(replaced))) std::erase_if(memory.records, is_replaced);
  }
}

void AskForMemories(Network& network, const View& view, Duration timeout,
                    Gather<EtcdMemory>& answers) {
  for (const auto& [id, member] : view.members) {
    Callee callee = CalleeFor(view, member);
    callee.party.incarnation = {};
    answers.Add(Raw(id), network.Call(callee, GetEtcdMemory{}, {.timeout = timeout}));
  }
}

Task<bool> HasForgotten(MetaStore& meta, EtcdMemory memory) {
  return HasForgotten(meta, std::move(memory), SIZE_MAX);
}

std::string RestoredKey(const Settings& settings) {
  return fmt::format("harbor/view/restored/{:016x}/{}", Raw(settings.id), settings.generation);
}

bool IsMarkedAsRestored(const View& view) {
  return view.RevisionOf(RestoredKey(view.settings)) != 0;
}

Task<Record> MarkAsRestored(MetaStore& meta, Settings settings) {
  const MetaStore::Outcome read = co_await meta.Commit({.get = {SettingsKey()}});
  if (const auto present = SettingsIn(read.got.at(0)); present && present->id == settings.id) {
    settings.generation = std::min(settings.generation, present->generation);
  }
  const std::string key = RestoredKey(settings);
  co_return (co_await meta.Commit({.expect = {{key, 0}}, .put = {{key, ""}}, .get = {key}}))
      .got.at(0);
}

Task<std::optional<Record>> MarkIfForgotten(MetaStore& meta, const View& view,
                                            const PooledMemories& pool, const EtcdMemory& own) {
  const Settings settings = view.settings;
  if (IsMarkedAsRestored(view)) co_return view.records().at(RestoredKey(settings));
  // A view that lags, as while etcd is busy, does not show how many have been replaced.
  const size_t most_replaced = pool.proxies.size() + kMostReplacedRecords;
  if (!co_await HasForgotten(meta, Unconfirmed(view, pool, own), most_replaced)) {
    co_return std::nullopt;
  }
  co_return co_await MarkAsRestored(meta, settings);
}

}  // namespace harbor
