#include "cluster/members/records/view.h"

#include <algorithm>

#include "cluster/members/records/load_map.h"
#include "cluster/members/records/record_check.h"
#include "cluster/members/upkeep/record_upkeep.h"

namespace harbor {
namespace {

template <class T>
Task<T> Update(MetaStore& meta, std::string key, std::string missing,
               std::function<void(T&)> change) {
  MetaStore::Outcome outcome = co_await meta.Commit({.get = {key}});
  while (true) {
    const MetaStore::Record found = outcome.got.at(0);
    if (found.value.empty()) throw Error(Fault::kNotFound, missing);
    if (found.check == MetaStore::Check::kFailed) throw Error(Fault::kCorrupt, DescribeDamage(key));
    auto value = UnpackMeta<T>(found.value);
    if constexpr (std::is_same_v<T, Member>) {
      if (value.release < kRelease) RequireUpgraded(co_await ReadView(meta));
    }
    change(value);
    if (PackMeta(value) == found.value) co_return value;
    outcome = co_await meta.Commit(
        {.expect = {{key, found.revision}}, .put = {{key, PackMeta(value)}}, .get = {key}});
    if (outcome.applied) co_return value;
  }
}

struct SpannedTime {
  WallMs time_ms = 0;
  std::vector<LogSpan> spans;
  HARBOR_FIELDS(time_ms, spans);
};

SpannedTime UnpackComplete(BytesView value) {
  const bool has_spans =
      value[0] == kMetaVersion && ParsePacked(value.substr(1))->type == msgpack::type::ARRAY;
  return has_spans ? UnpackMeta<SpannedTime>(value) : SpannedTime{UnpackMeta<WallMs>(value)};
}

}  // namespace

Bytes PackComplete(WallMs complete_ms, const std::vector<LogSpan>& spans) {
  return spans.empty() ? PackMeta(complete_ms) : PackMeta(SpannedTime{complete_ms, spans});
}

bool View::Merge(const MetaStore::Record& record) {
  if (!record.key.starts_with(kViewPrefix) || record.revision <= RevisionOf(record.key)) {
    return false;
  }
  if (record.check == MetaStore::Check::kFailed) {
    throw Error(Fault::kCorrupt, DescribeDamage(record.key));
  }
  if (record.value.empty()) {
    // Only its revision counts: it is a lineage, or `recover` has blanked it.
  } else if (record.key == SettingsKey()) {
    settings = UnpackMeta<Settings>(record.value);
  } else if (record.key == CompleteKey()) {
    SpannedTime complete = UnpackComplete(record.value);
    complete_ms = complete.time_ms;
    complete_spans = std::move(complete.spans);
  } else if (record.key.starts_with(kMemberPrefix)) {
    const auto member = UnpackMeta<Member>(record.value);
    members[member.id()] = member;
  } else if (record.key.starts_with(kOwnerPrefix)) {
    const auto log = static_cast<LogId>(std::stoul(record.key.substr(kOwnerPrefix.size())));
    SetOwner(log, UnpackMeta<Owner>(record.value));
  } else if (record.key.starts_with(kChildPrefix)) {
    const auto log = static_cast<LogId>(std::stoul(record.key.substr(kChildPrefix.size())));
    splits.Set(log, UnpackMeta<ChildLog>(record.value));
  }
  records_[record.key] = record;
  const bool may_be_lost = record.key == CompleteKey() || record.key == kLoadMapKey;
  if (record.revision > newest_.revision && !may_be_lost) newest_ = record;
  return true;
}

const Member* View::Find(NodeId node) const {
  const auto found = members.find(node);
  return found == members.end() ? nullptr : &found->second;
}

Owner View::OwnerOf(LogId log) const {
  const auto found = owners_.find(RecordIdOf(log));
  return found == owners_.end() ? Owner{} : found->second;
}

MetaStore::Revision View::RevisionOf(const std::string& key) const {
  const auto found = records_.find(key);
  return found == records_.end() ? 0 : found->second.revision;
}

MetaStore::Revision View::LastRevision() const {
  MetaStore::Revision last = 0;
  for (const auto& [key, record] : records_) {
    last = std::max(last, record.revision);
  }
  return last;
}

Task<View> ReadView(MetaStore& meta) {
  const MetaStore::Changes all = co_await meta.Watch(std::string(kViewPrefix), 0);
  View view;
  for (const auto& record : all.records) {
    view.Merge(record);
  }
  co_return view;
}

Task<Settings> UpdateSettings(MetaStore& meta, std::function<void(Settings&)> change) {
  return Update<Settings>(meta, SettingsKey(), "etcd holds no cluster",
                          [change](Settings& settings) { ChangeSettings(settings, change); });
}

Task<Member> UpdateMember(MetaStore& meta, std::string name, std::function<void(Member&)> change) {
  return Update<Member>(meta, MemberKey(name), fmt::format("there is no node named {}", name),
                        std::move(change));
}

}  // namespace harbor
