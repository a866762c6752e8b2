#include "cli/migrate/target.h"

#include <spdlog/spdlog.h>

#include <future>

namespace harbor::migrate {
namespace {

const std::string kUnfinishedKey = "harbor/import/unfinished";

std::set<std::string> NamesIn(const MetaStore::Record& record) {
  return record.revision == 0 ? std::set<std::string>()
                              : UnpackMeta<std::set<std::string>>(record.value);
}

// A site's calls go to whichever cluster its etcd now names.
template <class T>
Task<> Fulfil(Task<T> task, const Site& site, ClusterId meant, std::promise<Result<T>> promise) {
  Result<T> outcome = co_await Try(std::move(task));
  if (site.settings().id == meant) co_return promise.set_value(std::move(outcome));
  promise.set_value(
      Error(Fault::kRefused,
            site.name() + " has been made anew since the import began; run the import again"));
}

bool HasKeptAll(const LogDescription& before, const LogDescription& now) {
  const auto tenure = [](const Settings& of) { return std::tie(of.era, of.demotions, of.losses); };
  // An outage, and its measure or bound, move the dates of all deadlines.
  const auto outages = [](const LogDescription& log) {
    return Pack(log.history.TimesAt(UINT64_MAX).gaps.remembered);
  };
  const Position end = before.end.position;
  return tenure(before.settings) == tenure(now.settings) && now.end.position >= end &&
         now.history.IdAt(end) == before.history.IdAt(end) && outages(before) == outages(now);
}

}  // namespace

template <class T>
T Target::Await(const std::function<Task<T>()>& start) {
  std::promise<Result<T>> promise;
  std::future<Result<T>> outcome = promise.get_future();
  loop_.PostFromThread(
      [&] { scope_.Spawn(Fulfil(start(), site_, at_start_.id, std::move(promise))); });
  return std::move(*outcome.get());
}

std::set<ClusterId> Target::kin() const {
  std::set<ClusterId> ids = {at_start_.id, founder()};
  for (const Peer& peer : at_start_.peers) {
    ids.insert(peer.id);
  }
  return ids;
}

void Target::RequireUnchanged() {
  const std::vector<LogDescription> before = std::exchange(
      logs_, Await<std::vector<LogDescription>>([&] { return site_.DescribeLogs(); }));
  for (const LogDescription& log : logs_) {
    if (log.settings.TakesWrites()) continue;
    Fail(Fault::kRefused,
         "{} is no longer the primary; run the import again with the primary's file",
         at_start_.name);
  }
  if (!before.empty() && !std::ranges::equal(before, logs_, HasKeptAll))
    Fail(Fault::kUnavailable, "{} has changed its role, or may have lost writes", at_start_.name);
}

std::vector<KeyOutcome> Target::Write(std::vector<KeyWrite> writes) {
  return Await<std::vector<KeyOutcome>>([&] { return WriteKeys(site_, std::move(writes)); });
}

KeyDigests Target::Digest(std::vector<Bytes> keys) {
  return Await<KeyDigests>([&] { return DigestKeys(site_, std::move(keys)); });
}

void Target::ListKeys(const std::function<bool(const std::vector<Bytes>&)>& take) {
  for (uint32_t log = 0; log < at_start_.logs; ++log) {
    for (const KeyType type : {KeyType::kString, KeyType::kHash}) {
      for (std::optional<Bytes> from = ""; from;) {
        const ListKeyNames request{.log = LogId{log}, .type = type, .from = *from};
        const KeyNames page = Await<KeyNames>([&] { return site_.CallOwner(request); });
        if (!take(page.keys)) return;
        from = page.next;
      }
    }
  }
}

std::set<std::string> Target::Unfinished() {
  return NamesIn(
      Await<MetaStore::Outcome>([&] { return site_.Commit({.get = {kUnfinishedKey}}); }).got[0]);
}

void Target::ChangeUnfinished(const std::function<void(std::set<std::string>&)>& change) {
  while (true) {
    const MetaStore::Record record =
        Await<MetaStore::Outcome>([&] { return site_.Commit({.get = {kUnfinishedKey}}); }).got[0];
    std::set<std::string> names = NamesIn(record);
    change(names);
    if (names == NamesIn(record)) return;
    Await<MetaStore::Outcome>([&] {
      return site_.Commit({.expect = {{kUnfinishedKey, record.revision}},
                           .put = {{kUnfinishedKey, PackMeta(names)}}});
    });
  }
}

void Target::NoteBegun(const std::string& notes) {
  notes_ = notes;
  ChangeUnfinished([this](std::set<std::string>& names) { names.insert(notes_); });
}

void Target::NoteFinished() try {
  ChangeUnfinished([this](std::set<std::string>& names) { names.erase(notes_); });
} catch (const Error& error) {
  spdlog::warn("etcd still lists this import as unfinished: {}", error.what());
}

WallMs Target::Date() {
  return Await<KeyDigests>([&] { return site_.CallOwner(ReadKeyDigests{}); }).date_ms;
}

}  // namespace harbor::migrate
