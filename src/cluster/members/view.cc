#include "cluster/members/view.h"

#include <algorithm>

#include "cluster/members/record_check.h"
#include "cluster/members/record_upkeep.h"
#include "core/base/checksum.h"

namespace harbor {
namespace {

constexpr std::string_view kMemberPrefix = "harbor/view/member/";
constexpr std::string_view kOwnerPrefix = "harbor/view/owner/";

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

bool Filter::Keeps(BytesView key) const {
  const auto matches = [key](const Bytes& prefix) { return key.starts_with(prefix); };
  return prefixes.empty() || std::ranges::any_of(prefixes, matches);
}

bool Filter::Covers(const Filter& other) const {
  if (other.prefixes.empty()) return Keeps("");
  return std::ranges::all_of(other.prefixes, [this](const Bytes& prefix) { return Keeps(prefix); });
}

const Peer* Settings::FindPeer(std::string_view peer_name) const {
  const auto found = std::ranges::find(peers, peer_name, &Peer::name);
  return found == peers.end() ? nullptr : &*found;
}

NodeId NodeIdOf(std::string_view name) { return NodeId{std::max(Crc32c(name), 1U)}; }
NodeId Member::id() const { return NodeIdOf(name); }

std::string SettingsKey() { return "harbor/view/settings"; }
std::string LineageKey(const Settings& settings) {
  return fmt::format("harbor/view/lineage/{:016x}/{}", Raw(settings.id), settings.generation);
}
std::string CompleteKey() { return "harbor/view/complete"; }
std::string MemberKey(std::string_view name) { return fmt::format("{}{}", kMemberPrefix, name); }
std::string OwnerKey(LogId log) { return fmt::format("{}{}", kOwnerPrefix, Raw(log)); }
std::string PointerKey(LogId log) { return fmt::format("harbor/pointer/{}", Raw(log)); }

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
    owners_[log] = UnpackMeta<Owner>(record.value);
  }
  records_[record.key] = record;
  if (record.revision > newest_.revision && record.key != CompleteKey()) newest_ = record;
  return true;
}

const Member* View::Find(NodeId node) const {
  const auto found = members.find(node);
  return found == members.end() ? nullptr : &found->second;
}

Owner View::OwnerOf(LogId log) const {
  const auto found = owners_.find(log);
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

void ChangeSettings(Settings& settings, const std::function<void(Settings&)>& change) {
  const Settings before = settings;
  change(settings);
  // What is stored names the cluster, and depends on its code and logs. Fences depend on the rest.
  HARBOR_CHECK(settings.id == before.id && settings.code == before.code);
  HARBOR_CHECK(settings.logs == before.logs && settings.generation == before.generation);
  HARBOR_CHECK(settings.version >= before.version);
  if (before.role != Role::kStandby && settings.role == Role::kStandby) ++settings.demotions;
  if (Pack(settings) != Pack(before))
    settings.version = std::max(settings.version, before.version + 1);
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
