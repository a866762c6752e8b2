#include "cluster/members/etcd_memory.h"

#include <ranges>

namespace harbor {
namespace {

using Record = MetaStore::Record;

// Each takes a read of etcd's past. The oldest are of the nodes that have been out of touch.
constexpr size_t kMostReplacedRecords = 8;

std::optional<Settings> SettingsIn(const Record& record) {
  if (record.check == MetaStore::Check::kFailed || record.value.empty()) return std::nullopt;
  return UnpackMeta<Settings>(record.value);
}

Task<bool> SeemsToHaveForgotten(MetaStore& meta, const EtcdMemory& memory) {
  MetaStore::Transaction read;
  std::ranges::transform(memory.records, std::back_inserter(read.get), &Record::key);
  read.get.push_back(SettingsKey());
  const MetaStore::Outcome present = co_await meta.Commit(std::move(read));
  const std::optional<Settings> settings = SettingsIn(present.got.back());
  if (!settings) co_return false;
  if (!memory.IsOf(*settings)) co_return memory.IsLaterThan(*settings);
  if (present.revision < memory.through) co_return true;
  Gather<bool> denials;
  for (size_t i = 0; i < memory.records.size(); ++i) {
    const Record& was = memory.records[i];
    const Record& now = present.got[i];
    if (now.check == MetaStore::Check::kFailed) continue;
    if (now.revision > was.revision) {
      denials.Add(i, meta.DeniesHavingHeld(was));
    } else if (now.revision < was.revision || now.value != was.value) {
      co_return true;
    }
  }
  while (auto denial = co_await denials.Next()) {
    if (*denial->result) co_return true;
  }
  co_return false;
}

// One memory with all that has to be looked up.
EtcdMemory Unconfirmed(const View& view, const std::map<NodeId, EtcdMemory>& memories,
                       NodeId viewer) {
  EtcdMemory all{view.settings.id, view.settings.generation};
  std::map<std::tuple<MetaStore::Revision, std::string, Bytes>, Record> distinct;
  for (const auto& [node, memory] : memories) {
    if (memory.IsLaterThan(view.settings)) return {memory.cluster, memory.generation};
    if (!memory.IsOf(view.settings)) continue;
    all.through = std::max(all.through, memory.through);
    for (const Record& record : memory.records) {
      const bool is_in_view = view.RevisionOf(record.key) == record.revision &&
                              view.records().at(record.key).value == record.value;
      if (!is_in_view || node == viewer) {
        distinct[{record.revision, record.key, record.value}] = record;
      }
    }
  }
  size_t replaced = 0;
  for (Record& record : std::views::values(distinct)) {
    const bool is_replaced = view.RevisionOf(record.key) > record.revision;
    if (!is_replaced || ++replaced <= kMostReplacedRecords)
      all.records.push_back(std::move(record));
  }
  return all;
}

}  // namespace

void AskForMemories(Network& network, const View& view, Duration timeout,
                    Gather<EtcdMemory>& answers) {
  for (const auto& [id, member] : view.members) {
    Callee callee = CalleeFor(view, member);
    callee.party.incarnation = {};
    answers.Add(Raw(id), network.Call(callee, GetEtcdMemory{}, {.timeout = timeout}));
  }
}

Task<bool> HasForgotten(MetaStore& meta, EtcdMemory memory) {
  if (!co_await SeemsToHaveForgotten(meta, memory)) co_return false;
  // A member that has missed a change counts its revisions behind the others.
  meta.SwitchMember();
  co_return co_await SeemsToHaveForgotten(meta, memory);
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
                                            const std::map<NodeId, EtcdMemory>& memories,
                                            NodeId viewer) {
  const Settings settings = view.settings;
  if (IsMarkedAsRestored(view)) co_return view.records().at(RestoredKey(settings));
  if (!co_await HasForgotten(meta, Unconfirmed(view, memories, viewer))) co_return std::nullopt;
  co_return co_await MarkAsRestored(meta, settings);
}

}  // namespace harbor
