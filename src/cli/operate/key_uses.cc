#include "cli/operate/key_uses.h"

#include "cluster/members/placement/landing_streams.h"
#include "core/cipher/cipher.h"
#include "log/takeover/directory_remains.h"

namespace harbor {
namespace {

using User = KeyUses::User;
using Found = std::set<std::pair<KeyId, User>>;

constexpr size_t kLogsAtOnce = 16;
constexpr size_t kExtentsAtOnce = 16;
// A log that is in use moves its directory, and deletes extents, while it is being read.
constexpr int kTries = 6;
constexpr Duration kRetryPause = 500ms;

void AddFile(Found& found, const StoredFile& file, User user) {
  // A small file with no key of its own has the directory's.
  if (file.key || !file.extents.empty()) found.emplace(file.key ? file.key->id : KeyId{}, user);
}

void AddFiles(Found& found, const StoredFiles& files, User user) {
  for (const auto& [name, file] : files) {
    AddFile(found, file, user);
  }
}

void AddFiles(Found& found, const FileDifferences& files, User user) {
  for (const auto& [name, file] : files) {
    if (file) AddFile(found, *file, user);
  }
}

Found KeysOfTables(const DirectoryState& state, User own) {
  Found found;
  AddFiles(found, state.files, own);
  for (const Checkpoint& checkpoint : state.checkpoints) {
    AddFiles(found, checkpoint.differences, own);
  }
  for (const PastStretch& stretch : state.past.stretches) {
    AddFiles(found, stretch.differences, User::kHistory);
  }
  for (const auto& [name, pin] : state.past.pins) {
    AddFiles(found, pin.files, User::kPin);
  }
  return found;
}

std::vector<std::pair<Extent, User>> ExtentsOfStripes(const DirectoryState& state, User own) {
  std::vector<std::pair<Extent, User>> extents;
  for (const std::optional<Extent>& unsealed : {state.open, state.spare}) {
    if (unsealed) extents.emplace_back(*unsealed, own);
  }
  for (const Segment& segment : state.segments) {
    extents.emplace_back(state.extents.at(segment.extent), own);
  }
  const std::deque<PastStretch>& stretches = state.past.stretches;
  for (const Segment& segment : state.past.segments) {
    const bool is_history = !stretches.empty() && segment.last > stretches.front().low;
    extents.emplace_back(state.extents.at(segment.extent),
                         is_history ? User::kHistory : User::kPin);
  }
  return extents;
}

class Surveyor {
 public:
  explicit Surveyor(Site& site)
      : site_(site), cluster_(site.network(), site.meta(), {}, site.view()) {}

  Task<Found> Survey(LogId log) {
    for (int tries = 1;; ++tries) {
      Result<Found> found = co_await Try(SurveyOnce(log));
      if (found.ok() || found.Is(Fault::kRefused) || tries == kTries) co_return std::move(*found);
      co_await Sleep(kRetryPause);
    }
  }

 private:
  Task<Pointer> ReadPointer(LogId log) {
    const MetaStore::Outcome outcome = co_await site_.meta().Commit({.get = {PointerKey(log)}});
    const Bytes& value = outcome.got.at(0).value;
    if (value.empty()) Fail(Fault::kUnavailable, "it has not opened yet");
    Pointer pointer = UnpackMeta<Pointer>(value);
    // Only such a pointer holds entries, or a stripe that the holders may lack.
    if (pointer.ends || pointer.doubt) {
      Fail(Fault::kUnavailable, "it is not open for writes, so etcd may hold some of its data");
    }
    co_return pointer;
  }

  Task<DirectorySnapshot> ReadDirectory(LogId log) {
    const Extent extent = (co_await ReadPointer(log)).directory;
    DirectoryHolders holders;
    for (const Holder& holder : extent.holders) {
      const Member* member = cluster_.view().Find(holder.node);
      if (member == nullptr || !member->Alive()) continue;
      holders[extent.id].push_back(CalleeFor(cluster_.view(), *member));
    }
    LatestDirectory read = co_await FindLatestDirectory(
        site_.network(), site_.keys(), holders, extent.code, &DirectoryRemains::established);
    // Each committed stripe is on k+m holders, so k of them have shown it.
    const size_t unheard = extent.holders.size() - holders[extent.id].size() + read.unread.size();
    if (!read.remains || read.remains->broken_off || unheard > extent.code.m) {
      Fail(Fault::kUnavailable, "its directory cannot be read whole");
    }
    if ((co_await ReadPointer(log)).directory.id != extent.id) {
      Fail(Fault::kUnavailable, "its directory keeps moving");
    }
    DirectorySnapshot directory = std::move(read.remains->replay.directory());
    directory.self = extent;
    co_return directory;
  }

  Task<KeyId> FirstKeyOf(Extent extent) {
    const CopyId id = extent.id;
    if (const auto known = first_keys_.find(id); known != first_keys_.end())
      co_return known->second;
    const std::vector<Stripe> stripes =
        co_await ReadStripes(cluster_, std::move(extent), 0, 1, Priority::kRead, [](auto&&...) {});
    co_return first_keys_[id] = SealerOf(stripes.front().payload).value_or(KeyId{});
  }

  Task<Found> SurveyOnce(LogId log) {
    const auto [self, state] = co_await ReadDirectory(log);
    User own = IsLandingStream(log) ? User::kStream : User::kLog;
    if (IsBranchLog(log)) own = User::kBranch;
    Found found = KeysOfTables(state, own);
    std::vector<std::pair<Extent, User>> extents = ExtentsOfStripes(state, own);
    extents.emplace_back(self, own);
    const auto read = [&](size_t i) { return FirstKeyOf(extents[i].first); };
    auto keys = co_await ForEach<KeyId>(extents.size(), kExtentsAtOnce, read);
    for (size_t i = 0; i < extents.size(); ++i) {
      found.emplace(*keys[i], extents[i].second);
    }
    co_return found;
  }

  Site& site_;
  Cluster cluster_;
  std::map<CopyId, KeyId> first_keys_;
};

std::string Counted(User user, size_t count) {
  const std::string logs = fmt::format("{} {}", count, count == 1 ? "log" : "logs");
  switch (user) {
    case User::kLog:
      return logs;
    case User::kHistory:
      return "the history of " + logs;
    case User::kPin:
      return "what a branch, an export or a backup holds in " + logs;
    case User::kBranch:
      return logs + " of branches";
    case User::kStream:
      return fmt::format("{} landing {}", count, count == 1 ? "stream" : "streams");
  }
  return logs;
}

}  // namespace

Task<KeyUses> SurveyKeyUses(Site& site) {
  co_await site.Refresh();
  const std::vector<LogId> logs = AllLogs(site.view());
  Surveyor surveyor(site);
  auto found = co_await ForEach<Found>(logs.size(), kLogsAtOnce,
                                       [&](size_t i) { return surveyor.Survey(logs[i]); });
  KeyUses uses;
  for (size_t i = 0; i < logs.size(); ++i) {
    if (!found[i].ok()) {
      uses.unknown[logs[i]] = found[i].error().what();
      continue;
    }
    for (const auto& [key, user] : *found[i]) {
      uses.users[key][user].insert(logs[i]);
    }
  }
  co_return uses;
}

std::string DescribeUsers(const std::map<User, std::set<LogId>>& users) {
  std::vector<std::string> parts;
  for (const auto& [user, logs] : users) {
    parts.push_back(Counted(user, logs.size()));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace harbor
