#include "cluster/members/records/checked_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/records/record_check.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr int kStaleTries = 3;
// How much longer than the first member the others are waited for.
constexpr Duration kMemberGrace = 2s;

// Returns whether all passed their check.
bool OpenAll(std::vector<MetaStore::Record>& records, MetaStore::Revision at) {
  bool passed = true;
  for (MetaStore::Record& record : records) {
    record = OpenRecord(std::move(record), at);
    passed &= record.check == MetaStore::Check::kPassed;
  }
  return passed;
}

void NameFlaws(const std::vector<MetaStore::Changes>& members,
               const std::vector<std::string>& names) {
  for (const auto& [key, held] : CopiesByKey(members)) {
    const MetaStore::Record best = held.Best();
    for (size_t i = 0; i < names.size(); ++i) {
      const MetaStore::Record& copy = held.copies[i];
      if (copy.revision != best.revision) {
        spdlog::error(
            "etcd at {} has another version of {} than the other members; stop it, empty its "
            "folder and start it",
            names[i], key);
      } else if (copy.check == MetaStore::Check::kFailed || copy.value != best.value) {
        spdlog::error("etcd at {} has a damaged copy of {}", names[i], key);
      }
    }
  }
}

}  // namespace

Task<MetaStore::Outcome> CheckedStore::Commit(Transaction transaction) {
  const std::vector<std::string> keys = transaction.get;
  for (auto& [key, value] : transaction.put) {
    value = SealRecord(key, value);
  }
  Outcome outcome = co_await CommitStored(std::move(transaction));
  for (size_t i = 0; i < keys.size(); ++i) {
    Record& record = outcome.got.at(i);
    record.key = keys[i];
    record = OpenRecord(std::move(record), outcome.revision);
    if (record.check == Check::kPassed) continue;
    const auto held = CopiesByKey(co_await ReadEachMemberAt(keys[i], outcome.revision));
    const auto found = held.find(keys[i]);
    if (found == held.end()) continue;
    // Damage must never pass for a record that was not written.
    if (Record best = found->second.Best(); best.revision != 0) record = std::move(best);
  }
  co_return outcome;
}

Task<MetaStore::Changes> CheckedStore::Watch(std::string prefix, Revision since) {
  if (since != 0) {
    Changes changes = co_await WatchStored(prefix, since);
    if (changes.through >= since) co_return co_await Open(prefix, std::move(changes));
  }
  StartAfresh(prefix);
  co_return co_await Read(prefix);
}

Task<MetaStore::Changes> CheckedStore::Read(std::string prefix) {
  co_return co_await Open(prefix, co_await ReadPresent(prefix));
}

Task<MetaStore::Changes> CheckedStore::Open(std::string prefix, Changes changes) {
  if (OpenAll(changes.records, changes.through)) co_return changes;

  changes.records.clear();
  for (const auto& [key, held] : CopiesByKey(co_await ReadEachMemberAt(prefix, changes.through))) {
    if (Record best = held.Best(); best.revision != 0) changes.records.push_back(std::move(best));
  }
  co_return changes;
}

Task<std::vector<MetaStore::Changes>> CheckedStore::ReadEachMember(std::string prefix) {
  co_return co_await ReadEachMemberAt(prefix, (co_await CommitStored({})).revision);
}

Task<bool> CheckedStore::DeniesHavingHeld(Record record) {
  const size_t members = MemberNames().size();
  Gather<std::vector<Record>> reads;
  for (size_t member = 0; member < members; ++member) {
    reads.Add(member, ReadMember(member, record.key, record.revision));
  }
  const auto may_be_it = [&record](const Record& stored) {
    const Record held = OpenRecord(stored, record.revision);
    return held.check == Check::kFailed ||
           (held.revision == record.revision && held.value == record.value);
  };
  size_t denials = 0;
  while (auto read = co_await reads.Next()) {
    if (read->result.Is(Fault::kInvalid)) co_return false;
    if (!read->result.ok()) continue;
    if (std::ranges::any_of(*read->result, may_be_it)) co_return false;
    if (2 * ++denials > members) co_return true;
  }
  Fail(Fault::kUnreachable, "too few members of etcd tell of its past");
}

Task<MetaStore::Changes> CheckedStore::ReadPresent(std::string prefix) {
  // A transaction goes through etcd's log, so its revision is never of the past.
  const Revision present = (co_await CommitStored({})).revision;
  for (int tries = 0; tries < kStaleTries; ++tries) {
    Changes all = co_await WatchStored(prefix, 0);
    if (all.through >= present) co_return all;
    SwitchMember();
  }
  Fail(Fault::kUnreachable, "etcd keeps answering from the past");
}

Task<std::vector<MetaStore::Changes>> CheckedStore::ReadEachMemberAt(std::string prefix,
                                                                     Revision at) {
  const std::vector<std::string> names = MemberNames();
  Gather<std::vector<Record>> reads;
  for (size_t member = 0; member < names.size(); ++member) {
    reads.Add(member, ReadMember(member, prefix, at));
  }
  std::vector<Changes> members;
  std::vector<std::string> answered;
  std::string problem;
  Instant deadline = kNever;
  while (auto read = co_await reads.Next(deadline)) {
    if (!read->result.ok()) {
      problem = read->result.error().what();
      continue;
    }
    deadline = std::min(deadline, Now() + kMemberGrace);
    members.push_back({at, std::move(*read->result)});
    OpenAll(members.back().records, at);
    answered.push_back(names[read->tag]);
  }
  if (members.empty()) throw Error(Fault::kUnreachable, problem);
  NameFlaws(members, answered);
  co_return members;
}

}  // namespace harbor
