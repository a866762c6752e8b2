#include "mirror/loss/lack_keeper.h"

namespace harbor {
namespace {

constexpr std::string_view kPrefix = "harbor/lacking/";
constexpr Duration kRetryAfterFailure = 500ms;

std::string KeyOf(LogId log) { return fmt::format("{}{}", kPrefix, Raw(log)); }

bool SaysMore(const KnownLack& lack, const KnownLack& before) {
  if (lack.reign == before.reign) return lack.confirmed > before.confirmed;
  return !before.reign.Supersedes(lack.reign);
}

// A former owner may write too. Yields false if one came between.
Task<bool> TryToStore(MetaStore& meta, std::string key, KnownLack lack) {
  const auto read = co_await meta.Commit({.get = {key}});
  const MetaStore::Record& stored = read.got[0];
  const bool is_sound = stored.revision != 0 && stored.check != MetaStore::Check::kFailed;
  if (is_sound && !SaysMore(lack, UnpackMeta<KnownLack>(stored.value))) co_return true;
  const auto written =
      co_await meta.Commit({.expect = {{key, stored.revision}}, .put = {{key, PackMeta(lack)}}});
  co_return written.applied;
}

}  // namespace

LackKeeper::LackKeeper(OpenLog& open_log) : open_log_(open_log) {
  if (!open_log.arrears.lack()) scope_.Spawn(Load());
}

void LackKeeper::Note(const KnownLack& told) {
  if (!open_log_.Lacks(told) || !SaysMore(told, noted_)) return;
  noted_ = told;
  Learn(told);
  ++storing_;
  scope_.Spawn(Store(told));
}

Task<bool> LackKeeper::AwaitStored(Instant give_up) {
  const auto is_due = [this] { return storing_ > 0 && open_log_.Lacks(noted_); };
  while (is_due() && Now() < give_up) {
    co_await stored_.Wait(give_up);
  }
  co_return !is_due();
}

// A damaged record may have said anything, so it counts as no answer.
Task<> LackKeeper::Load() {
  MetaStore& meta = open_log_.context.cluster.meta();
  while (true) {
    auto read = co_await Try(meta.Commit({.get = {KeyOf(open_log_.id())}}));
    if (read.ok() && read->got[0].check != MetaStore::Check::kFailed) {
      const MetaStore::Record& stored = read->got[0];
      co_return Learn(stored.revision != 0 ? UnpackMeta<KnownLack>(stored.value) : KnownLack{});
    }
    co_await Sleep(kRetryAfterFailure);
  }
}

Task<> LackKeeper::Store(KnownLack lack) {
  MetaStore& meta = open_log_.context.cluster.meta();
  while (true) {
    auto is_stored = co_await Try(TryToStore(meta, KeyOf(open_log_.id()), lack));
    if (is_stored.ok() && *is_stored) break;
    co_await Sleep(kRetryAfterFailure);
  }
  --storing_;
  stored_.Notify();
}

void LackKeeper::Learn(const KnownLack& lack) {
  const std::optional<KnownLack>& known = open_log_.arrears.lack();
  if (!known || (lack.confirmed > 0 && SaysMore(lack, *known))) open_log_.arrears.NoteLack(lack);
}

Task<std::map<LogId, KnownLack>> ReadKnownLacks(MetaStore& meta) {
  const MetaStore::Changes stored = co_await meta.Read(std::string(kPrefix));
  std::map<LogId, KnownLack> lacks;
  for (const MetaStore::Record& record : stored.records) {
    if (record.check == MetaStore::Check::kFailed) {
      Fail(Fault::kRefused,
           "etcd's record {} is damaged, and may say that confirmed writes are missing. To promote "
           "all the same, add --force",
           record.key);
    }
    const auto log = static_cast<uint32_t>(std::stoul(record.key.substr(kPrefix.size())));
    lacks[LogId{log}] = UnpackMeta<KnownLack>(record.value);
  }
  co_return lacks;
}

}  // namespace harbor
