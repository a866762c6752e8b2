#include "tests/simulated/backups/backup_model.h"

#include <fmt/ranges.h>

namespace harbor::simulate {
namespace {

constexpr BytesView kSuffix = ":model";

// Whether the restored keys of that log are the first of these, or the first that are mirrored.
bool IsPrefix(const KeySet& restored, std::vector<Bytes> written, LogId log) {
  const auto is_of_log = [log](const Bytes& key) { return LogOfModelKey(key) == log; };
  const auto is_restored = [&](const Bytes& key) { return restored.contains(key); };
  const auto matches = [&] {
    return std::ranges::find_if_not(written, is_restored) - written.begin() ==
           std::ranges::count_if(restored, is_of_log);
  };
  std::erase_if(written, std::not_fn(is_of_log));
  if (matches()) return true;
  std::erase_if(written, [](const Bytes& key) { return !key.starts_with(BackupModel::kMirrored); });
  return matches();
}

}  // namespace

LogId LogOfModelKey(BytesView key) { return LogId{key.find("{b}") == BytesView::npos ? 1u : 0u}; }

Bytes BackupModel::NewKey(size_t reign, LogId log, bool is_mirrored) {
  keys_.push_back(fmt::format("{}{{{}}}{}{}", is_mirrored ? kMirrored : "us",
                              log == LogId{0} ? 'b' : 'a', keys_.size(), kSuffix));
  return reigns_.at(reign).emplace_back(keys_.back());
}

size_t BackupModel::Promote(const KeySet& kept) {
  std::erase_if(reigns_.emplace_back(keys_), [&](const Bytes& key) { return !kept.contains(key); });
  return reigns_.size() - 1;
}

bool BackupModel::IsStateOf(size_t reign, const KeySet& restored) const {
  return IsPrefix(restored, reigns_[reign], LogId{0}) &&
         IsPrefix(restored, reigns_[reign], LogId{1});
}

testing::AssertionResult BackupModel::IsState(const KeySet& restored) const {
  for (size_t reign = 0; reign < reigns_.size(); ++reign) {
    if (IsStateOf(reign, restored)) return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << fmt::format("no site ever had {}", restored);
}

testing::AssertionResult BackupModel::IsFitDefault(const KeySet& restored) const {
  for (size_t reign = 0; reign < reigns_.size(); ++reign) {
    const auto is_lost = [&](const Bytes& key) {
      return !restored.contains(key) && std::ranges::count(reigns_[reign], key) > 0;
    };
    const auto is_kept = [&](const auto& run) {
      return run.first <= reign && std::ranges::none_of(run.second, is_lost);
    };
    if (IsStateOf(reign, restored) && std::ranges::all_of(covered_, is_kept)) {
      return testing::AssertionSuccess();
    }
  }
  if (testing::AssertionResult is_state = IsState(restored); !is_state) return is_state;
  return testing::AssertionFailure() << fmt::format(
             "it has {}, though runs covered these reigns and keys: {}", restored, covered_);
}

Task<KeySet> ModelKeysAt(ObjectStore& store, FoundPoint found) {
  KeySet keys;
  const auto note = [&keys](BytesView key) {
    if (key.ends_with(kSuffix)) keys.emplace(key);
  };
  for (const Trail& trail : found.trails) {
    for (const StoredPart& part : trail.rows) {
      const BasePart base = co_await ReadRowsOf(store, part);
      for (const auto& [row, value] : Unpack<Rows>(Decompress(base.rows))) {
        note(ParseRow(row, value).key);
      }
    }
    const Position last = found.point.logs[Raw(trail.log)].end.position;
    for (size_t i = 0; trail.Before(i).position < last; ++i) {
      for (const Chunk& chunk : co_await ReadChunksOf(store, trail.entries[i])) {
        if (chunk.first > last) break;
        ForEachEffect(Slice(RunOf(chunk), 0, last)->entries,
                      [&](const Effect& effect) { note(effect.key); });
      }
    }
  }
  co_return keys;
}

}  // namespace harbor::simulate
