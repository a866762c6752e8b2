#include "mirror/loss/known_lack.h"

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

Task<> Store(MetaStore& meta, std::string key, KnownLack lack) {
  while (true) {
    auto is_stored = co_await Try(TryToStore(meta, key, lack));
    if (is_stored.ok() && *is_stored) co_return;
    co_await Sleep(kRetryAfterFailure);
  }
}

}  // namespace

void LackRecorder::Note(KnownLack lack) {
  if (lack.confirmed == 0 || !SaysMore(lack, noted_)) return;
  noted_ = lack;
  scope_.Spawn(Store(meta_, KeyOf(log_), lack));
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
